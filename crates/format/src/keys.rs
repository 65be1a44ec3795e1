//! Ed25519 keys, and signing.

use commonware_codec::DecodeExt;
use commonware_cryptography_curve25519::signing;

use crate::{Hash, HeadId, PublicKey, Salt, Signature, hash_of};

/// What a signature is for. One made for one purpose is useless for every other.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Domain {
    Transfer,
    Header,
    Seal,
    Hold,
    Possession,
    Link,
    Beat,
    Time,
    Stay,
}

impl Domain {
    pub fn text(self) -> &'static str {
        match self {
            Self::Transfer => "headwater/transfer",
            Self::Header => "headwater/header",
            Self::Seal => "headwater/seal",
            Self::Hold => "headwater/hold",
            Self::Possession => "headwater/possession",
            Self::Link => "headwater/link",
            Self::Beat => "headwater/beat",
            Self::Time => "headwater/time",
            Self::Stay => "headwater/stay",
        }
    }
}

#[derive(Clone)]
pub struct SecretKey {
    inner: signing::SigningKey,
    public: PublicKey,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let inner: signing::SigningKey = from_array(&seed);
        let public = PublicKey(to_array(&inner.verifying_key()));
        Self { inner, public }
    }

    /// No secret. Anyone may `Rekey` its plain address to a nonce, and so get a snapshot that cannot be old.
    pub fn of_nonce_account() -> Self {
        Self::from_seed(hash_of("nonce account", &()).0)
    }

    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn seed(&self) -> [u8; 32] {
        let mut seed = [0; 32];
        commonware_codec::Write::write(&self.inner, &mut &mut seed[..]);
        seed
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, domain: Domain, hash: &Hash) -> Signature {
        Signature(to_array(&self.inner.sign(domain.text().as_bytes(), &hash.0)))
    }

    /// For this member's seal. Nobody else can work it out, and it needs no source of randomness.
    pub fn seal_salt(&self, head: HeadId, round: u64) -> Salt {
        hash_of("salt", &(self.seed(), head, round)).into()
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SecretKey(for {:?})", self.public)
    }
}

impl PublicKey {
    /// Anyone can sign for a key of small order, so such a key may own nothing.
    pub fn has_small_order(&self) -> bool {
        let is_same = |y: &[u8; 32]| y[..31] == self.0[..31] && y[31] == self.0[31] & 0x7f;
        // The first byte tells nearly every key apart.
        SMALL_ORDER_Y.iter().any(|y| y[0] == self.0[0] && is_same(y))
    }
}

const fn coordinate(first: u8, middle: u8, last: u8) -> [u8; 32] {
    let mut y = [middle; 32];
    y[0] = first;
    y[31] = last;
    y
}

/// The y coordinates of the eight points of small order: 0, 1, p-1, the unreduced p and p+1, and
/// the two of order eight.
const SMALL_ORDER_Y: [[u8; 32]; 7] = [
    coordinate(0, 0, 0),
    coordinate(1, 0, 0),
    coordinate(0xec, 0xff, 0x7f),
    coordinate(0xed, 0xff, 0x7f),
    coordinate(0xee, 0xff, 0x7f),
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];

pub(crate) fn from_array<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes)).expect("any bytes of the right length decode")
}

fn to_array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.try_into().expect("keys and signatures have fixed lengths")
}
