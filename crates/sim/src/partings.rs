//! In some worlds, each start is offered a state that an earlier run of that node has listed.
//!
//! A real one comes only from the program just before, which has stopped in order. These also meet
//! power cuts, lost disks and rounds that were replaced.

use headwater_head::Inherited;

use crate::world::World;

/// Of the rounds that a node runs, so that what it has listed is of any age.
const LISTED_ONE_IN: usize = 6;

pub(crate) type Listed = Vec<Vec<u8>>;

impl World {
    pub(crate) fn list_state_at_times(&mut self, node: usize) {
        if !self.has_partings || self.dice.index(LISTED_ONE_IN) != 0 {
            return;
        }
        let this = &mut self.nodes[node];
        let listed = (|| {
            let listing = this.process.as_mut()?.core.member().parting()?.list()?;
            listing.collect::<Result<_, _>>().ok()
        })();
        this.listed_state = listed.or(this.listed_state.take());
    }

    pub(crate) fn offer_listed_state(&mut self, node: usize) {
        let this = &mut self.nodes[node];
        if let (Some(process), Some(pieces)) = (&mut this.process, this.listed_state.clone()) {
            let manifest = self.heads[this.head].cast.manifest.clone();
            let state = Inherited::new(|| manifest, this.run, pieces.into_iter().map(Ok));
            process.core.member().inherit(state);
            self.paths.reach("a start was offered a parting state");
        }
    }
}
