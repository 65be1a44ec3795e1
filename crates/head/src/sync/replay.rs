//! Runs and logs the certified rounds that were fetched from a peer, or are in a follower's log.

use headwater_mutants::mutant;

use crate::executor::Executor;
use crate::jobs::fetch::VerifiedRound;
use crate::links::Links;
use crate::outbox::Outbox;
use crate::phase::Lifecycle;
use crate::votes::Votes;

/// Why the state must be loaded again, without its uncertified rounds.
pub(crate) enum Conflict {
    /// This member has another version of a certified round.
    Outranked { number: u64 },
    /// Its group has logged another version of the round that it had set aside.
    Replaced,
    /// The same inputs gave another result.
    Diverged { round: u64 },
}

/// Stops at the first round that does not follow on from the state, and at once if a round is running.
pub(crate) fn replay(
    rounds: impl Iterator<Item = VerifiedRound>,
    executor: &mut Executor,
    votes: &mut Votes,
    life: &Lifecycle,
    links: &Links,
    out: &mut Outbox,
) -> Result<(), Conflict> {
    for (round, checked) in rounds {
        let (header, certificate) = (&round.header, round.certificate.clone());
        let newest = executor.header().filter(|_| !executor.has_job());
        let (Some(newest), number) = (newest, header.number) else { break };
        if number <= votes.certificates().certified() {
            continue;
        }
        let (own, is_next) = (votes.signing().own_header(number), number == newest.number + 1);
        if own.is_some_and(|own| own != header) || (is_next && header.previous != newest.hash()) {
            if votes.signing().oldest().is_some() {
                return Err(Conflict::Outranked { number });
            }
            // All that this member has is certified too.
            votes.on_rival(number);
            break;
        }
        if own.is_none() {
            if !is_next {
                break;
            }
            if executor.unlogged().is_some_and(|own| own != header)
                && !mutant("keep-a-replaced-round")
            {
                return Err(Conflict::Replaced);
            }
            let replayed = executor.replay(round, &checked, out);
            let (executed, logged_at) = replayed.ok_or(Conflict::Diverged { round: number })?;
            votes.tally.on_executed(executed, logged_at, out);
        }
        certificate
            .into_iter()
            .for_each(|certificate| votes.tally.adopt(certificate, life.is_closing(), links, out));
    }
    Ok(())
}
