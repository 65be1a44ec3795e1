//! Each node's URL for the ledger, whose gateways may be down, stuck, behind or another ledger's.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{BlockRef, HeadView, LedgerId, ViewQuery};
use headwater_head::Event;
use headwater_lookout::Sighting;

use crate::node::{EPOCH_MS, Node, Task};
use crate::world::World;

/// A process that waits this long for its first view has started in an outage of unknown length.
const LATE_FIRST_ANSWER_US: u64 = 1_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BadEndpoint {
    /// Shows the same tip for ever.
    Stuck,
    /// Stuck at a block from before the last final one.
    Behind,
    /// Serves a longer chain of another ledger.
    Foreign,
}

impl BadEndpoint {
    pub const ALL: [Self; 3] = [Self::Stuck, Self::Behind, Self::Foreign];
}

/// What the name server says while the usual gateway, at address 0, is of no use.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Listing {
    /// Only a standby.
    Moved,
    /// Both, in an order that turns round.
    Rotating,
    /// More useless ones than a node follows, and then the standby.
    Crowded,
}

const STANDBY: u8 = 9;

/// All gateways but the standby give errors, or show `shown`.
#[derive(Clone)]
pub(crate) struct Outage {
    listing: Listing,
    shown: Option<HeadView>,
}

impl Node {
    fn listed_gateways(&self, block: u64) -> Vec<u8> {
        match self.outage.as_ref().map(|it| it.listing) {
            None => vec![0],
            Some(Listing::Moved) => vec![STANDBY],
            Some(Listing::Rotating) if block.is_multiple_of(2) => vec![0, STANDBY],
            Some(Listing::Rotating) => vec![STANDBY, 0],
            Some(Listing::Crowded) => (0..=STANDBY).collect(),
        }
    }

    /// None if it gives an error, and Some(None) if it tells the truth.
    fn shown_at(&self, gateway: u8) -> Option<Option<&HeadView>> {
        match self.outage.as_ref().filter(|_| gateway != STANDBY) {
            _ if self.ledger_cut => None,
            _ if self.false_view.is_some() => Some(self.false_view.as_ref()),
            Some(outage) => outage.shown.as_ref().map(Some),
            None => Some(None),
        }
    }

    pub(crate) fn is_cut_from_ledger(&self) -> bool {
        let mut known = self.process.iter().flat_map(|it| it.gateways.known());
        !known.any(|gateway| self.shown_at(gateway) == Some(None))
    }
}

impl World {
    pub(crate) fn spoil_endpoint(&mut self, node: usize, is: BadEndpoint) {
        self.paths.reach("a ledger URL was stuck, behind or foreign");
        self.nodes[node].false_view = Some(self.false_view(node, is));
    }

    pub(crate) fn spoil_gateway(&mut self, node: usize, listing: Listing, is: Option<BadEndpoint>) {
        self.paths.reach("one of a name's gateways was of no use");
        let shown = is.map(|is| self.false_view(node, is));
        self.nodes[node].outage = Some(Outage { listing, shown });
    }

    fn false_view(&self, node: usize, is: BadEndpoint) -> HeadView {
        let head = &self.heads[self.nodes[node].head];
        let fuel = head.cast.firms[self.nodes[node].member].fuel.public();
        let query = ViewQuery { head: head.id, fuel, events_after: u64::MAX, known_final: None };
        let mut view = self.ledger.view(&query);
        let earlier = |block: BlockRef| {
            let height = block.height.saturating_sub(FINALITY_BLOCKS + 5);
            BlockRef { height, hash: self.ledger.block(height).expect("it is below the tip").hash }
        };
        match is {
            BadEndpoint::Stuck => {}
            BadEndpoint::Behind => {
                (view.tip, view.last_final) = (earlier(view.tip), earlier(view.last_final));
                (view.head, view.final_number) = (None, 0);
                view.deposits.clear();
            }
            BadEndpoint::Foreign => {
                (view.ledger, view.head) = (LedgerId([9; 32]), None);
                view.tip.height += 500;
                view.last_final.height += 500;
            }
        }
        view
    }

    /// Answers the node's long polls, if the ledger's tip is not the one of their last answers.
    pub(crate) fn serve_follower(&mut self, node: usize) {
        let (tip, now_us) = (self.ledger.tip(), self.agenda.now_us());
        let (this, now_ms) = (&mut self.nodes[node], now_us / 1000);
        let listed = this.listed_gateways(tip.height);
        let Some(process) = this.process.as_mut() else { return };
        process.gateways.on_look_up(&listed, now_ms, self.setup.ledger.block_ms);
        let (followed, last_tip) = (Vec::from_iter(process.gateways.followed()), process.last_tip);
        let Some((query, sent)) = process.poll.clone().filter(|_| last_tip != Some(tip)) else {
            return;
        };
        for gateway in followed {
            let this = &mut self.nodes[node];
            let Some(shown) = this.shown_at(gateway) else { continue };
            let mut view =
                shown.map_or_else(|| self.ledger.view(&query), |it| as_answer_to(&query, it));
            let tip_age_ms = shown.is_none().then_some((now_us - self.tip_made_us) / 1000);
            let is_cut_short = shown.is_none() && view.events_through < view.last_final.height;
            if this.lies {
                self.heads[this.head].plot.blinker(&mut view);
            }
            let sighting = Sighting {
                endpoint: gateway.into(),
                sent,
                tip_age_ms,
                time_ms: Some(EPOCH_MS as u64 + now_ms + self.ledger_leap_ms),
                known_final: query.known_final,
                view,
                inherited: None,
                has_old_rules: false,
                offer_answered: Some(sent).filter(|_| !self.takes_no_offers),
            };
            let process = this.process.as_mut().expect("it has just polled");
            let is_first = process.shown_height.is_none();
            if tip_age_ms.is_some() {
                let has_jumped = |from: u64| from + headwater_lookout::LEASE_BLOCKS < tip.height;
                let was_out = match process.shown_height.replace(tip.height) {
                    Some(shown) => has_jumped(shown),
                    None => {
                        process.started_us + LATE_FIRST_ANSWER_US < now_us
                            || process.stale_height.is_some_and(has_jumped)
                    }
                };
                process.outage_ended_us = was_out.then_some(now_us).or(process.outage_ended_us);
            } else {
                process.stale_height = Some(sighting.view.tip.height);
            }
            let was_cut_short = process.poll.take().is_none() && process.last_tip.is_none();
            process.last_tip = Some(tip).filter(|_| !is_cut_short && !was_cut_short);
            if sighting.has_young_tip() {
                process.gateways.on_working(gateway, now_ms);
            }
            let delay_us = self.dice.up_to(self.setup.block_us() / 5);
            // A restart seals nothing until then, so a ledger that is always slow would hide its races.
            let signed = &self.heads[self.nodes[node].head].highest_signed;
            let is_restart = is_first && signed.iter().any(|&round| round > 0);
            let delay_us = if is_restart && delay_us.is_multiple_of(2) { 0 } else { delay_us };
            self.schedule(node, delay_us, Task::Event(Event::Ledger(Box::new(sighting))));
        }
    }
}

/// It lists no events, and calls a final block erased if it does not have it.
fn as_answer_to(query: &ViewQuery, shown: &HeadView) -> HeadView {
    let is_missing =
        |known: BlockRef| known.height > shown.tip.height || shown.ledger != crate::cast::LEDGER;
    HeadView {
        final_erased: query.known_final.is_some_and(is_missing),
        events_after: query.events_after,
        events_through: query.events_after,
        ..shown.clone()
    }
}
