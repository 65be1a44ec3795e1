//! From an executed round to a saved one: sign, certify, hold, save.
//!
//! Each step waits for the disk write that backs it. Reordering them loses saved transfers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use headwater_format::limits::{MAX_MEMBERS, MAX_OPEN_ROUNDS};
use headwater_format::{
    Certificate, DepositId, Domain, Entry, Hash, Header, Hold, Round, Signature,
};
use headwater_store::{Record, Summary};

use crate::{Effect, Member, Message};

/// Holds ride along with the next round's write. With no next round they go after this long.
const HOLDS_FLUSH_US: u64 = 20_000;
pub(crate) const MAX_LISTED_CERTIFICATES: usize = 2 * MAX_OPEN_ROUNDS as usize;

/// A round that this member has executed, and has no certificate for.
pub(crate) struct Executed {
    /// None for header 0.
    pub round: Option<Arc<Round>>,
    pub header: Header,
    pub hash: Hash,
    unpaid: Vec<Entry>,
    approved: Vec<DepositId>,
    logged_at: u64,
    /// This member's own.
    pub signature: Option<Signature>,
    /// Peers' signatures that have been checked, by member.
    pub signatures: Vec<Option<Signature>>,
}

impl Executed {
    pub fn has_all_signatures(&self) -> bool {
        self.signatures.iter().flatten().count() + 1 == self.signatures.len()
    }
}

pub(crate) struct Votes {
    /// The rounds above `certified`, rising.
    pub executed: VecDeque<Executed>,
    /// Peers' signatures on rounds above `certified`, not yet checked.
    pub signatures: BTreeMap<u64, [Option<Signature>; MAX_MEMBERS]>,
    pub is_counting: bool,
    /// Certificates from elsewhere, above `certified`.
    pub ahead: BTreeMap<u64, Arc<Certificate>>,
    /// The newest round in this member's log that is known to be certified.
    pub certified: u64,
    /// Its certificates above `saved`, each with its place in the log.
    pub unsaved: VecDeque<(Arc<Certificate>, u64)>,
    pub best: Option<Arc<Certificate>>,
    /// The place in the log of the last certificate that came from elsewhere and became the best.
    pub learned_at: u64,
    pub first: Option<Arc<Certificate>>,
    /// The newest certificate whose approved list is known.
    pub approved: Option<(Arc<Certificate>, Vec<DepositId>)>,
    pub tower: Tower,
    own_hold: Option<Hold>,
    pub saved: u64,
    /// Every member's hold on `saved` or later.
    pub holds: Vec<Hold>,
    holds_unlogged_since_us: Option<u64>,
    /// When each executed round above `saved` was executed.
    pub unsaved_since_us: VecDeque<(u64, u64)>,
    pub saved_us: u64,
}

pub(crate) enum Tower {
    None,
    Unheard,
    Has { stored: Option<u64>, sent: Option<u64> },
}

impl Votes {
    pub fn new(summary: &Summary, has_tower: bool) -> Self {
        Self {
            executed: VecDeque::new(),
            signatures: BTreeMap::new(),
            is_counting: false,
            ahead: summary.best.iter().map(|best| (best.number(), best.clone())).collect(),
            certified: 0,
            unsaved: VecDeque::new(),
            best: summary.best.clone(),
            learned_at: 0,
            first: summary.first.clone(),
            approved: None,
            tower: if has_tower { Tower::Unheard } else { Tower::None },
            own_hold: None,
            saved: 0,
            holds: summary.holds.clone(),
            holds_unlogged_since_us: None,
            unsaved_since_us: VecDeque::new(),
            saved_us: 0,
        }
    }

    pub fn best_number(&self) -> u64 {
        self.best.as_ref().map_or(0, |best| best.number())
    }

    pub fn is_certified(&self, number: u64) -> bool {
        number <= self.certified && self.best.is_some()
    }

    pub fn own_header(&self, number: u64) -> Option<&Header> {
        let offset = number.checked_sub(self.executed.front()?.header.number)?;
        self.executed.get(usize::try_from(offset).ok()?).map(|executed| &executed.header)
    }

    pub fn add_first_header(&mut self, header: Header) {
        self.push(None, header, Vec::new(), Vec::new(), 0);
    }

