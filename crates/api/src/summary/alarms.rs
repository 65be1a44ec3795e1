//! What is wrong at the operator's own end, whatever the head's condition.

use super::{Situation, Tone, duration, listed};
use crate::{CloseHold, Condition, NodeStatus, Unheard};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Alarm {
    pub tone: Tone,
    /// For a headline, or the overview's row.
    pub brief: &'static str,
    pub advice: String,
}

impl NodeStatus {
    /// The worst first.
    pub fn alarms(&self) -> Vec<Alarm> {
        let (status, troubles) = (&self.member, &self.history.troubles);
        let group = status.group.as_ref().filter(|_| !status.condition.has_ended());
        let mut alarms = Vec::new();
        let mut add = |tone, brief, advice: &str| {
            alarms.push(Alarm { tone, brief, advice: advice.to_owned() });
        };
        if let Some((brief, advice)) = self.stale_close() {
            add(Tone::Bad, brief, &advice);
        }
        if status.is_released() {
            return alarms;
        }
        self.stay_alarm().into_iter().for_each(|it| add(it.tone, it.brief, &it.advice));
        let is_closing = status.condition == Condition::Closing && !self.has_paid();
        if let Some(advice) = self.doubt_in_words().filter(|_| is_closing) {
            add(Tone::Bad, "it may lack the newest snapshot", &advice);
        }
        if status.condition.has_ended() && status.obstacle.is_some() {
            let advice = "This node may be unable to show the final snapshot: ask another.";
            add(Tone::Bad, "this node is held up", advice);
        }
        if self.has_lost_ledger() {
            add(Tone::Bad, "the main ledger is lost", &self.ledger_advice());
        }
        if !self.has_paid() && status.ledger.as_ref().is_some_and(|ledger| ledger.offers_fail) {
            let advice = "This node reads the main ledger, but cannot send to it, so it could \
                          neither close nor contest. Its log says why.";
            add(Tone::Bad, "offers to the main ledger fail", advice);
        }
        if self.lacks_leader() {
            add(Tone::Bad, "the group has no leader", "Two of its nodes must reach each other.");
        }
        if let Some(ledger) = status.ledger.as_ref().filter(|ledger| ledger.needs_fuel) {
            let lack = match ledger.exit_fuel_lacking {
                0 => String::new(),
                lacking => format!(" It lacks {lacking} for closing and settling."),
            };
            let at = self.fuel_address.map(|it| format!(", at {it}")).unwrap_or_default();
            add(
                Tone::Bad,
                "fuel is low",
                &format!("Pay this member's fuel key on the main ledger{at}.{lack}"),
            );
        }
        if self.shares_fuel_key && !self.has_paid() {
            let advice = "The fuel key also serves another head, and both count the same reserve. \
                          Keep a reserve on it for each, and end one of them.";
            add(Tone::Bad, "the fuel key is shared", advice);
        }
        let (troubles, why_old) = match troubles.split_last() {
            Some((last, others)) if self.history.are_figures_old => (others, Some(last)),
            _ => (&troubles[..], None),
        };
        if !troubles.is_empty() {
            add(Tone::Bad, "history is failing", &format!("History: {}.", troubles.join("; ")));
        }
        if status.condition == Condition::Saving && self.soonest_close().is_some() {
            add(
                Tone::Bad,
                "a member counts down to a close",
                "That member sees a stall which this one does not.",
            );
        }
        if status.close_held_by == Some(CloseHold::Unvouched)
            && !self.is_moving()
            && !self.awaited().is_empty()
        {
            let advice = "If a peer does not come back, only your order closes the head: run \
                          `headwater close`.";
            add(Tone::Bad, "a close needs your order", advice);
        }
        if status.amendment.as_ref().is_some_and(|it| it.waiting_for.contains(&status.member)) {
            let advice =
                "This member's approval of an amendment is missing, or does not count yet.";
            add(Tone::Warn, "an amendment waits for this member", advice);
        }
        if let Some(advice) = self.upgrade_advice() {
            add(Tone::Warn, "an upgrade waits for this node", &advice);
        }
        if self.upgrade.as_ref().is_some_and(|it| it.waiting_for == [status.member]) {
            add(
                Tone::Warn,
                "an upgrade waits for this member",
                "Every other member is ready for it.",
            );
        }
        let is_refusing = status.amendment.as_ref().is_some_and(|it| it.refuses_transfers);
        if is_refusing
            && matches!(
                self.situation(),
                Situation::HeldUp | Situation::OutOfReach | Situation::Stalled
            )
        {
            add(
                Tone::Warn,
                "this member refuses transfers",
                "Its clients must use another member.",
            );
        }
        if let Some(advice) = self.history.possible_loss().filter(|_| !self.has_paid()) {
            add(Tone::Warn, "its last records may be lost", advice);
        }
        if let Some(why) = why_old {
            add(Tone::Warn, "its figures are old", &format!("History: {why}."));
        }
        // Until a close, that stalls a lone node, and is named as the cause.
        if group.map_or(status.is_tower_out && is_closing, |group| group.is_tower_out) {
            let advice = "The watchtower is not answering, or is not ready.";
            add(Tone::Warn, "the watchtower is out", advice);
        }
        if group.is_some_and(|group| !group.has_slack) && !self.lacks_leader() {
            let advice = "The group has no slack: losing another node can stop the head.";
            add(Tone::Warn, "the group has no slack", advice);
        }
        alarms
    }

    fn doubt_in_words(&self) -> Option<String> {
        let Unheard { peers, watchtower } = self.member.unheard.as_ref()?;
        let tower = watchtower.then(|| "its watchtower".to_owned());
        let names =
            Vec::from_iter(tower.into_iter().chain(peers.iter().map(|&it| self.name_of(it))));
        let names =
            if names.is_empty() { "its group's other nodes".into() } else { listed(&names) };
        Some(format!(
            "Since it started, this node has not heard from {names}. If it has lost data, a later \
             snapshot may be there, which counts only if it reaches the main ledger within the window."
        ))
    }

    fn stale_close(&self) -> Option<(&'static str, String)> {
        let ledger = self.member.ledger.as_ref().filter(|it| it.is_close_stale)?;
        let (held, own) = (ledger.closed_on?, self.member.certified?);
        let older = format!("snapshot {held}, which is older than this member's {own}");
        let (brief, advice) = match ledger.window_blocks_left {
            None => {
                ("an old snapshot has won", format!("paid by {older}. The later ones are undone"))
            }
            Some(0) => {
                ("an old snapshot is winning", format!("holds {older}, and the window has run out"))
            }
            Some(_) => (
                "the close is stale",
                format!("holds {older}. A contest must land within the window"),
            ),
        };
        Some((brief, format!("The main ledger {advice}.")))
    }

    pub(super) fn has_lost_ledger(&self) -> bool {
        let status = &self.member;
        !status.condition.has_ended() && status.ledger.as_ref().is_none_or(|ledger| ledger.is_lost)
    }

    fn ledger_advice(&self) -> String {
        let Some(ledger) = &self.member.ledger else {
            return "The main ledger has not answered yet: check the node's `ledger` setting."
                .to_owned();
        };
        let stakes = match self.member.condition {
            Condition::Closing => "It can neither contest nor settle, unless its watchtower does",
            _ => "It can neither confirm a snapshot nor see a close",
        };
        let lag = duration(ledger.lag_ms);
        format!(
            "This node has seen no new block for {lag}. {stakes}. Its log says which URL fails."
        )
    }

    pub(super) fn lacks_leader(&self) -> bool {
        self.is_leaderless && !self.member.is_retired() && !self.has_paid()
    }
}
