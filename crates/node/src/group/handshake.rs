//! Turns a TCP connection into a link with another node of this group.
//!
//! It starts as a link to a peer does. Each side then signs the session and both names with the
//! member's head key, which only the group's nodes have. While that key is being replaced, it signs
//! with the old and the new. The old one will do until the main ledger shows the amendment. A link
//! lasts only while a key that proved it does.
//!
//! Both must be in one life of the head, as the next one uses the numbers of rounds again.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::{Claim, Domain, Hash, LifeId, PublicKey, SecretKey, Signature, hash_of};
use headwater_ledger_net::LedgerClient;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

use super::check_node_name;
use crate::link::{Binding, LINK_VERSION, Secured, Securer, Stream, in_time};

/// Less than a handshake has, so that the other side hears why it was refused.
const LEDGER_PATIENCE: Duration = Duration::from_secs(3);

pub struct MateIdentity {
    /// It names the head too.
    life: LifeId,
    name: String,
    keys: watch::Receiver<Vec<SecretKey>>,
    ledger: LedgerClient,
    securer: Securer,
}

/// What both ends call one link.
pub type Session = Hash;

/// A node's name, and the keys that it has shown.
type Proof = (String, Vec<PublicKey>);

pub struct Shaken {
    pub stream: Stream,
    pub node: String,
    pub proven_by: Vec<PublicKey>,
    pub session: Session,
    pub beside: Option<Session>,
}

impl Shaken {
    fn new(
        Secured { stream, binding }: Secured,
        (node, proven_by): Proof,
        beside: Option<Session>,
    ) -> Self {
        Self { stream, node, proven_by, session: hash_of("group session", &binding), beside }
    }
}

/// `from` and `to` differ, so a hello cannot be reflected.
#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    from: String,
    to: String,
    life: LifeId,
    signatures: Vec<Signature>,
}

impl MateIdentity {
    pub fn new(
        life: LifeId,
        name: String,
        keys: watch::Receiver<Vec<SecretKey>>,
        ledger: LedgerClient,
    ) -> Result<Self> {
        Ok(Self { life, name, keys, ledger, securer: Securer::new()? })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Completes once none of these keys lets anyone into the group.
    pub fn all_replaced(&self, proven_by: Vec<PublicKey>) -> impl Future<Output = ()> + use<> {
        let mut keys = self.keys.clone();
        async move {
            let is_proven = |key: &SecretKey| proven_by.contains(&key.public());
            if keys.wait_for(|all| !all.iter().any(is_proven)).await.is_err() {
                std::future::pending().await
            }
        }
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
            let proof = self.admit(hello, &secured.binding).await?;
            ensure!(proof.0 == node, "node {} answered, not node {node}", proof.0);
            Ok(Shaken::new(secured, proof, beside))
        })
        .await
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<Shaken> {
        in_time(async {
            let mut secured: Secured = self.securer.accept(socket).await?;
            let (hello, beside) = secured.receive().await?;
            let checked = self.admit(hello, &secured.binding).await;
            let reply = checked.as_ref().map(|(from, _)| self.hello(from, &secured.binding));
            secured.send(&reply.map_err(ToString::to_string)).await?;
            Ok(Shaken::new(secured, checked?, beside))
        })
        .await
    }

    fn hello(&self, to: &str, binding: &Binding) -> Hello {
        let digest = digest(self.life, &self.name, to, binding);
        let signatures =
            self.keys.borrow().iter().map(|key| key.sign(Domain::Link, &digest)).collect();
        Hello { from: self.name.clone(), to: to.to_owned(), life: self.life, signatures }
    }