    pub fn add_executed(
        &mut self,
        round: Arc<Round>,
        unpaid: Vec<Entry>,
        approved: Vec<DepositId>,
        logged_at: u64,
        now_us: u64,
    ) {
        let header = round.header.clone();
        self.unsaved_since_us.push_back((header.number, now_us));
        self.push(Some(round), header, unpaid, approved, logged_at);
    }

    fn push(
        &mut self,
        round: Option<Arc<Round>>,
        header: Header,
        unpaid: Vec<Entry>,
        approved: Vec<DepositId>,
        logged_at: u64,
    ) {
        let (hash, signatures) = (header.hash(), vec![None; header.member_totals.len()]);
        self.executed.push_back(Executed {
            round,
            header,
            hash,
            unpaid,
            approved,
            logged_at,
            signature: None,
            signatures,
        });
    }

    pub fn add_signature(&mut self, number: u64, peer: usize, signature: Signature) {
        // Far behind, a liar could otherwise fill memory with one for every round since.
        let is_recent = number.saturating_add(2 * MAX_OPEN_ROUNDS) > self.best_number();
        if is_recent && !self.is_certified(number) {
            self.signatures.entry(number).or_default()[peer] = Some(signature);
        }
    }

    pub fn has_signature(&self, number: u64, peer: usize) -> bool {
        self.signatures.get(&number).is_some_and(|all| all[peer].is_some())
    }

    pub fn forget_signatures_of(&mut self, peer: usize) {
        self.signatures.values_mut().for_each(|all| all[peer] = None);
        self.executed.iter_mut().for_each(|executed| executed.signatures[peer] = None);
    }
}

impl Member {
    pub(crate) fn sign(&mut self) {
        if !self.may_vote() || !self.ledger.has_reserve {
            return;
        }
        let mut signed = Vec::new();
        let logged = self.votes.executed.iter_mut().take_while(|it| it.logged_at <= self.durable);
        for executed in logged.filter(|executed| executed.signature.is_none()) {
            let signature = self.key.sign(Domain::Header, &executed.hash);
            executed.signature = Some(signature);
            signed.push(Message::Signature { number: executed.header.number, signature });
        }
        signed.into_iter().for_each(|message| self.broadcast(message));
    }

    pub(crate) fn certify(&mut self) {
        while let Some(certificate) = self.known_certificate().or_else(|| self.assemble()) {
            self.adopt(certificate);
        }
    }

    /// A certificate from elsewhere for a round that this member has executed.
    fn known_certificate(&mut self) -> Option<Arc<Certificate>> {
        let oldest = self.votes.executed.front()?.header.number;
        let (&number, certificate) = self.votes.ahead.range(oldest..).next()?;
        if *self.votes.own_header(number)? != certificate.header {
            self.warn(format!("certificate {number} outranks this member's own version of it"));
            self.reload(self.votes.certified);
            return None;
        }
        // It vouches for the rounds before it too, but a peer may yet send their own certificates.
        let may_skip = self.has_heard_everyone() || self.ledger.final_certificate.is_some();
        (number == oldest || may_skip).then(|| certificate.clone())
    }

    fn assemble(&self) -> Option<Arc<Certificate>> {
        let executed = self.votes.executed.front().filter(|it| it.has_all_signatures())?;
        let own = executed.signature?;
        let signatures = executed.signatures.iter().map(|peers| peers.unwrap_or(own)).collect();
        let (header, unpaid) = (executed.header.clone(), executed.unpaid.clone());
        Some(Arc::new(Certificate { header, signatures, unpaid }))
    }

