//! Amendments of the terms, among all of a world's faults and lies. Those that change the members
//! have a world of their own, in `members`.

use headwater_format::Manifest;
use headwater_head::{Approval, Request};

use crate::world::World;

impl World {
    /// Each operator tries now and then. Most tries are refused, as an amendment is under way.
    pub(crate) fn approve_new_terms(&mut self) {
        for node in 0..self.nodes.len() {
            if self.setup.amends && self.dice.percent(70) {
                let mut manifest = self.heads[self.nodes[node].head].cast.manifest.amended();
                manifest.terms.checkpoint_transfers += 20;
                let (most_owned, despite) = Default::default();
                let approval = Box::new(Approval { manifest, most_owned, despite });
                let stands = self.dice.percent(95);
                self.ask(node, Request::Approve(stands.then_some(approval)));
            }
        }
    }

    /// For the checks and the watchtowers. Nodes start with the first, and find the rest themselves.
    pub(crate) fn follow_manifests(&mut self) {
        for head in self.heads.iter_mut().filter(|_| self.setup.amends) {
            let Some(status) = self.ledger.head_status(head.id) else { continue };
            self.paths.reach_if(status.manifest.edition() > 0, "the ledger is under amended terms");
            let is_later = |it: &Manifest| it.edition() > head.cast.manifest.edition();
            if let Some(later) = Some(status.newest_manifest()).filter(is_later) {
                (head.cast.manifest, head.model.manifest) = (later.clone(), later);
            }
        }
    }
}