    /// This node may have been away during the turn, or have lost what it knew of it.
    async fn admit(&self, hello: Hello, binding: &Binding) -> Result<Proof> {
        let proof = self.check(hello, binding)?;
        let newest = self.keys.borrow().last().map(SecretKey::public);
        if let Some(lacking) = newest.filter(|key| !proof.1.contains(key)) {
            let why =
                "it lacks the next head key, so the main ledger must show that the old one lasts";
            let asked = timeout(LEDGER_PATIENCE, self.ledger.head(self.life)).await;
            // One that lacks the head may be stuck before its opening, and so shows nothing.
            let head = asked.context(why)?.context(why)?.context(why)?;
            ensure!(
                head.newest_manifest().first_with(&lacking).is_none(),
                "it has only a head key that an amendment replaces"
            );
        }
        Ok(proof)
    }

    fn check(
        &self,
        Hello { from, to, life, signatures }: Hello,
        binding: &Binding,
    ) -> Result<Proof> {
        let (domain, hash) = (Domain::Link, digest(life, &from, &to, binding));
        let is_by = |&key: &PublicKey| {
            signatures
                .iter()
                .take(2)
                .any(|&signature| Claim { domain, hash, key, signature }.is_valid())
        };
        let keys = Vec::from_iter(self.keys.borrow().iter().map(SecretKey::public).filter(is_by));
        ensure!(
            !keys.is_empty(),
            "it has another head key or manifest, so it is not of this group"
        );
        ensure!(
            life == self.life,
            "it has another manifest, or one of the two has yet to see a stay on the main ledger"
        );
        let me = &self.name;
        ensure!(to == *me && from != *me, "node {me} is at this address: check [group.nodes]");
        check_node_name(&from).map(|()| (from, keys))
    }
}

fn digest(life: LifeId, from: &str, to: &str, binding: &Binding) -> Hash {
    hash_of("group link", &(LINK_VERSION, binding, life, from, to))
}

#[cfg(test)]
impl MateIdentity {
    pub fn with_one_key(name: &str, key: SecretKey) -> Self {
        let unasked = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", unasked.local_addr().unwrap());
        let ledger = LedgerClient::new(url.as_str(), None).unwrap();
        Self::new(LifeId::default(), name.into(), watch::channel(vec![key]).1, ledger).unwrap()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(name: &str, key: u8) -> MateIdentity {
        MateIdentity::with_one_key(name, SecretKey::from_seed([key; 32]))
    }

    #[tokio::test]
    async fn a_ledger_that_lacks_the_head_does_not_vouch_for_the_old_key() {
        use headwater_ledger_net::{LedgerServer, ServerOptions};
        let folder = tempfile::tempdir().unwrap();
        let server = LedgerServer::bind(ServerOptions::new(folder.path())).await.unwrap();
        let ledger = LedgerClient::new(server.url().as_str(), None).unwrap();
        tokio::spawn(server.run(std::future::pending()));
        assert!(ledger.head(LifeId::default()).await.unwrap().is_none());
        let keys = watch::channel([1, 2].map(|it| SecretKey::from_seed([it; 32])).into()).1;
        let me = MateIdentity::new(LifeId::default(), "b".into(), keys, ledger).unwrap();
        let admit = async |key| me.admit(node("a", key).hello("b", &[1; 32]), &[1; 32]).await;
        assert!(admit(1).await.is_err());
        assert!(admit(2).await.is_ok());
    }

    #[test]
    fn a_hello_counts_only_with_the_members_key_in_its_own_session_and_for_its_own_node() {
        let (a, b) = (node("a", 1), node("b", 1));
        assert_eq!(b.check(a.hello("b", &[1; 32]), &[1; 32]).unwrap().0, "a");
        assert!(b.check(node("a", 2).hello("b", &[1; 32]), &[1; 32]).is_err());
        assert!(b.check(a.hello("b", &[1; 32]), &[2; 32]).is_err());
        assert!(b.check(a.hello("c", &[1; 32]), &[1; 32]).is_err());
        assert!(a.check(a.hello("b", &[1; 32]), &[1; 32]).is_err());
        let later = MateIdentity { life: headwater_format::HeadId([1; 32]), ..a };
        assert!(b.check(later.hello("b", &[1; 32]), &[1; 32]).is_err());
    }
}
