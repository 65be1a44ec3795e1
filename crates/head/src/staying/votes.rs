//! The stayers' signatures on the next life's first header. Each signs anew whenever a contest or a
//! rollback changes that header, and only the newest of each counts.

use std::collections::BTreeMap;

use headwater_format::{
    Certificate, Hash, HeadOnLedger, Header, Manifest, SecretKey, Stay, all_valid,
};

use crate::config::LinkId;
use crate::links::Links;
use crate::message::{Message, StayVote};
use crate::notice::Notice;
use crate::outbox::Outbox;
use crate::request::StayOrder;

#[derive(Default)]
pub(crate) struct StayVotes {
    own: Option<Own>,
    /// By place. They are checked only once all are on this member's header.
    heard: BTreeMap<usize, StayVote>,
}

struct Own {
    /// All that the header follows from, as a close that is final absorbs no more deposits.
    basis: (Header, StayOrder),
    header: Header,
    vote: StayVote,
    told: Vec<LinkId>,
    stay: Option<Stay>,
}

impl StayVotes {
    pub fn on_vote(&mut self, peer: usize, vote: StayVote) {
        self.heard.insert(peer, vote);
    }

    pub fn has_signed(&self) -> bool {
        self.own.is_some()
    }

    /// Those whose signatures it has on the header that it has signed.
    pub fn signers(&self, me: usize) -> Vec<usize> {
        let Some(Own { basis: (_, order), vote, .. }) = &self.own else { return Vec::new() };
        let has_signed =
            |it: &usize| *it == me || self.heard.get(it).is_some_and(|it| it.first == vote.first);
        order.stayers.places().filter(has_signed).collect()
    }

    pub fn withdraw(&mut self) {
        self.own = None;
    }

    /// Signs what follows from the ledger's header, unless that allows no stay.
    pub fn sign(
        &mut self,
        order: &StayOrder,
        on_ledger: &HeadOnLedger,
        known: &Manifest,
        key: &SecretKey,
    ) {
        let last = &on_ledger.certificate.header;
        if self.own.as_ref().is_some_and(|it| (&it.basis.0, &it.basis.1) == (last, order)) {
            return;
        }
        self.own = on_ledger.next_life(known, &order.stayers).ok().map(|(_, header)| {
            let (first, signature) = (header.hash(), header.signed_by(key));
            let vote = StayVote { first, signature, consent: order.consent };
            Own { basis: (last.clone(), order.clone()), header, vote, told: Vec::new(), stay: None }
        });
    }

    /// To each stayer's link that has yet to carry it.
    pub fn tell(&mut self, links: &Links, out: &mut Outbox) {
        let Some(Own { basis: (_, order), vote, told, .. }) = &mut self.own else { return };
        let stayers = Vec::from_iter(links.greeted().filter(|it| order.stayers.has(it.0)));
        for (peer, _) in stayers.iter().filter(|it| !told.contains(&it.1)) {
            links.send(*peer, Message::Stay(Box::new(*vote)), out);
        }
        *told = stayers.into_iter().map(|it| it.1).collect();
    }

    /// The stay, once every stayer has signed it. `old` is the manifest of the ledger's header.
    pub fn gather(
        &mut self,
        on_ledger: &HeadOnLedger,
        (old, me): (&Manifest, usize),
        out: &mut Outbox,
    ) {
        let Some(own) = self.own.as_mut().filter(|it| it.stay.is_none()) else { return };
        let (stayers, first): (_, Hash) = (&own.basis.1.stayers, own.vote.first);
        let vote_of = |place| {
            let vote = if place == me { Some(&own.vote) } else { self.heard.get(&place) };
            Some((place, *vote.filter(|it| it.first == first)?))
        };
        let Some(votes) = stayers.places().map(vote_of).collect::<Option<Vec<_>>>() else { return };
        let is_true = |&(place, StayVote { signature, consent, .. }): &(usize, StayVote)| {
            let signed = signature.claim(own.header.head, first, old.members[place].keys.head);
            signature.fits(own.header.version_number())
                && all_valid(&[signed, stayers.claim(old, place, consent)])
        };
        if let Some(&(peer, _)) = votes.iter().find(|it| it.0 != me && !is_true(it)) {
            self.heard.remove(&peer);
            return out.notify(Notice::ProtocolBroken {
                peer,
                offence: "its signature on the stay is false",
            });
        }
        let (signatures, consents) = votes.iter().map(|(_, it)| (it.signature, it.consent)).unzip();
        let (header, unpaid) = (own.header.clone(), on_ledger.certificate.unpaid.clone());
        let certificate = Certificate { header, signatures, unpaid };
        own.stay =
            Some(Stay { life: on_ledger.life(), stayers: stayers.clone(), consents, certificate });
    }

    pub fn stay(&self) -> Option<&Stay> {
        self.own.as_ref()?.stay.as_ref()
    }
}
