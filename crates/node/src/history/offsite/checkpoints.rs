//! Gives the store a checkpoint before any part expires there, and if early rounds are lost. So the
//! store alone can rebuild the state that the head settles on, and pay its outside owners.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use headwater_store::{
    CheckpointObject, MAX_PIECE_BYTES, decode_piece_list, encode_piece_list, piece_hash,
};
use tokio::time::Instant;

use super::{BETWEEN_SCRUBS, Offsite};

/// With their sizes.
type Listing = BTreeMap<CheckpointObject, u64>;

/// Spares reading a whole checkpoint at each audit.
pub struct Checked {
    number: u64,
    listing: Listing,
    at: Instant,
}

impl Offsite {
    /// Returns the first round whose part the store must keep.
    pub(super) async fn store_checkpoint(&self) -> Result<u64> {
        let (wanted, loss_end) = (self.db.deletable_before(), self.db.replaceable_loss_end());
        self.findings.borrow_mut().loss_end = loss_end;
        let needed = wanted.max(loss_end.unwrap_or(0));
        if needed <= 1 {
            return Ok(wanted);
        }
        let listing = self.list_checkpoints().await?;
        let mut number = self.newest_whole_checkpoint(&listing).await?;
        if number + 1 < needed {
            number = self.db.hold_base();
            let uploaded = self.upload_checkpoint(number).await;
            self.db.release_base();
            uploaded?;
        }
        self.findings.borrow_mut().needless.checkpoints_before = number;
        for outdated in listing.keys().filter(|object| object.number < number) {
            self.bucket.delete_checkpoint_object(&outdated.to_string()).await?;
        }
        Ok(wanted.min(number + 1))
    }

    async fn list_checkpoints(&self) -> Result<Listing> {
        let objects = self.bucket.list_checkpoint_objects().await?.into_iter();
        Ok(objects.filter_map(|it| Some((CheckpointObject::parse(&it.name)?, it.bytes))).collect())
    }

    /// 0 is the empty head, which needs no object.
    async fn newest_whole_checkpoint(&self, listing: &Listing) -> Result<u64> {
        if let Some(checked) = &self.findings.borrow().checkpoint
            && checked.listing == *listing
            && checked.at.elapsed() < BETWEEN_SCRUBS
        {
            return Ok(checked.number);
        }
        for &CheckpointObject { number, .. } in listing.keys().rev().filter(|it| it.piece.is_none())
        {
            if self.is_checkpoint_whole(number, listing).await? {
                let checked = Checked { number, listing: listing.clone(), at: Instant::now() };
                self.findings.borrow_mut().checkpoint = Some(checked);
                return Ok(number);
            }
        }
        Ok(0)
    }

    async fn is_checkpoint_whole(&self, number: u64, listing: &Listing) -> Result<bool> {
        let get = async |piece| {
            let object = CheckpointObject { number, piece };
            match listing.get(&object).filter(|bytes| **bytes <= MAX_PIECE_BYTES as u64) {
                Some(bytes) => self.bucket.get_checkpoint_object(&object.to_string(), *bytes).await,
                None => Ok(None),
            }
        };
        let Some(hashes) = get(None).await?.and_then(|list| decode_piece_list(&list)) else {
            return Ok(false);
        };
        for (index, hash) in hashes.into_iter().enumerate() {
            if get(Some(index)).await?.is_none_or(|piece| piece_hash(&piece) != hash) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn upload_checkpoint(&self, number: u64) -> Result<()> {
        let gone = || format!("checkpoint {number} is not on the disk");
        let name = |piece| CheckpointObject { number, piece }.to_string();
        let hashes = self.db.checkpoint_index(number)?.with_context(gone)?;
        for index in 0..hashes.len() {
            let piece =
                self.on_disk(move |db| db.piece(number, index)).await?.with_context(gone)?;
            self.bucket.put_checkpoint_object(&name(Some(index)), piece).await?;
        }
        self.bucket.put_checkpoint_object(&name(None), encode_piece_list(&hashes)).await?;
        // The store may have been unmounted meanwhile.
        self.require_own_store().await
    }
}
