//! Checks peers' signatures on headers and holds.
//!
//! A batch has a large fixed cost, so nothing is checked until it completes a set, and all that is
//! then waiting goes into one batch.

use headwater_format::{Claim, Domain, Hash, Hold, false_claims};

use crate::job::Task;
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
        let mut ballots = Vec::new();
        if crate::knob!("EAGER", 1) > 0 && self.checking.is_quiet() {
            for executed in &self.votes.executed {
                let Some(all) = self.votes.signatures.get(&executed.header.number) else { break };
                for peer in self.other_members().filter(|&peer| executed.signatures[peer].is_none())
                {
                    let Some(signature) = all[peer] else { continue };
                    let claim = Claim {
                        domain: Domain::Header,
                        hash: executed.hash,
                        key: self.manifest.members[peer].keys.head,
                        signature,
                    };
                    ballots.push(Ballot {
                        peer,
                        vote: Vote::Header { number: executed.header.number },
                        claim,
                    });
                }
            }
            for peer in self.other_members() {
                let state = &self.peers[peer];
                if let Some(hold) = state.hold.filter(|hold| state.checked_hold != Some(*hold)) {
                    let claim = hold.claim(self.head, self.manifest.members[peer].keys.head);
                    ballots.push(Ballot {
                        peer,
                        vote: Vote::Hold { hold, link: state.newest_link() },
                        claim,
                    });
                }
            }
            if !ballots.is_empty() {
                self.votes.is_counting = true;
                self.run(Task::CountVotes(ballots));
            }
            return;
        }
        for executed in self.votes.executed.iter().filter(|it| !it.has_all_signatures()) {
            let Some(more) = self.header_ballots(executed.header.number, executed.hash) else {
                break;
            };
            ballots.extend(more);
        }
        ballots.extend(self.hold_ballots().into_iter().flatten());
        if !ballots.is_empty() {
            self.votes.is_counting = true;
            self.run(Task::CountVotes(ballots));
        }
    }

    fn header_ballots(&self, number: u64, hash: Hash) -> Option<Vec<Ballot>> {
        let signatures = self.votes.signatures.get(&number)?;
        let ballot = |peer: usize| {
            let (key, signature) = (self.manifest.members[peer].keys.head, signatures[peer]?);
            let claim = Claim { domain: Domain::Header, hash, key, signature };
            Some(Ballot { peer, vote: Vote::Header { number }, claim })
        };
        self.other_members().map(ballot).collect()
    }

    /// A false hold would make every receipt for its snapshot worthless.
    fn hold_ballots(&self) -> Option<Vec<Ballot>> {
        let oldest = self.votes.unsaved.front()?.0.number();
        let mut ballots = Vec::new();
        for peer in self.other_members() {
            let state = &self.peers[peer];
            let hold = state.hold.filter(|hold| hold.number >= oldest)?;
            if state.checked_hold != Some(hold) {
                let claim = hold.claim(self.head, self.manifest.members[peer].keys.head);
                let vote = Vote::Hold { hold, link: state.newest_link() };
                ballots.push(Ballot { peer, vote, claim });
            }
        }
        Some(ballots)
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
