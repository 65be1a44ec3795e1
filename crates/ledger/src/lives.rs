//! A head's lives. Each has a record of its own, with its own balance, deposits and events, so
//! whoever knows nothing of a stay sees its life closed for ever.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    BadStay, Certificate, Closed, EndedLife, HeadId, LifeId, ListRef, Lives, Manifest, Operation,
    PagesPaid, Stayers,
};
use headwater_mutants::mutant;

use crate::state::{HeadRecord, Raised, Stage, State};
use crate::{Candidate, Ledger};

/// How a stay has ended a life. That life's balance is then what its pages have yet to pay.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ending {
    pub closed_height: u64,
    pub height: u64,
    pub time_ms: u64,
    /// That of the last `Fanout`, or else `height`.
    pub paid_height: u64,
    /// The first of the next life.
    pub certificate: Arc<Certificate>,
}

impl Ending {
    pub fn next(&self) -> LifeId {
        HeadId(self.certificate.header.manifest_hash().0)
    }
}

impl HeadRecord {
    pub fn head_id(&self) -> HeadId {
        self.certificate.header.head
    }

    pub fn ending(&self) -> Option<&Ending> {
        match &self.stage {
            Stage::Stayed(ending) => Some(ending),
            _ => None,
        }
    }

    pub fn next_manifest(&self, stayers: &Stayers) -> Result<Manifest, BadStay> {
        let Self { manifest, certificate, announced, absorbed, balance, .. } = self;
        let (header, has_announced) = (&certificate.header, announced.is_some());
        Closed { manifest, header, has_announced, absorbed: *absorbed, balance }
            .next_manifest(stayers)
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.stage, Stage::Settled { .. } | Stage::Stayed(_))
    }
}

impl State {
    /// That life, and each one after it.
    pub fn lives_from(&self, life: LifeId) -> impl Iterator<Item = (LifeId, &HeadRecord)> {
        let with_record = |life| Some((life, self.heads.get(&life)?));
        std::iter::successors(with_record(life), move |(_, it)| with_record(it.ending()?.next()))
    }

    pub fn newest_life(&self, life: LifeId) -> Option<&HeadRecord> {
        self.lives_from(life).last().map(|(_, record)| record)
    }

    /// The life that the operation is for.
    pub fn life_of(&self, candidate: &Candidate) -> Option<LifeId> {
        let named = candidate.named()?;
        let edition = match candidate.operation()? {
            Operation::Sync { certificate, .. } | Operation::Contest { certificate } => {
                certificate.header.edition()
            }
            Operation::Amend { manifest } => manifest.edition(),
            // Lists move on with the head, whoever they are for.
            Operation::Payout { .. } => u32::MAX,
            Operation::Close { .. } if mutant("close-names-no-life") => u32::MAX,
            _ => return Some(named),
        };
        let is_its = |it: &HeadRecord| it.ending().is_none() || edition <= it.manifest.edition();
        Some(self.lives_from(named).find(|(_, it)| is_its(it)).map_or(named, |(life, _)| life))
    }

    /// The height of the stay that began this life. None for a first life.
    fn began_at(&self, life: LifeId, record: &HeadRecord) -> Option<u64> {
        let mut endings = self.lives_from(record.head_id()).filter_map(|(_, it)| it.ending());
        endings
            .find(|it| it.next() == life && !mutant("new-life-opens-at-once"))
            .map(|it| it.height)
    }

    /// Nodes and watchtowers never go back to an earlier life. So they go on only once the stay is
    /// final, and no window may run before that.
    pub fn takes_operations(&self, life: LifeId, record: &HeadRecord, height: u64) -> bool {
        self.began_at(life, record).is_none_or(|began| height > began + FINALITY_BLOCKS)
    }

    /// Those of the life's own withdrawals that wait for a `Payout`.
    pub fn lists_of<'a>(
        &'a self,
        life: LifeId,
        record: &'a HeadRecord,
    ) -> impl Iterator<Item = (u64, ListRef)> + 'a {
        let own = ..record.certificate.header.withdrawals.count;
        self.newest_life(life).unwrap_or(record).lists.range(own).map(|(at, list)| (*at, *list))
    }
}

impl Ledger {
    /// None for a life whose stay is not final.
    pub(crate) fn shown_life(&self, life: LifeId) -> Option<&HeadRecord> {
        let record = self.state.heads.get(&life)?;
        let began = self.state.began_at(life, record);
        began.is_none_or(|height| self.is_final(height)).then_some(record)
    }

    /// The life's header after the last final block.
    pub(crate) fn finally_raised(&self, life: LifeId) -> Raised {
        let has_gone_on = |it: &HeadRecord| it.ending().is_some_and(|it| self.is_final(it.height));
        let now = self.state.lives_from(life).find(|(_, record)| !has_gone_on(record));
        let now = now.map_or(life, |(life, _)| life);
        let mut raised = self.state.raised_at(now, self.last_final().height);
        if now != life {
            let header = &self.state.heads[&life].certificate.header;
            (raised.number, raised.withdrawals) = (header.number, header.withdrawals.count);
            raised.lists.retain(|number| *number < header.withdrawals.count);
        }
        raised
    }

    /// Those of the head that has this life. None until a stay.
    pub fn lives(&self, life: LifeId) -> Option<Lives> {
        let head = self.state.heads.get(&life)?.head_id();
        let ended = self.state.lives_from(head).filter_map(|(life, record)| {
            let &Ending { height, time_ms, paid_height, ref certificate, .. } = record.ending()?;
            let pages = match record.balance.is_empty() {
                true => PagesPaid::All { height: paid_height },
                false => PagesPaid::These(self.paid_pages(life).collect()),
            };
            let (last, next) = (record.certificate.header.clone(), Certificate::clone(certificate));
            Some(EndedLife { life, last, next, height, time_ms, pages })
        });
        let ended = Vec::from_iter(ended);
        let edition = ended.last()?.next.header.edition();
        let manifest: Manifest = self.state.newest_life(head)?.manifests(None).through(edition);
        Some(Lives { manifest, ended })
    }
}
