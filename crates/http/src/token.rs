//! Bearer tokens, kept in files.

use std::{fmt, path::Path, str::FromStr};

use anyhow::{Context, ensure};
use axum::http::{HeaderMap, header::AUTHORIZATION};
use headwater_files::{Readers, read_secret, write_new};

const MIN_TOKEN_CHARS: usize = 16;

#[derive(Clone)]
pub struct Token {
    secret: String,
    hash: blake3::Hash,
}

/// Tells tokens apart, and is no secret.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct TokenId(blake3::Hash);

impl TokenId {
    pub(crate) fn of(offered: &str) -> Self {
        Self(blake3::hash(offered.as_bytes()))
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes.into())
    }

    pub fn to_bytes(self) -> [u8; 32] {
        self.0.into()
    }
}

impl Token {
    pub fn generate() -> Self {
        let secret = hex::encode(rand::random::<[u8; 24]>());
        Self { hash: blake3::hash(secret.as_bytes()), secret }
    }

    /// Writes a new random token to a private file, which must not exist.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let token = Self::generate();
        write_new(path, format!("{}\n", token.secret), Readers::OwnerOnly)?;
        Ok(token)
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        read_secret(path)?.parse().with_context(|| path.display().to_string())
    }

    /// Takes the same time wherever the two differ: BLAKE3 hashes compare in constant time.
    pub fn matches(&self, offered: &str) -> bool {
        TokenId::of(offered) == self.id()
    }

    pub fn id(&self) -> TokenId {
        TokenId(self.hash)
    }

    pub fn secret(&self) -> &str {
        &self.secret
    }
}

impl FromStr for Token {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let secret = text.trim().to_owned();
        ensure!(
            secret.len() >= MIN_TOKEN_CHARS && secret.bytes().all(|byte| byte.is_ascii_graphic()),
            "a token is one word of at least {MIN_TOKEN_CHARS} ASCII characters; \
             `openssl rand -hex 24` makes one"
        );
        Ok(Self { hash: blake3::hash(secret.as_bytes()), secret })
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

/// The token in an `Authorization: Bearer` header.
pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}
