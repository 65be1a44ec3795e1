//! A member's status in words. Its page, the overview and `headwater status` all show these.

mod alarms;
mod words;

use serde::Serialize;

pub use alarms::Alarm;
use words::listed;
pub use words::{blocks_and_time, duration};

use crate::{CloseReason, Closer, Condition, Debt, Membership, NodeRole, NodeStatus};

/// A headline that would name more members gives their number.
const MOST_NAMED: usize = 3;
/// Some member is always last. One that adds this much to the average round is worth a sentence.
const SLOW_MEMBER_US: u64 = 5_000;

/// The worst first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Tone {
    Bad,
    Warn,
    Good,
    Plain,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Summary {
    pub tone: Tone,
    pub headline: String,
    pub sentences: Vec<String>,
    pub countdown: Option<Countdown>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Countdown {
    pub tone: Tone,
    pub title: String,
    pub note: String,
}

/// What `GET /v1/status` replies.
#[derive(Debug, Clone, Serialize)]
pub struct SummarizedStatus {
    #[serde(flatten)]
    pub status: NodeStatus,
    pub summary: Summary,
}

impl From<NodeStatus> for SummarizedStatus {
    fn from(status: NodeStatus) -> Self {
        Self { summary: status.summary(), status }
    }
}

impl NodeStatus {
    pub fn summary(&self) -> Summary {
        let ((tone, state, meaning), alarms) = (self.state(), self.alarms());
        let waiting = (!self.awaited().is_empty()).then(|| self.few_named(self.awaited()));
        let mut causes: Vec<_> = (alarms.iter().map(|alarm| alarm.brief.to_owned()))
            .chain(waiting.map(|members| format!("waiting for {members}")))
            .collect();
        if causes.is_empty() && self.member.condition == Condition::Stalled {
            causes.extend(self.member.obstacle.clone());
        }
        let headline = match self.member.condition {
            _ if causes.is_empty() => state.to_owned(),
            Condition::Saving | Condition::Closing => format!("{state}, but {}", listed(&causes)),
            _ => format!("{state}: {}", causes.join("; ")),
        };
        let sentences = (self.who_closed().into_iter().chain([meaning]))
            .chain(alarms.iter().map(|alarm| alarm.advice.clone()))
            .chain(self.debts())
            .chain(self.asides())
            .collect();
        let tone = alarms.iter().map(|alarm| alarm.tone).fold(tone, Tone::min);
        Summary { tone, headline, sentences, countdown: self.countdown() }
    }

    /// Under load some member is always a moment behind, which is not worth showing.
    pub fn awaited(&self) -> &[usize] {
        if self.member.condition == Condition::Saving { &[] } else { &self.member.waiting_for }
    }

    /// The ledger has paid the members, though a rollback may still repeat that.
    pub fn has_paid(&self) -> bool {
        self.member.has_paid()
    }

    /// Its group has no leader, and nothing graver is to be said of it.
    pub fn is_stopped(&self) -> bool {
        self.lacks_leader()
            && !matches!(self.member.condition, Condition::Closing | Condition::Halted)
    }

    /// A group's node that has no leader to speak for. Another node may know better.
    pub fn is_out_of_touch(&self) -> bool {
        let takes_part = |role| matches!(role, NodeRole::Leader | NodeRole::Follower);
        let group =
            self.member.group.as_ref().filter(|_| self.member.condition != Condition::Settled);
        group.is_some_and(|group| !takes_part(group.role)) || self.lacks_leader()
    }

    /// The state of a firm that is no member now, and what that means.
    pub fn outsiders_state(&self) -> Option<(Tone, &'static str, &'static str)> {
        let status = &self.member;
        match status.membership {
            Membership::Left if status.is_released() => Some((
                Tone::Plain,
                "Left the head",
                "This firm is no longer a member, and its node can be stopped.",
            )),
            Membership::Left => Some((
                Tone::Warn,
                "Leaving the head",
                "Keep this node running until the amendment is final, as it may have to contest a close.",
            )),
            Membership::Joining if status.condition == Condition::Recovering => Some((
                Tone::Warn,
                "Joining",
                "This firm is a member once all have approved its manifest, and that is in force.",
            )),
            _ => None,
        }
    }

    /// Unless an alarm says it.
    pub fn close_in_words(&self) -> Option<String> {
        let held = self.member.ledger.as_ref().filter(|it| !it.is_close_stale)?.closed_on?;
        let verb = if self.has_paid() { "paid by" } else { "holds" };
        let later = match self.member.unheard {
            Some(_) => "this node cannot tell whether a later one was saved",
            None => "this member has no later one",
        };
        Some(format!("The main ledger {verb} snapshot {held}, and {later}."))
    }

    fn state(&self) -> (Tone, &'static str, String) {
        let status = &self.member;
        if let Some((tone, state, meaning)) = self.outsiders_state() {
            return (tone, state, meaning.to_owned());
        }
        let (tone, state, meaning) = match status.condition {
            Condition::Settled => {
                (Tone::Plain, "Settled", "The head has ended, and the main ledger has paid.")
            }
            _ if self.has_paid() => (
                Tone::Plain,
                "Paid out",
                "The main ledger has paid the members. Keep this node running until it shows \
                 “Settled”: that block must be final, and this node must have the last snapshot.",
            ),
            Condition::Closing => (
                Tone::Warn,
                "Closing",
                "The head takes no more transfers. The main ledger will pay out.",
            ),
            Condition::Halted => {
                let why = status.halted.as_deref().unwrap_or("see its log");
                return (Tone::Bad, "Halted", format!("This member has stopped signing: {why}."));
            }
            _ if self.is_stopped() => (Tone::Bad, "Stopped", "Nothing is saved."),
            Condition::Recovering => {
                (Tone::Warn, "Recovering", "This member must hear from every peer, and catch up.")
            }
            Condition::Opening => {
                (Tone::Warn, "Opening", "The head is not yet open on the main ledger.")
            }
            Condition::Stalled if status.stall_ms >= 1000 => {
                let waited = duration(status.stall_ms);
                return (Tone::Bad, "Stalled", format!("Work has waited for {waited}."));
            }
            Condition::Stalled if !status.unreachable.is_empty() => {
                (Tone::Warn, "A member is out of reach", "Nothing new is saved without everyone.")
            }
            Condition::Stalled => (Tone::Warn, "Held up", "New transfers will wait."),
            Condition::Saving => {
                (Tone::Good, "Saving", "Every member is linked, and nothing is overdue.")
            }
        };
        (tone, state, meaning.to_owned())
    }

    /// Who ended the head and why, a sentence for each reason.
    pub fn who_closed(&self) -> Vec<String> {
        let status = &self.member;
        // A peer's word alone closes nothing.
        let is_closed = status.condition == Condition::Closing || self.has_paid();
        // Nobody tells a firm that is no member.
        let is_told = status.membership == Membership::Member || !status.closed_by.is_empty();
        if !is_closed || !is_told {
            return Vec::new();
        }
        if status.closed_by.is_empty() {
            return vec![
                "No member says that it closed the head. A watchtower or `headwater exit` may \
                 have, or a node that is out of reach or has lost its disk."
                    .to_owned(),
            ];
        }
        let closers = status.closed_by.iter().map(|&Closer { member, why }| (why, member));
        let sentence = |(why, members): (CloseReason, Vec<usize>)| match why {
            CloseReason::Agreed => "All members agreed to end the head.".to_owned(),
            _ => format!("{} closed the head, because {why}.", self.subject(&members)),
        };
        grouped(closers).into_iter().map(sentence).collect()
    }

    /// What this member waits for, and what its peers add to that. Equal claims are said once.
    fn debts(&self) -> Vec<String> {
        let status = &self.member;
        let owed = if self.awaited().is_empty() { &[] } else { &status.owed[..] };
        let owing = |debts: &[Debt], subject: fn(&Self, &[usize]) -> String| {
            let by_kind = grouped(debts.iter().map(|debt| (debt.what, debt.member)));
            let clauses = by_kind.into_iter().map(|(what, members)| {
                let verb = if members.len() == 1 { "owes" } else { "owe" };
                format!("{} {verb} {}", subject(self, &members), what.in_words())
            });
            clauses.collect::<Vec<_>>()
        };
        // With the ledger down, every member says that all others owe a hold.
        let reports = status.peer_reports.iter().filter(|_| !self.has_lost_ledger());
        let claims = reports.flat_map(|report| {
            let news: Vec<_> =
                report.standing.owed.iter().copied().filter(|it| !owed.contains(it)).collect();
            let cannot_vote = (!report.standing.can_vote).then(|| "cannot sign or hold now".into());
            let claims = cannot_vote.map(|it| (true, it)).into_iter();
            let debts = owing(&news, Self::few_named).into_iter().map(|it| (false, it));
            claims.chain(debts).map(|claim| (claim, report.member))
        });
        let said = grouped(claims).into_iter().map(|((is_of_itself, claim), members)| {
            let (say, they) = if members.len() == 1 { ("says", "it ") } else { ("say", "they ") };
            let they = if is_of_itself { they } else { "" };
            format!("{} {say} that {they}{claim}", self.subject(&members))
        });
        owing(owed, Self::subject).into_iter().chain(said).map(|it| it + ".").collect()
    }

    pub fn who_else_proposes_end(&self) -> Option<String> {
        let peers = Some(&self.member.peers_proposing_end).filter(|it| !it.is_empty())?;
        let verb = if peers.len() == 1 { "proposes" } else { "propose" };
        Some(format!(
            "{} {verb} to end the head. To agree, run `headwater close --cooperative`.",
            self.subject(peers)
        ))
    }

    pub fn who_is_last(&self) -> Option<String> {
        let last = self.member.lateness.first()?;
        let (name, by_ms) = (self.subject(&[last.member]), last.by_us as f64 / 1000.0);
        Some(format!("{name} signs last in {}% of rounds, by {by_ms:.1} ms.", last.last_percent))
    }

    fn asides(&self) -> impl Iterator<Item = String> {
        let (status, missing) = (&self.member, self.history.missing_snapshots);
        let obstacle = status.obstacle.as_ref().filter(|_| !self.has_lost_ledger());
        let is_slowed = status.lateness.iter().any(|it| it.cost_us() >= SLOW_MEMBER_US);
        let asides = [
            self.who_is_last().filter(|_| is_slowed && status.condition == Condition::Saving),
            obstacle.map(|obstacle| format!("This member is held up: {obstacle}.")),
            (status
                .why_no_close()
                .filter(|_| status.close_held_by != Some(crate::CloseHold::Loading)))
            .map(|hold| format!("This member starts no close by itself: {hold}.")),
            self.close_in_words(),
            self.amendment_in_words(),
            self.upgrade_in_words(),
            self.who_else_proposes_end(),
            (missing > 0)
                .then(|| format!("History is being filled in: {missing} snapshots to go.")),
            (status.proposes_end && status.closed_by.is_empty() && !self.has_paid())
                .then(|| "This member proposes to end the head.".to_owned()),
        ];
        asides.into_iter().flatten()
    }

    fn countdown(&self) -> Option<Countdown> {
        let (status, ledger) = (&self.member, self.member.ledger.as_ref());
        let left = |blocks| match ledger {
            Some(ledger) => blocks_and_time(blocks, ledger.block_ms),
            None => words::blocks(blocks),
        };
        let window = ledger.and_then(|ledger| ledger.window_blocks_left);
        let (tone, title, note) = match (window, status.soonest_close()) {
            (Some(blocks), _) if self.has_lost_ledger() => (
                Tone::Bad,
                format!(
                    "The contest window had {} left, {} ago",
                    left(blocks),
                    duration(ledger.map_or(0, |ledger| ledger.lag_ms))
                ),
                "It may be running out unseen.".to_owned(),
            ),
            (Some(blocks), _) => (
                Tone::Warn,
                format!("The contest window ends in {}", left(blocks)),
                format!("{} Congested blocks do not count.", self.who_must_guard()),
            ),
            (None, Some(_)) if status.condition == Condition::Closing => return None,
            (None, Some((member, blocks))) if member == status.member => (
                Tone::Bad,
                format!("This member closes the head in {}", left(blocks)),
                "If the stall ends, the head stays open. “headwater close --postpone” puts off \
                 this member's close, and no other's."
                    .into(),
            ),
            (None, Some((member, blocks))) => (
                Tone::Bad,
                format!("{} closes the head in {}", self.subject(&[member]), left(blocks)),
                format!(
                    "If the stall ends, the head stays open. Only its own operator can postpone \
                     that.{}",
                    (ledger.and_then(|ledger| ledger.closes_in_blocks))
                        .map(|own| format!(" This member would close in {}.", left(own)))
                        .unwrap_or_default()
                ),
            ),
            (None, None) => return None,
        };
        Some(Countdown { tone, title, note })
    }

    fn who_must_guard(&self) -> &'static str {
        match &self.member {
            it if it.is_released() => "This firm has nothing to contest.",
            it if it.is_tower_out => "Keep this node running, and bring its watchtower back.",
            _ => "Keep this node or its watchtower running.",
        }
    }

    pub fn few_named(&self, members: &[usize]) -> String {
        match members.len() {
            ..=MOST_NAMED => {
                listed(&members.iter().map(|&it| self.name_of(it)).collect::<Vec<_>>())
            }
            count => format!("{count} members"),
        }
    }

    /// For the start of a sentence. A firm's own name keeps its case.
    fn subject(&self, members: &[usize]) -> String {
        let named = self.few_named(members);
        match self.names.get(members[0]) {
            Some(Some(_)) => named,
            _ => named.strip_prefix('m').map_or(named.clone(), |rest| format!("M{rest}")),
        }
    }
}

/// The members under each key, in the order in which the keys first come.
fn grouped<K: PartialEq>(pairs: impl Iterator<Item = (K, usize)>) -> Vec<(K, Vec<usize>)> {
    let mut groups: Vec<(K, Vec<usize>)> = Vec::new();
    for (key, member) in pairs {
        match groups.iter_mut().find(|(known, _)| *known == key) {
            Some((_, members)) => members.push(member),
            None => groups.push((key, vec![member])),
        }
    }
    groups
}
