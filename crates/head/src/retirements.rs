//! The nodes that groups have retired. Each member keeps its peers' word on that, and hands it back.
//!
//! A retired node and one on an old disk cannot tell by themselves that their group has moved on.
//! But a leader serves nothing until every peer has greeted it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use headwater_format::{Claim, Domain, Hash, HeadId, PublicKey, hash_of};
use headwater_mutants::mutant;
use headwater_store::{Record, Summary};

use crate::by_member;
use crate::config::Identity;
use crate::message::{Message, Offence, Retirement};
use crate::outbox::Outbox;
use crate::sizes::{MAX_NAME_BYTES, MAX_RETIREMENTS};

pub(crate) struct Retirements {
    identity: Arc<Identity>,
    own: BTreeSet<String>,
    signed: Vec<Retirement>,
    /// By peer. They need no check here, as they go back only to the one that sent them.
    kept: BTreeMap<u8, Vec<Retirement>>,
    logged: Option<Vec<u8>>,
}

impl Retirements {
    pub fn new(identity: Arc<Identity>, facts: &Summary) -> Self {
        let (own, signed, kept, logged) = Default::default();
        let mut this = Self { identity, own, signed, kept, logged };
        this.copy(facts);
        this
    }

    /// Its own are signed again, as its key may have changed.
    pub fn reseat(&mut self, identity: Arc<Identity>) {
        let facts = Summary { retirements: self.logged.take(), ..Summary::default() };
        let old = std::mem::replace(self, Self::new(identity, &facts));
        self.add_own(old.own);
    }

    /// Takes over what another process or leader has logged.
    pub fn copy(&mut self, facts: &Summary) {
        if self.logged != facts.retirements {
            self.logged.clone_from(&facts.retirements);
            let (kept, places): (BTreeMap<u8, _>, _) =
                by_member::read(self.logged.as_deref(), &self.identity.manifest);
            let placed = |(was, all)| Some(((*places.get(usize::from(was))?)? as u8, all));
            self.kept = kept.into_iter().filter_map(placed).collect();
        }
    }

    /// Of this member's group, as its node or its peers know them.
    pub fn own(&self) -> &BTreeSet<String> {
        &self.own
    }

    pub fn add_own(&mut self, nodes: BTreeSet<String>) {
        for node in nodes.into_iter().filter(|it| self.own.insert(it.clone())) {
            let signature =
                self.identity.key.sign(Domain::Link, &digest(self.identity.head, &node));
            self.signed.push(Retirement { node, signature });
        }
    }

    /// What every peer is to keep.
    pub fn announcement(&self) -> Option<Message> {
        let all = self.signed.iter().take(MAX_RETIREMENTS).cloned().collect();
        (!self.signed.is_empty() && !mutant("tell-peers-no-retirement"))
            .then_some(Message::Retires(all))
    }

    pub fn on_announced(&mut self, peer: usize, all: Vec<Retirement>, out: &mut Outbox) {
        let kept = self.kept.entry(peer as u8).or_default();
        let (before, key) = (kept.clone(), self.identity.manifest.members[peer].keys.head);
        let is_current = |it: &Retirement| is_signed(it, self.identity.head, key);
        for new in all.into_iter().take(MAX_RETIREMENTS) {
            let fits = kept.len() < MAX_RETIREMENTS && new.node.len() <= MAX_NAME_BYTES;
            match kept.iter_mut().find(|it| it.node == new.node) {
                // The group has a new head key.
                Some(old) if *old != new && !is_current(old) && is_current(&new) => *old = new,
                None if fits => kept.push(new),
                _ => {}
            }
        }
        if *kept != before && !mutant("log-no-retirement") {
            let bytes = self.logged.insert(by_member::write(&self.kept, &self.identity.manifest));
            out.append(Record::Retirements(bytes.clone()));
        }
    }

    /// What opens a new link to that peer, if either has retired a node.
    pub fn greeting(&self, peer: usize) -> impl Iterator<Item = Message> + use<> {
        let welcome = self.kept.contains_key(&(peer as u8)).then(|| self.welcome(peer));
        welcome.into_iter().chain(self.announcement())
    }

    pub fn welcome(&self, peer: usize) -> Message {
        let kept = u8::try_from(peer).ok().and_then(|it| self.kept.get(&it));
        Message::Retired(kept.cloned().unwrap_or_default())
    }

    /// A peer's word counts only under this member's own signature.
    pub fn on_welcome(&mut self, all: Vec<Retirement>) -> Result<(), Offence> {
        let (head, key) = (self.identity.head, self.identity.key.public());
        for new in all.into_iter().take(MAX_RETIREMENTS) {
            if self.own.contains(&new.node) {
                continue;
            }
            if !is_signed(&new, head, key) {
                // A replaced key may have been stolen, so its word is no offence and counts for nothing.
                let Identity { manifest, me, .. } = &*self.identity;
                let (funds, cards) = (
                    manifest.members[*me].keys.funds,
                    manifest.editions().flat_map(|it| &it.members),
                );
                let former: BTreeSet<_> =
                    cards.filter(|it| it.keys.funds == funds).map(|it| it.keys.head).collect();
                if former.into_iter().any(|key| is_signed(&new, head, key)) {
                    continue;
                }
                return Err("it called a node retired that this member never retired");
            }
            self.own.insert(new.node.clone());
            self.signed.push(new);
        }
        Ok(())
    }
}

fn is_signed(Retirement { node, signature }: &Retirement, head: HeadId, key: PublicKey) -> bool {
    Claim { domain: Domain::Link, hash: digest(head, node), key, signature: *signature }.is_valid()
}

fn digest(head: HeadId, node: &str) -> Hash {
    hash_of("retirement", &(head, node))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::tests::two_members;

    #[test]
    fn retirements_go_over_to_a_groups_new_head_key() {
        let ((config, head), none) = (two_members(), &Summary::default());
        let mut members = head.members.clone();
        members[0].head = headwater_ledger::testkit::key("new", 0);
        let under = |key: &headwater_format::SecretKey| {
            let identity = Identity::new(&config);
            identity.known.update(|it| it.give(&head.manifest_with(&members)));
            Arc::new(identity.under(1, key.clone()))
        };
        let mut group = Retirements::new(Arc::new(Identity::new(&config)), none);
        let (mut peer, out) =
            (Retirements::new(under(&members[1].head), none), &mut Outbox::new(Default::default()));
        group.add_own(["a".to_owned()].into());
        for is_believed in [false, true] {
            peer.on_announced(0, group.signed.clone(), out);
            let mut on_old_disk = Retirements::new(under(&members[0].head), none);
            assert_eq!(on_old_disk.on_welcome(peer.kept[&0].clone()), Ok(()));
            assert_eq!(on_old_disk.own().contains("a"), is_believed);
            group.reseat(under(&members[0].head));
        }
    }

    #[test]
    fn a_peer_can_hand_back_a_retirement_and_cannot_make_one_up() {
        let identity = Arc::new(Identity::new(&two_members().0));
        let [mut old, mut new] =
            [(); 2].map(|()| Retirements::new(identity.clone(), &Summary::default()));
        old.add_own(["a".to_owned()].into());
        let forged = Retirement { node: "b".into(), ..old.signed[0].clone() };
        assert!(new.on_welcome(vec![forged]).is_err() && new.own().is_empty());
        assert!(new.on_welcome(old.signed.clone()).is_ok() && new.own() == old.own());
    }
}
