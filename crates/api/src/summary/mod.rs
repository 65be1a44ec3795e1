//! A member's status in words. Its page, the overview and `headwater status` all show these.

mod alarms;
mod situation;
mod stays;
mod words;

use serde::Serialize;

pub use alarms::Alarm;
pub use situation::Situation;
pub(crate) use words::listed;
pub use words::{blocks_and_time, duration, wait};

use crate::{CloseReason, Closer, Condition, Debt, Membership, NodeRole, NodeStatus, Spell};

/// A headline that would name more members gives their number.
const MOST_NAMED: usize = 3;
/// Some member is always last. One that adds this much to the average round is worth a sentence.
const SLOW_MEMBER_US: u64 = 5_000;
/// A slow head that has had no delay for this long may have recovered.
const CALM_US: u64 = 5_000_000;

/// The worst first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Tone {
    Bad,
    Warn,
    Good,
    Plain,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Summary {
    pub situation: Situation,
    pub tone: Tone,
    pub headline: String,
    pub sentences: Vec<String>,
    pub countdown: Option<Countdown>,
    /// The members that the headline names.
    pub awaited: Vec<usize>,
    /// See [`NodeStatus::wait_ms`].
    pub wait_ms: Option<f64>,
    /// A sentence for each of the status's `spells`.
    pub spells: Vec<String>,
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
        let (situation, alarms) = (self.situation(), self.alarms());
        let title = situation.title();
        let waiting = (!self.awaited().is_empty()).then(|| self.few_named(self.awaited()));
        let mut causes: Vec<_> = (alarms.iter().map(|alarm| alarm.brief.to_owned()))
            .chain(waiting.map(|members| format!("waiting for {members}")))
            .collect();
        if causes.is_empty() && self.member.condition == Condition::Stalled {
            causes.extend(self.member.obstacle.clone());
        }
        let headline = match self.member.condition {
            _ if causes.is_empty() => title.to_owned(),
            condition if situation == Situation::Saving || condition == Condition::Closing => {
                format!("{title}, but {}", listed(&causes))
            }
            _ => format!("{title}: {}", causes.join("; ")),
        };
        let sentences = (self.who_closed().into_iter().chain([self.meaning()]))
            .chain(self.stay_in_words())
            .chain(alarms.iter().map(|alarm| alarm.advice.clone()))
            .chain(self.debts())
            .chain(self.asides())
            .collect();
        let tone = alarms.iter().map(|alarm| alarm.tone).fold(situation.tone(), Tone::min);
        let (countdown, awaited) = (self.countdown(), self.awaited().to_vec());
        let (wait_ms, spells) = (self.wait_ms(), self.spells.iter().map(Spell::in_words).collect());
        Summary { situation, tone, headline, sentences, countdown, awaited, wait_ms, spells }
    }

    pub fn situation(&self) -> Situation {
        self.member.situation_with(self.is_leaderless)
    }

    /// Under load some member is always a moment behind, which is not worth showing.
    pub fn awaited(&self) -> &[usize] {
        match &self.member.slowness {
            Some(slowness) if self.situation().is_slow() => &slowness.members,
            _ if self.is_moving() => &[],
            _ => &self.member.waiting_for,
        }
    }

    /// If so, what members owe just now is not shown. In a slow head it would come and go.
    pub fn is_moving(&self) -> bool {
        self.member.condition == Condition::Saving || self.situation().is_slow()
    }

    /// The member that a stall will make close first, and in how many blocks, if that is to be shown.
    pub fn soonest_close(&self) -> Option<(usize, u64)> {
        self.member.soonest_close().filter(|_| !self.situation().is_slow())
    }

    /// What is left of a contest window that concerns this firm.
    pub fn window_blocks_left(&self) -> Option<u64> {
        self.member
            .ledger
            .as_ref()?
            .window_blocks_left
            .filter(|_| self.situation() != Situation::Left)
    }

    /// The ledger has paid the members, though a rollback may still repeat that.
    pub fn has_paid(&self) -> bool {
        self.member.has_paid()
    }

    /// A group's node that has no leader to speak for. Another node may know better.
    pub fn is_out_of_touch(&self) -> bool {
        let takes_part = |role| matches!(role, NodeRole::Leader | NodeRole::Follower);
        let group = self.member.group.as_ref().filter(|_| !self.member.condition.has_ended());
        group.is_some_and(|group| !takes_part(group.role)) || self.lacks_leader()
    }

    /// Unless an alarm says it.
    pub fn close_in_words(&self) -> Option<String> {
        let held = self.member.ledger.as_ref().filter(|it| !it.is_close_stale)?.closed_on?;
        if self.member.membership != Membership::Member && self.member.exit_snapshot != Some(held) {
            return None;
        }
        let verb = if self.has_paid() { "paid by" } else { "holds" };
        let later = match self.member.unheard {
            Some(_) => "this node cannot tell whether a later one was saved",
            None => "this member has no later one",
        };
        Some(format!("The main ledger {verb} snapshot {held}, and {later}."))
    }

    /// What its situation means for the operator.
    pub fn meaning(&self) -> String {
        let status = &self.member;
        let text = match self.situation() {
            Situation::Saving => "Every member is linked, and nothing is overdue.",
            Situation::Slow => return self.slowness_in_words(),
            Situation::Refusing => {
                "This member takes no transfers while its amendment is under way. Its clients must \
                 use another member."
            }
            Situation::HeldUp => "New transfers will wait.",
            Situation::OutOfReach => "Nothing new is saved without everyone.",
            Situation::Stalled => {
                return format!("Work has waited for {}.", duration(status.stall_ms));
            }
            Situation::Opening => "The head is not yet open on the main ledger.",
            Situation::Recovering => "This member must hear from every peer, and catch up.",
            Situation::Stopped => "Nothing is saved.",
            Situation::Halted => {
                let why = status.halted.as_deref().unwrap_or("see its log");
                return format!("This member has stopped signing: {why}.");
            }
            Situation::Closing => "The head takes no more transfers. The main ledger will pay out.",
            Situation::Staying => {
                "The head takes no transfers now. It goes on after the window, if every stayer has \
                 ordered the same by then."
            }
            Situation::LeftOut => {
                "The main ledger has paid this firm, and the head goes on without it. This node \
                 shows only what was saved before."
            }
            Situation::PaidOut if status.stay.is_some() => {
                "The main ledger has paid this firm in a stay. Keep this node running until it shows \
                 “Left out of a stay”: that block must be final, and this node must have the last \
                 snapshot."
            }
            Situation::PaidOut => {
                "The main ledger has paid the members. Keep this node running until it shows \
                 “Settled”: that block must be final, and this node must have the last snapshot."
            }
            Situation::Settled => "The head has ended, and the main ledger has paid.",
            Situation::Joining => {
                "This firm is a member once all have approved its manifest, and that is in force."
            }
            Situation::Leaving => {
                "Keep this node running until the amendment is final, as it may have to contest a \
                 close. Its clients must use another member."
            }
            Situation::Left => "This firm is no longer a member, and its node can be stopped.",
        };
        text.to_owned()
    }

    fn slowness_in_words(&self) -> String {
        let (status, members) = (&self.member, self.awaited());
        let (delay_us, calm_us) =
            status.slowness.as_ref().map_or((0, 0), |it| (it.delay_us, it.last_ago_us));
        let delay = wait(delay_us as f64 / 1000.0);
        let cause = match members {
            [] => "No one member stands out, so the head may be overloaded.".to_owned(),
            _ if members.contains(&status.member) && status.group.is_some() => {
                "This member is late itself: check the disks and processors of all three nodes, and \
                 the links between them."
                    .to_owned()
            }
            _ if members.contains(&status.member) => {
                "This member is late itself: check its disk and its processors.".to_owned()
            }
            [_] => format!("{} is late: call its operator.", self.subject(members)),
            _ if members.len() + 1 == status.members => {
                "Every peer is late, so check this node's own network first.".to_owned()
            }
            _ => format!("{} are late: call their operators.", self.subject(members)),
        };
        let calm = (calm_us >= CALM_US)
            .then(|| format!(" The last delay was {} ago.", duration(calm_us / 1000)));
        format!(
            "Payments are saved, but they keep meeting delays of about {delay}. {cause}{}",
            calm.unwrap_or_default()
        )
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
        let owed =
            if self.is_moving() || self.awaited().is_empty() { &[] } else { &status.owed[..] };
        let owing = |debts: &[Debt], subject: fn(&Self, &[usize]) -> String| {
            let by_kind = grouped(debts.iter().map(|debt| (debt.what, debt.member)));
            let clauses = by_kind.into_iter().map(|(what, members)| {
                let verb = if members.len() == 1 { "owes" } else { "owe" };
                format!("{} {verb} {}", subject(self, &members), what.in_words())
            });
            clauses.collect::<Vec<_>>()
        };
        // With the ledger down, every member says that all others owe a hold.
        let reports = status
            .peer_reports
            .iter()
            .filter(|_| !self.has_lost_ledger() && !self.situation().is_slow());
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
            self.who_is_last().filter(|_| is_slowed && self.situation() == Situation::Saving),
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
        let (tone, title, note) = match (self.window_blocks_left(), self.soonest_close()) {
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
                format!(
                    "{} Congested blocks do not count.{}",
                    self.who_must_guard(),
                    self.way_on()
                ),
            ),
            (None, Some(_)) if status.condition == Condition::Closing => return None,
            (None, Some((member, blocks))) if member == status.member => (
                Tone::Bad,
                format!("This member closes the head in {}", left(blocks)),
                "If the stall ends, the head stays open. `headwater close --postpone` puts off \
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

    fn way_on(&self) -> &'static str {
        match self.member.stay.is_none() && self.member.membership == Membership::Member {
            true => " The head goes on if over half of the members run `headwater stay` by then.",
            false => "",
        }
    }

    fn who_must_guard(&self) -> &'static str {
        match self.member.is_tower_out {
            true => "Keep this node running, and bring its watchtower back.",
            false => "Keep this node or its watchtower running.",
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
