//! The status of a stay that is under way, and of the life that one has begun.

use headwater_api::{LifeStatus, StayList, StayStatus};
use headwater_format::{Manifest, Phase};

use super::Report;

impl Report<'_> {
    /// `manifest` numbers the members.
    pub(super) fn stay(&self, manifest: &Manifest) -> Option<StayStatus> {
        let Self { staying, identity, links, .. } = *self;
        let view = self.ledger.view();
        if let Some((ended, lives)) = view.and_then(|it| it.ending().zip(it.lives.as_ref())) {
            let next = lives.manifest_after(ended).funds_keys();
            let stayers =
                Vec::from_iter(next.iter().filter_map(|it| manifest.member_funded_by(it)));
            let lists = vec![StayList { stayers: stayers.clone(), ordered_by: stayers.clone() }];
            let height = Some(ended.height);
            return Some(StayStatus { lists, signed_by: stayers, obstacle: None, height });
        }
        let has_failed = matches!(view.and_then(|it| it.phase()), Some(Phase::Settled { .. }));
        let lists = staying.lists.all((staying.given_order(), identity.me), manifest, links);
        (!lists.is_empty() && !has_failed).then(|| StayStatus {
            lists,
            signed_by: staying.votes.signers(identity.me),
            obstacle: staying.obstacle.map(str::to_owned),
            height: None,
        })
    }

    /// The block that has paid this member, final or not.
    pub(super) fn paid_height(&self) -> Option<u64> {
        let view = self.ledger.view()?;
        if let Phase::Settled { height, .. } = view.phase()? {
            return Some(*height);
        }
        let (ended, lives) = view.ending().zip(view.lives.as_ref())?;
        let is_left_out = self.amending.is_member_under(&ended.last)
            && self.amending.place_under(&lives.manifest_after(ended)).is_none();
        is_left_out.then_some(ended.height)
    }
}

/// `known` has the editions before this one.
pub(super) fn life(known: &Manifest, edition: u32) -> Option<LifeStatus> {
    let stays = known.stays().filter(|(first, _)| first.edition() <= edition);
    let (count, (first, beginning)) = (1..).zip(stays).last()?;
    let before = known.at(first.edition() - 1).funds_keys().into_iter();
    Some(LifeStatus {
        stays: count,
        id: first.life(),
        first_snapshot: beginning.first_signed(),
        paid_out: before.filter(|it| first.member_funded_by(it).is_none()).collect(),
    })
}
