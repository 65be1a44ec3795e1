//! Turns a TCP connection into a link with another node of this group.
//!
//! It starts as a link to a peer does. Each side then signs the session and both names with the
//! member's head key, which only the group's nodes have. While that key is being replaced, it signs
//! with the old and the new, and either will do.

use anyhow::{Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Claim, Domain, Hash, HeadId, SecretKey, Signature, hash_of};
use tokio::net::TcpStream;

use super::check_node_name;
use crate::link::{Binding, LINK_VERSION, Secured, Securer, Stream, in_time};

pub struct MateIdentity {
    head: HeadId,
    name: String,
    keys: Box<dyn Fn() -> Vec<SecretKey> + Send + Sync>,
    securer: Securer,
}

/// What both ends call one link.
pub type Session = Hash;

pub struct Shaken {
    pub stream: Stream,
    pub node: String,
    pub session: Session,
    pub beside: Option<Session>,
}

impl Shaken {
    fn new(Secured { stream, binding }: Secured, node: String, beside: Option<Session>) -> Self {
        Self { stream, node, session: hash_of("group session", &binding), beside }
    }
}

/// `from` and `to` differ, so a hello cannot be reflected.
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    from: String,
    to: String,
    signatures: Vec<Signature>,
}

impl MateIdentity {
    pub fn new(
        head: HeadId,
        name: String,
        keys: impl Fn() -> Vec<SecretKey> + Send + Sync + 'static,
    ) -> Result<Self> {
        Ok(Self { head, name, keys: Box::new(keys), securer: Securer::new()? })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// A link for heartbeats names the link that it is `beside`.
    pub async fn dial(
        &self,
        socket: TcpStream,
        node: &str,
        beside: Option<Session>,
    ) -> Result<Shaken> {
        in_time(async {
            let mut secured = self.securer.dial(socket).await?;
            secured.send(&(self.hello(node, &secured.binding), beside)).await?;
            let reply: Result<Hello, String> = secured.receive().await?;
            let hello = reply.map_err(|why| anyhow!("it refused the link: {why:?}"))?;
            let from = self.check(hello, &secured.binding)?;
            ensure!(from == node, "node {from} answered, not node {node}");
            Ok(Shaken::new(secured, from, beside))
        })
        .await
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<Shaken> {
        in_time(async {
            let mut secured: Secured = self.securer.accept(socket).await?;
            let (hello, beside) = secured.receive().await?;
            let checked = self.check(hello, &secured.binding);
            let reply = checked.as_ref().map(|from| self.hello(from, &secured.binding));
            secured.send(&reply.map_err(ToString::to_string)).await?;
            Ok(Shaken::new(secured, checked?, beside))
        })
        .await
    }

    fn hello(&self, to: &str, binding: &Binding) -> Hello {
        let digest = self.digest(&self.name, to, binding);
        let signatures = (self.keys)().iter().map(|key| key.sign(Domain::Link, &digest)).collect();
        Hello { from: self.name.clone(), to: to.to_owned(), signatures }
    }

    fn check(&self, Hello { from, to, signatures }: Hello, binding: &Binding) -> Result<String> {
        let (domain, hash) = (Domain::Link, self.digest(&from, &to, binding));
        let is_by = |key| {
            signatures
                .iter()
                .take(2)
                .any(|&signature| Claim { domain, hash, key, signature }.is_valid())
        };
        let is_proven = (self.keys)().iter().map(SecretKey::public).any(is_by);
        ensure!(is_proven, "it has another head key or manifest, so it is not of this group");
        let me = &self.name;
        ensure!(to == *me && from != *me, "node {me} is at this address: check [group.nodes]");
        check_node_name(&from).map(|()| from)
    }

    fn digest(&self, from: &str, to: &str, binding: &Binding) -> Hash {
        hash_of("group link", &(LINK_VERSION, binding, self.head, from, to))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(name: &str, key: u8) -> MateIdentity {
        MateIdentity::new(HeadId::default(), name.into(), move || {
            vec![SecretKey::from_seed([key; 32])]
        })
        .unwrap()
    }

    #[test]
    fn a_hello_counts_only_with_the_members_key_in_its_own_session_and_for_its_own_node() {
        let (a, b) = (node("a", 1), node("b", 1));
        assert_eq!(b.check(a.hello("b", &[1; 32]), &[1; 32]).unwrap(), "a");
        assert!(b.check(node("a", 2).hello("b", &[1; 32]), &[1; 32]).is_err());
        assert!(b.check(a.hello("b", &[1; 32]), &[2; 32]).is_err());
        assert!(b.check(a.hello("c", &[1; 32]), &[1; 32]).is_err());
        assert!(a.check(a.hello("b", &[1; 32]), &[1; 32]).is_err());
    }
}
