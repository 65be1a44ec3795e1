//! Each node's URL for the ledger, which may be stuck, behind or another ledger's.

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{BlockRef, HeadView, LedgerId, ViewQuery};
use headwater_head::Event;
use headwater_lookout::Sighting;

use crate::node::Task;
use crate::world::World;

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

impl World {
    pub(crate) fn spoil_endpoint(&mut self, node: usize, is: BadEndpoint) {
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
        self.paths.reach("a ledger URL was stuck, behind or foreign");
        self.nodes[node].false_view = Some(view);
    }

    /// Answers the node's long poll, if the ledger's tip is not the one of its last answer.
    pub(crate) fn serve_follower(&mut self, node: usize) {
        let (tip, age_us) = (self.ledger.tip(), self.agenda.now_us() - self.tip_made_us);
        let this = &mut self.nodes[node];
        let Some(process) = this.process.as_mut().filter(|_| !this.ledger_cut) else { return };
        if process.last_tip == Some(tip) {
            return;
        }
        let Some((query, sent)) = process.poll.take() else { return };
        let mut view = self.ledger.view(&query);
        let is_whole = view.events_through >= view.last_final.height || this.false_view.is_some();
        process.last_tip = Some(tip).filter(|_| is_whole);
        if let Some(shown) = &this.false_view {
            view = as_answer_to(&query, shown);
        }
        let tip_age_ms = this.false_view.is_none().then_some(age_us / 1000);
        if this.lies {
            self.heads[this.head].plot.blinker(&mut view);
        }
        let delay_us = self.dice.up_to(self.setup.block_us() / 5);
        let sighting = Sighting {
            endpoint: 0,
            sent,
            tip_age_ms,
            known_final: query.known_final,
            view,
            inherited: None,
            offer_answered: Some(sent),
        };
        self.schedule(node, delay_us, Task::Event(Event::Ledger(Box::new(sighting))));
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
