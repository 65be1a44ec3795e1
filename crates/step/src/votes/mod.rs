//! From an executed round to a saved one: sign, certify, hold, save.
//!
//! Each of those waits for the disk write that backs it. Reordering them loses saved transfers.

mod ballot;
mod beats;
mod certificates;
mod holds;
mod signing;

use std::collections::BTreeSet;
use std::sync::Arc;

use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_format::{
    Certificate, Claim, DepositId, Hash, Header, HeaderRef, HeaderSignature, Hold,
};
use headwater_mutants::mutant;

use self::ballot::{Ballot, Batch, Vote};
pub use self::beats::Ready;
pub use self::certificates::Certificates;
pub use self::holds::Holds;
pub use self::signing::{Executed, Signing};
use crate::message::{Message, Offence};
use crate::ports::{Effect, LogPosition, Out, Peers, Record};
use crate::seat::Seat;

/// The step's sync waits for the check of its last votes, so the others are checked before those come.
/// With AVX-512, fewer would be checked singly, or cost as much as these.
const VOTES_IN_A_BATCH: usize = 8;

/// A certificate has another header for a round than this member's log, which must give way.
pub struct Outranked {
    pub number: u64,
}

/// What the log says of the rounds at the end of a loaded state.
pub struct LogEnd {
    pub certified: u64,
    /// The newest certificates up to `certified`, rising.
    pub certificates: Vec<Arc<Certificate>>,
    /// The approved list of the last of those.
    pub approved: Option<Vec<DepositId>>,
    pub uncertified: Vec<Executed>,
}

pub struct Tally {
    seat: Arc<Seat>,
    pub signing: Signing,
    pub certificates: Certificates,
    pub holds: Holds,
    /// The votes whose signatures are being checked.
    checking: Batch,
    /// Since when a hold has been waiting to share a beat.
    hold_ready_us: Option<u64>,
}

impl Tally {
    /// `holds` are the newest full set in the log.
    pub fn new(seat: Arc<Seat>, certificates: Certificates, holds: Vec<Hold>) -> Self {
        Self {
            signing: Signing::new(seat.clone()),
            certificates,
            holds: Holds::new(seat.clone(), holds),
            checking: Batch::default(),
            hold_ready_us: None,
            seat,
        }
    }

    /// For other members, or other keys. No vote that has come counts any longer.
    pub fn reseat(&mut self, seat: Arc<Seat>) {
        self.signing.reseat(seat.clone());
        self.holds.reseat(seat.clone());
        self.checking = Batch::default();
        self.seat = seat;
    }

    pub fn on_unloaded(&mut self) {
        self.signing.forget_rounds();
        self.holds.on_unloaded();
    }

    /// The state has been loaded, up to round `executed`.
    pub fn on_loaded(&mut self, log_end: LogEnd, executed: u64, out: &mut impl Out) {
        let LogEnd { certified, certificates, approved, uncertified } = log_end;
        self.certificates.on_loaded(certified, certificates, approved);
        self.holds.on_loaded(certified, out);
        if self.certificates.best().is_none() && executed == 0 && self.seat.manifest.edition() == 0
        {
            self.signing.add_first(Header::first(&self.seat.manifest));
        }
        for round in uncertified {
            self.on_executed(round, LogPosition::default(), out);
        }
        self.mark_saved(self.holds.logged_as_saved().min(certified), out);
    }

    pub fn on_executed(&mut self, executed: Executed, logged_at: LogPosition, out: &mut impl Out) {
        self.holds.on_executed(executed.round.header.number, out);
        self.signing.add(executed, logged_at);
    }

    /// The peer may be back with an older disk. Counting its old hold would save a snapshot that
    /// it can no longer enforce.
    pub fn on_new_link(&mut self, peer: usize) {
        self.holds.on_new_link(peer);
        self.signing.forget_signatures_of(peer);
    }

    /// An honest peer is at most a window past a round that this member signed.
    pub fn check_round_is_near(&self, round: u64) -> Result<(), Offence> {
        let is_near = round <= self.certificates.best_number().saturating_add(2 * MAX_OPEN_ROUNDS);
        is_near.then_some(()).ok_or("it named a round too far ahead")
    }

    /// The peer has had its greeting, and now needs this member's hold.
    pub fn on_greeted(&mut self) {
        self.holds.send_again();
    }

