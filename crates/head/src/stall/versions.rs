//! Finds the member whose seal has left two others with different versions of a round. Each of those
//! sees only that the other does not sign, so they show each other their seals.
//!
//! Invariant: a member is found guilty only of what no restart explains. Seals of one run of its
//! lanes have one salt for each round, and a run ends with its process, its term or a reload.

use headwater_format::limits::MAX_MEMBERS;
use headwater_format::{Hash, Parcel, PartSignature, Round, Seal};
use headwater_mutants::mutant;
use headwater_step::Seat;

use crate::config::LinkId;
use crate::links::Links;
use crate::message::Message;
use crate::notice::Notice;
use crate::outbox::Outbox;

/// All of it is about this member's oldest uncertified round.
#[derive(Default)]
pub(crate) struct Versions {
    inputs: Hash,
    /// By peer, the last link on which that was done.
    shown_on: [Option<LinkId>; MAX_MEMBERS],
    compared_on: [Option<LinkId>; MAX_MEMBERS],
    found: [Option<Finding>; MAX_MEMBERS],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Finding {
    /// It has two seals from different runs. Whoever showed the other may have kept it hidden.
    SealedAgain,
    Guilty,
}

impl Versions {
    pub fn finding(&self, member: usize, round: &Round) -> Option<Finding> {
        self.found[member].filter(|_| self.inputs == round.header.inputs)
    }

    fn turn_to(&mut self, round: &Round) {
        if self.inputs != round.header.inputs {
            *self = Self { inputs: round.header.inputs, ..Self::default() };
        }
    }

    /// For a peer whose signature is overdue.
    pub fn show(&mut self, peer: usize, round: &Round, links: &Links, out: &mut Outbox) {
        self.turn_to(round);
        let link = links.link_to(peer);
        if std::mem::replace(&mut self.shown_on[peer], link) != link && !mutant("hide-seals") {
            let seals = round.inputs.parcels.iter().map(|it| (it.seal.clone(), it.signature));
            links.send(peer, Message::Seals(seals.collect()), out);
        }
    }

    pub fn compare(
        &mut self,
        (peer, shown): (usize, Vec<(Seal, PartSignature)>),
        round: &Round,
        seat: &Seat,
        links: &Links,
        out: &mut Outbox,
    ) {
        self.turn_to(round);
        let link = links.link_to(peer);
        if shown.iter().any(|(seal, _)| seal.round != round.header.number)
            || std::mem::replace(&mut self.compared_on[peer], link) == link
        {
            return;
        }
        for (member, (own, other)) in round.inputs.parcels.iter().zip(&shown).enumerate() {
            if member == seat.me || own.seal == other.0 {
                continue;
            }
            let finding = judge(member, own, other, seat);
            if finding == Some(Finding::Guilty) && self.found[member] != finding {
                let offence = "it gave members different seals for one round";
                out.notify(Notice::ProtocolBroken { peer: member, offence });
            }
            self.found[member] = self.found[member].max(finding);
        }
        // It may not have had this round yet when it was first shown them.
        self.shown_on[peer] = None;
        self.show(peer, round, links, out);
    }
}

/// This member has its `own` copy from the author's link, so a false signature there is the author's.
fn judge(
    author: usize,
    own: &Parcel,
    (other, signature): &(Seal, PartSignature),
    seat: &Seat,
) -> Option<Finding> {
    if !seat.is_sealed_by(author, &own.seal, own.signature) {
        return Some(Finding::Guilty);
    }
    let is_one_run = (other.version.salt().is_some() && other.version == own.seal.version)
        || mutant("blame-resealing");
    let is_signed = seat.is_sealed_by(author, other, *signature) || mutant("trust-shown-seals");
    is_signed.then_some(if is_one_run { Finding::Guilty } else { Finding::SealedAgain })
}
