//! Turns a TCP connection into a link with a proven member.
//!
//! Once it is secured, the dialler sends a [`Hello`]. The listener answers with its own, or with
//! why it refuses.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::BoxFuture;
use headwater_format::{Claim, Domain, Hash, Manifest, SecretKey, Signature, hash_of};
use headwater_head::{FIRST_JOINER, Incarnation, left_out_caller};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::secure::{Binding, LINK_VERSION, Securer, Stream, in_time};

/// No mistake of the listener's, so only the caller logs it.
#[derive(Debug, thiserror::Error)]
#[error("the head's members have changed: the caller has left, or one of the two has yet to turn")]
pub struct OtherEdition;

pub struct Session {
    pub stream: Stream,
    pub peer: usize,
    pub incarnation: Incarnation,
    pub binding: Binding,
    /// The first connection of the link, if this is its second.
    pub joins: Option<Binding>,
}

/// Fails if a guest's call is to be turned away. The caller is told why.
pub type GuestCondition = Arc<dyn Fn() -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// Who this process is to its peers.
#[derive(Clone)]
pub struct Identity {
    manifest: Arc<Manifest>,
    manifest_hash: Hash,
    member: usize,
    key: SecretKey,
    incarnation: Incarnation,
    securer: Securer,
    /// The newest that the head has agreed on, which may bring in others.
    newest: watch::Receiver<Arc<Manifest>>,
    guest_condition: Option<GuestCondition>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Hello {
    introduction: Introduction,
    signature: Signature,
}

/// `from` and `to` differ, so a hello cannot be reflected.
#[derive(BorshSerialize, BorshDeserialize)]
struct Introduction {
    /// Not the head: `from` and `to` are places in one manifest.
    manifest: Hash,
    from: u8,
    to: u8,
    incarnation: Incarnation,
    joins: Option<Binding>,
}

impl Introduction {
    fn digest(&self, binding: &[u8; 32]) -> Hash {
        hash_of("link", &(LINK_VERSION, binding, self))
    }
}

impl Identity {
    pub fn new(
        manifest: Arc<Manifest>,
        member: usize,
        key: SecretKey,
        incarnation: Incarnation,
    ) -> Result<Self> {
        let (manifest_hash, securer) = (manifest.hash(), Securer::new()?);
        let newest = watch::channel(manifest.clone()).1;
        Ok(Self {
            manifest,
            manifest_hash,
            member,
            key,
            incarnation,
            securer,
            newest,
            guest_condition: None,
        })
    }

    pub fn following(self, newest: watch::Receiver<Arc<Manifest>>) -> Self {
        Self { newest, ..self }
    }

    pub fn taking_guests_on(self, guest_condition: Option<GuestCondition>) -> Self {
        Self { guest_condition, ..self }
    }

    /// Who this process will be under the agreed manifest, if that brings in the caller.
    fn for_joiner(&self, Introduction { manifest, from, .. }: &Introduction) -> Option<Self> {
        let next = self.newest.borrow().clone();
        let funds = next.members.get(usize::from(*from))?.keys.funds;
        let is_joiner = next.edition() > self.manifest.edition()
            && self.manifest.member_funded_by(&funds).is_none()
            && next.hash() == *manifest;
        next.member_of(&self.key.public()).filter(|_| is_joiner)?;
        Some(self.under(next, self.key.clone()))
    }

    /// Who this process was before a stay, if that has paid out the caller, and what to add to its place.
    fn for_left_out(&self, hello: &Introduction) -> Option<(Self, usize)> {
        let Introduction { manifest, from, incarnation, .. } = hello;
        let (old, first) = left_out_caller(&self.manifest, *manifest, (*from).into())?;
        old.member_of(&self.key.public()).filter(|_| incarnation.term == Some(0))?;
        Some((self.under(old.into(), self.key.clone()), first))
    }

    pub fn as_incarnation(&self, incarnation: Incarnation) -> Self {
        Self { incarnation, ..self.clone() }
    }

    pub fn under(&self, manifest: Arc<Manifest>, key: SecretKey) -> Self {
        let member = manifest.member_of(&key.public()).expect("the head key is in the manifest");
        Self { manifest_hash: manifest.hash(), manifest, member, key, ..self.clone() }
    }