    /// For a signature that comes apart from any beat.
    pub fn on_signature(
        &mut self,
        peer: usize,
        header: HeaderRef,
        signature: HeaderSignature,
    ) -> Result<(), Offence> {
        let claim = signature.claim(self.seat.head, header.hash, self.seat.key_of(peer));
        self.take_signature(peer, header, signature, claim)
    }

    fn take_signature(
        &mut self,
        peer: usize,
        header: HeaderRef,
        signature: HeaderSignature,
        claim: Claim,
    ) -> Result<(), Offence> {
        let number = header.number;
        self.check_round_is_near(number)?;
        // Far behind, a liar could otherwise fill memory with one for every round since.
        let is_recent = number + 2 * MAX_OPEN_ROUNDS > self.certificates.best_number();
        if is_recent && !self.certificates.is_certified(number) {
            self.signing.on_signature(peer, header, signature, claim);
        }
        Ok(())
    }

    /// Logs every certificate that can be had for the rounds that this member has executed.
    /// One vouches for the rounds before it too, but it `may_skip` those only once no peer can
    /// still be about to send their own certificates.
    pub fn certify(
        &mut self,
        may_skip: bool,
        is_closing: bool,
        links: &impl Peers,
        out: &mut impl Out,
    ) -> Result<(), Outranked> {
        self.signing.drop_other_versions(out);
        while let Some(certificate) = self.known(may_skip)?.or_else(|| self.signing.assemble()) {
            self.adopt(certificate, is_closing, links, out);
        }
        Ok(())
    }

    /// Damage may have left a checkpoint of the `newest` round, and taken its certificate from the
    /// log. Without that, this member would neither hold it nor count its peers' holds on it.
    pub fn log_missing_certificate(
        &mut self,
        newest: &Header,
        is_closing: bool,
        links: &impl Peers,
        out: &mut impl Out,
    ) {
        let (certificates, number) = (&self.certificates, newest.number);
        if number == certificates.certified()
            && number > self.holds.saved()
            && certificates.unsaved_hash(number).is_none()
            && let Some(best) = certificates.best().filter(|best| best.header == *newest)
        {
            self.adopt(best.clone(), is_closing, links, out);
        }
    }

    /// A certificate from elsewhere for a round that this member has executed.
    fn known(&self, may_skip: bool) -> Result<Option<Arc<Certificate>>, Outranked> {
        let Some(oldest) = self.signing.oldest() else { return Ok(None) };
        let Some(certificate) = self.certificates.next_ahead(oldest) else { return Ok(None) };
        let number = certificate.number();
        match self.signing.own_header(number) {
            Some(own) if *own != certificate.header => Err(Outranked { number }),
            Some(_) if number == oldest || may_skip => Ok(Some(certificate.clone())),
            _ => Ok(None),
        }
    }

    /// Logs a certificate for a round that this member has executed alike.
    pub fn adopt(
        &mut self,
        certificate: Arc<Certificate>,
        is_closing: bool,
        links: &impl Peers,
        out: &mut impl Out,
    ) {
        let logged_at = out.append(Record::Certified(certificate.clone()));
        let hash = self.hash_of(&certificate.header);
        let (has_signed, approved) = self.signing.on_certified(certificate.number());
        let is_best = self.certificates.add_certified(&certificate, hash, approved, logged_at);
        // An earlier process signed it, and peers that forgot that signature would wait for ever.
        if is_best && (is_closing || !has_signed) {
            links.broadcast(Message::Certificates(vec![certificate]), out);
        }
    }

    /// Returns whether a newer snapshot has become saved.
    pub fn save(&mut self, out: &mut impl Out) -> bool {
        let held = self.holds.held_by_all().map(|held| match mutant("save-without-holds") {
            true => held.max(self.certificates.certified()),
            false => held,
        });
        let number = held.and_then(|held| self.certificates.newest_durable(held, out));
        if let Some(number) = number {
            self.holds.collect(number, out);
            self.holds.mark_saved(number, out);
            self.certificates.on_saved(self.holds.saved());
        }
        self.holds.tell_logged(out);
        number.is_some()
    }

    /// They must be durable.
    pub fn copy_holds(&mut self, full_set: &[Hold]) {
        self.holds.copy_full_set(full_set);
    }