    /// Logs a certificate for a round that this member has executed alike.
    pub(crate) fn adopt(&mut self, certificate: Arc<Certificate>) {
        let number = certificate.number();
        let logged_at = self.append(Record::Certified(certificate.clone()));
        let votes = &mut self.votes;
        let mut has_signed = false;
        while let Some(done) = votes.executed.pop_front_if(|it| it.header.number <= number) {
            if done.header.number == number {
                has_signed = done.signature.is_some();
                votes.approved = Some((certificate.clone(), done.approved));
            }
        }
        votes.certified = number;
        votes.signatures.retain(|&signed, _| signed > number);
        votes.ahead.retain(|&known, _| known > number);
        if number == 0 {
            votes.first = Some(certificate.clone());
        } else {
            votes.unsaved.push_back((certificate.clone(), logged_at));
        }
        // Only while catching up do this many wait, and those were saved long ago.
        if votes.unsaved.len() > MAX_LISTED_CERTIFICATES {
            votes.unsaved.pop_front();
        }
        // An earlier process signed it, and peers that forgot that signature would wait for ever.
        if self.raise_best(&certificate) && (self.ledger.closing.is_some() || !has_signed) {
            self.broadcast(Message::Certificates(vec![certificate]));
        }
    }

    /// The newest unsaved certificate on this member's disk, up to `limit`.
    pub(crate) fn newest_durable(&self, limit: u64) -> Option<u64> {
        let durable = self.votes.unsaved.iter().filter(|(_, at)| *at <= self.durable);
        durable.map(|(certificate, _)| certificate.number()).rfind(|&number| number <= limit)
    }

    pub(crate) fn hold(&mut self) {
        let stored = self.feed_tower();
        if !self.may_vote() || !self.ledger.is_leased(self.now.mono_us) {
            return;
        }
        if self.durable < self.votes.learned_at {
            return;
        }
        // Holds on this disk may show a snapshot as saved whose certificate damage has taken.
        let enforceable = self.votes.saved.min(self.votes.best_number());
        let number = self.newest_durable(stored).unwrap_or(enforceable.min(stored));
        let hold = match self.votes.own_hold {
            Some(hold) if hold.number >= number => hold,
            _ if number == 0 => return,
            _ => *self.votes.own_hold.insert(Hold::new(self.head, number, &self.key)),
        };
        self.broadcast_where(Message::Hold(hold), |link| {
            std::mem::replace(&mut link.hold_sent, hold.number) < hold.number
        });
    }

    /// Returns the highest snapshot that the watchtower, if there is one, lets this member hold.
    fn feed_tower(&mut self) -> u64 {
        match &mut self.votes.tower {
            Tower::None => u64::MAX,
            Tower::Unheard => 0,
            Tower::Has { stored, sent } => {
                let newest = (*sent).max(*stored);
                if let Some(best) = self.votes.best.as_ref().filter(|it| Some(it.number()) > newest)
                {
                    *sent = Some(best.number());
                    self.effects.push(Effect::ToTower(best.clone()));
                }
                stored.unwrap_or(0)
            }
        }
    }

    pub(crate) fn save(&mut self) {
        if let Some((number, holds)) = self.newly_held() {
            self.votes.holds = holds;
            self.votes.holds_unlogged_since_us.get_or_insert(self.now.mono_us);
            self.mark_saved(number);
        }
        if let Some(since_us) = self.votes.holds_unlogged_since_us
            && self.is_due(since_us + HOLDS_FLUSH_US)
        {
            self.log_holds();
        }
    }

    fn newly_held(&mut self) -> Option<(u64, Vec<Hold>)> {
        self.peers[self.me].checked_hold = self.votes.own_hold;
        let holds = self.peers.iter().map(|peer| peer.checked_hold);
        let number = self.newest_durable(holds.clone().map(|it| Some(it?.number)).min()??)?;
        Some((number, holds.flatten().collect()))
    }

    pub(crate) fn mark_saved(&mut self, number: u64) {
        let votes = &mut self.votes;
        votes.saved = votes.saved.max(number);
        let saved = votes.saved;
        votes.saved_us = self.now.mono_us;
        votes.unsaved.retain(|(certificate, _)| certificate.number() > saved);
        votes.unsaved_since_us.retain(|&(executed, _)| executed > saved);
        // A member that loads its state anew starts from an older snapshot.
        if self.reads.announced < Some(saved) {
            self.reads.announced = Some(saved);
            self.effects.push(Effect::Saved(saved));
        }
        // The window has moved, which may let the next round start.
        self.seal();
    }

    pub(crate) fn log_holds(&mut self) {
        if self.votes.holds_unlogged_since_us.take().is_some() {
            self.append(Record::Holds(self.votes.holds.clone()));
        }
    }
}