    pub fn member(&self) -> usize {
        self.member
    }

    pub fn members(&self) -> usize {
        self.manifest.members.len()
    }

    pub async fn dial(&self, socket: TcpStream, peer: usize) -> Result<Session> {
        self.dial_joining(socket, peer, None).await
    }

    pub async fn dial_joining(
        &self,
        socket: TcpStream,
        peer: usize,
        joins: Option<Binding>,
    ) -> Result<Session> {
        in_time(async {
            let mut secured = self.securer.dial(socket).await?;
            let binding = secured.binding;
            secured.send(&self.hello(peer, &binding, joins)).await?;
            let reply: Result<Hello, String> = secured.receive().await?;
            let hello = reply.map_err(|why| anyhow!("it refused the link: {why:?}"))?;
            let (from, Introduction { incarnation, .. }) = self.check(hello, &binding)?;
            ensure!(from == peer, "member {from} answered, not member {peer}");
            Ok(Session { stream: secured.stream, peer, incarnation, binding, joins })
        })
        .await
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<Session> {
        in_time(async {
            let mut secured = self.securer.accept(socket).await?;
            let hello: Hello = secured.receive().await?;
            let coming = self.for_joiner(&hello.introduction).map(|it| (it, FIRST_JOINER));
            let other = coming.or_else(|| self.for_left_out(&hello.introduction));
            let (own, first) = other.as_ref().map_or((self, 0), |(it, first)| (it, *first));
            let mut checked = own.check(hello, &secured.binding);
            let is_guest = checked.as_ref().is_ok_and(|it| it.1.incarnation.term == Some(0));
            if let Some(condition) = self.guest_condition.as_ref().filter(|_| is_guest) {
                checked = condition().await.and(checked);
            }
            let reply = checked.as_ref().map(|(peer, _)| own.hello(*peer, &secured.binding, None));
            secured.send(&reply.map_err(|why| format!("{why:#}"))).await?;
            let (peer, Introduction { incarnation, joins, .. }) = checked?;
            Ok(Session {
                stream: secured.stream,
                peer: first + peer,
                incarnation,
                binding: secured.binding,
                joins,
            })
        })
        .await
    }

    fn hello(&self, peer: usize, binding: &Binding, joins: Option<Binding>) -> Hello {
        let (from, to) = (self.member as u8, peer as u8);
        let introduction = Introduction {
            manifest: self.manifest_hash,
            from,
            to,
            incarnation: self.incarnation,
            joins,
        };
        Hello {
            signature: self.key.sign(Domain::Link, &introduction.digest(binding)),
            introduction,
        }
    }

    fn check(&self, hello: Hello, binding: &[u8; 32]) -> Result<(usize, Introduction)> {
        let Hello { introduction, signature } = hello;
        let (from, to) = (usize::from(introduction.from), usize::from(introduction.to));
        let is_same = introduction.manifest == self.manifest_hash;
        if !is_same && self.newest.borrow().with_hash(introduction.manifest).is_some() {
            return Err(OtherEdition.into());
        }
        ensure!(is_same, "the two manifests differ: compare their fingerprints");
        let card = self.manifest.members.get(from).context("the head has no such member")?;
        let (hash, key) = (introduction.digest(binding), card.keys.head);
        let proven = Claim { domain: Domain::Link, hash, key, signature }.is_valid();
        ensure!(proven, "the signature is not by member {from}'s head key");
        let me = self.member;
        ensure!(to == me && from != me, "member {me} is at this address: check [peers]");
        Ok((from, introduction))
    }
}

#[cfg(test)]
mod tests {
    use crate::link::tests::identity;

    #[test]
    fn a_hello_is_useless_in_another_session() {
        let (sender, receiver) = (identity(0, 0, 0), identity(0, 1, 1));
        assert!(receiver.check(sender.hello(1, &[1; 32], None), &[1; 32]).is_ok());
        assert!(receiver.check(sender.hello(1, &[1; 32], None), &[2; 32]).is_err());
    }
}