    /// A follower counts no holds. It goes by the full set that its leader has logged.
    pub fn save_as_logged(&mut self, out: &mut impl Out) {
        if let Some(number) = self.certificates.newest_durable(self.holds.logged_as_saved(), out) {
            self.mark_saved(number, out);
        }
    }

    /// For a snapshot that the log or the ledger shows to be saved.
    pub fn mark_saved(&mut self, number: u64, out: &mut impl Out) {
        self.holds.mark_saved(number, out);
        self.holds.tell(number, out);
        self.certificates.on_saved(self.holds.saved());
    }

    pub fn on_ended(&mut self, last: u64, out: &mut impl Out) {
        self.holds.take_back_above(last, out);
    }

    pub fn is_hold_owed_by(&self, peer: usize) -> bool {
        // A hold saves nothing here until it reaches a certificate that this member has.
        let wanted = self.certificates.oldest_unsaved().unwrap_or(self.holds.saved() + 1);
        self.holds.is_owed_by(peer, wanted, |number| self.own_hash(number))
    }

    /// Hashing a header takes some fifty hashes, and those of open rounds are known.
    pub fn hash_of(&self, header: &Header) -> Hash {
        let is_own = self.signing.own_header(header.number) == Some(header);
        let own = self.signing.own_hash(header.number).filter(|_| is_own);
        own.or_else(|| self.certificates.hash_of(header)).unwrap_or_else(|| header.hash())
    }

    /// Of a header above the saved snapshot.
    fn own_hash(&self, number: u64) -> Option<Hash> {
        self.certificates.unsaved_hash(number).or(self.signing.own_hash(number))
    }

    /// A batch has a large fixed cost, so under load votes wait until they are several, or complete
    /// a set. An idle member checks each at once.
    pub fn check_votes(&mut self, is_idle: bool, out: &mut impl Out) {
        let own_hash = |number| self.own_hash(number);
        let oldest = self.certificates.oldest_unsaved().unwrap_or(self.holds.saved() + 1);
        let is_due = || {
            self.signing.unchecked() >= VOTES_IN_A_BATCH
                || self.signing.has_full_set()
                || self.holds.has_full_set(oldest, own_hash)
        };
        if !self.is_checking() && (is_idle || is_due()) {
            let holds = self.holds.ballots(oldest, own_hash);
            self.checking = self.signing.ballots().chain(holds).collect();
            if self.is_checking() {
                out.push(Effect::CheckVotes(std::mem::take(&mut self.checking.claims)));
            }
        }
    }

    pub fn is_checking(&self) -> bool {
        !self.checking.ballots.is_empty()
    }

    /// Returns the peers whose votes had false signatures.
    pub fn on_votes_checked(&mut self, false_ones: &[usize]) -> BTreeSet<usize> {
        let mut forgers = BTreeSet::new();
        for (Ballot { peer, vote, claim }, at) in self.checking.ballots.drain(..) {
            let is_valid = !false_ones.contains(&at) || mutant("trust-beats");
            let counts = match vote {
                Vote::Header { number } => self.signing.on_checked(peer, number, &claim, is_valid),
                Vote::Hold { hold, link } => self.holds.on_checked(peer, *hold, link, is_valid),
            };
            forgers.extend((counts && !is_valid).then_some(peer));
        }
        forgers
    }

    pub fn check_invariants(&self) {
        self.certificates.check_invariants();
        if let Some(oldest) = self.signing.oldest().filter(|&oldest| oldest > 0) {
            let certified = self.certificates.certified();
            assert_eq!(oldest, certified + 1, "uncertified rounds follow the certified one");
        }
    }
}

#[test]
fn a_certificate_that_this_process_did_not_sign_is_passed_on() {
    use crate::rig::{AllLinked, Recorder, seat};

    let (seat, out) = (seat(3, 0), &mut Recorder::default());
    let header = headwater_format::Header::first(&seat.manifest);
    let fetched = Certificate { header, unpaid: Vec::new(), signatures: Vec::new() };
    let mut tally = Tally::new(seat.clone(), Certificates::new(None, None), Vec::new());
    tally.adopt(fetched.into(), false, &AllLinked(seat), out);
    assert!(matches!(&out.sent()[..], [(to, Message::Certificates(_))] if *to == [1, 2]));
}
