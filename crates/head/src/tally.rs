//! Checks peers' signatures on headers and holds.
//!
//! A batch has a large fixed cost, so under load nothing is checked until it completes a set, and
//! all that is then waiting goes into one batch. An idle member checks each vote as it comes.

use headwater_format::{Claim, Domain, Hold, false_claims};

use crate::job::Task;
use crate::voting::Executed;
use crate::{LinkId, Member};

/// A peer's vote, and the signature that must be true for it to count.
pub(crate) struct Ballot {
    peer: usize,
    vote: Vote,
    claim: Claim,
}

enum Vote {
    Header { number: u64 },
    Hold { hold: Hold, link: Option<LinkId> },
}

/// The peers' votes on one thing.
struct Set {
    unchecked: Vec<Ballot>,
    is_complete: bool,
}

impl Set {
    /// None stands for a vote that has not come.
    fn of(ballots: impl Iterator<Item = Option<Ballot>>) -> Self {
        let mut is_complete = true;
        let unchecked = ballots.inspect(|it| is_complete &= it.is_some()).flatten().collect();
        Self { unchecked, is_complete }
    }
}

/// Pairs each ballot with whether its signature is true.
pub(crate) fn count(ballots: Vec<Ballot>) -> Vec<(Ballot, bool)> {
    let wrong = false_claims(&ballots.iter().map(|ballot| ballot.claim).collect::<Vec<_>>());
    ballots.into_iter().enumerate().map(|(at, ballot)| (ballot, !wrong.contains(&at))).collect()
}

impl Member {
    pub(crate) fn check_votes(&mut self) {
        if self.votes.is_counting {
            return;
        }
        let is_eager = self.round_size.is_tiny();
        let is_due = |set: &Set| is_eager || set.is_complete;
        let headers = self.votes.executed.iter().filter(|it| !it.has_all_signatures());
        let headers = headers.map_while(|executed| self.header_ballots(executed).filter(is_due));
        let sets = headers.chain(self.hold_ballots().filter(is_due));
        let ballots: Vec<_> = sets.flat_map(|set| set.unchecked).collect();
        if !ballots.is_empty() {
            self.votes.is_counting = true;
            self.run(Task::CountVotes(ballots));
        }
    }

    fn header_ballots(&self, executed: &Executed) -> Option<Set> {
        let (number, hash) = (executed.header.number, executed.hash);
        let signatures = self.votes.signatures.get(&number)?;
        let ballot = |peer: usize| {
            let (key, signature) = (self.manifest.members[peer].keys.head, signatures[peer]?);
            let claim = Claim { domain: Domain::Header, hash, key, signature };
            Some(Ballot { peer, vote: Vote::Header { number }, claim })
        };
        let is_unchecked = |&peer: &usize| executed.signatures[peer].is_none();
        Some(Set::of(self.other_members().filter(is_unchecked).map(ballot)))
    }

    /// A false hold would make every receipt for its snapshot worthless.
    fn hold_ballots(&self) -> Option<Set> {
        let oldest = self.votes.unsaved.front()?.0.number();
        let hold_of = |peer: usize| self.peers[peer].hold.filter(|hold| hold.number >= oldest);
        let ballot = |peer: usize| {
            let (hold, link) = (hold_of(peer)?, self.peers[peer].newest_link());
            let claim = hold.claim(self.head, self.manifest.members[peer].keys.head);
            Some(Ballot { peer, vote: Vote::Hold { hold, link }, claim })
        };
        let is_unchecked = |&peer: &usize| {
            hold_of(peer).is_none_or(|it| self.peers[peer].checked_hold != Some(it))
        };
        Some(Set::of(self.other_members().filter(is_unchecked).map(ballot)))
    }

    pub(crate) fn on_counted(&mut self, counted: Vec<(Ballot, bool)>) {
        self.votes.is_counting = false;
        for (Ballot { peer, vote, claim }, is_true) in counted {
            match vote {
                Vote::Header { .. } if is_true => {
                    let own = self.votes.executed.iter_mut().find(|it| it.hash == claim.hash);
                    own.into_iter().for_each(|it| it.signatures[peer] = Some(claim.signature));
                }
                Vote::Header { number } => {
                    if let Some(all) = self.votes.signatures.get_mut(&number) {
                        all[peer].take_if(|signature| *signature == claim.signature);
                    }
                    self.warn(format!(
                        "member {peer} did not sign this member's snapshot {number}"
                    ));
                }
                // A new link has voided it in the meantime.
                Vote::Hold { link, .. } if link != self.peers[peer].newest_link() => {}
                Vote::Hold { hold, .. } if is_true => self.peers[peer].checked_hold = Some(hold),
                Vote::Hold { .. } => {
                    self.peers[peer].hold = None;
                    self.blame(peer, "its hold has a false signature");
                }
            }
        }
    }
}
