//! Gives the store a checkpoint before any part expires there, and if early rounds are lost. So the
//! store alone can rebuild the state that the head settles on, and pay its outside owners.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use headwater_format::CheckpointRef;
use headwater_store::{
    CheckpointObject, HistoryError, MAX_PIECE_BYTES, checkpoint_digest, decode_piece_list,
    encode_piece_list, piece_hash,
};
use tokio::time::{Instant, sleep};

use super::restore::{HEADER_TRIES, HEADER_WAIT};
use super::{BETWEEN_SCRUBS, Offsite};

/// With their sizes.
type Listing = BTreeMap<CheckpointObject, u64>;

/// Spares reading a whole checkpoint at each audit.
pub struct Checked {
    name: CheckpointRef,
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
        let number = match self.newest_true_checkpoint(&listing, needed - 1).await? {
            Some(number) => number,
            None => {
                let number = self.db.hold_base();
                let uploaded = self.upload_checkpoint(number).await;
                self.db.release_base();
                uploaded.map(|()| number)?
            }
        };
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

    /// The newest that is whole and of this member's chain, if that is checkpoint `least` or a later one.
    async fn newest_true_checkpoint(&self, listing: &Listing, least: u64) -> Result<Option<u64>> {
        if let Some(checked) = &self.findings.borrow().checkpoint
            && checked.listing == *listing
            && checked.at.elapsed() < BETWEEN_SCRUBS
        {
            return Ok(Some(checked.name.number).filter(|it| *it >= least));
        }
        let possible = least..=self.last_header();
        let lists = listing.keys().filter(|it| it.piece.is_none() && possible.contains(&it.number));
        for &CheckpointObject { number, .. } in lists.rev() {
            if let Some(name) = self.whole_checkpoint(number, listing).await?
                && self.is_of_own_chain(name).await?
            {
                let checked = Checked { name, listing: listing.clone(), at: Instant::now() };
                self.findings.borrow_mut().checkpoint = Some(checked);
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// Its digest is that of its own list, so this shows only that it is not damaged.
    async fn whole_checkpoint(
        &self,
        number: u64,
        listing: &Listing,
    ) -> Result<Option<CheckpointRef>> {
        let get = async |piece| {
            let object = CheckpointObject { number, piece };
            match listing.get(&object).filter(|bytes| **bytes <= MAX_PIECE_BYTES as u64) {
                Some(bytes) => self.bucket.get_checkpoint_object(&object.to_string(), *bytes).await,
                None => Ok(None),
            }
        };
        let Some(hashes) = get(None).await?.and_then(|list| decode_piece_list(&list)) else {
            return Ok(None);
        };
        for (index, hash) in hashes.iter().enumerate() {
            if get(Some(index)).await?.is_none_or(|piece| piece_hash(&piece) != *hash) {
                return Ok(None);
            }
        }
        Ok(Some(CheckpointRef { number, digest: checkpoint_digest(&hashes) }))
    }

    /// Whether this node has made it, or has a header that names it.
    async fn is_of_own_chain(&self, name: CheckpointRef) -> Result<bool> {
        let is_known = self.findings.borrow().checkpoint.as_ref().is_some_and(|it| it.name == name);
        if is_known || self.db.checkpoints().contains(&name) {
            return Ok(true);
        }
        let mut numbers = name.number + 1..self.last_header() + 1;
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            match self.checkpoint_named_by(middle).await? {
                Some(named) if named.number == name.number => return Ok(named == name),
                Some(named) if named.number > name.number => numbers.end = middle,
                _ => numbers.start = middle + 1,
            }
        }
        Ok(false)
    }

    fn last_header(&self) -> u64 {
        self.db.final_snapshot().or(self.db.certified()).unwrap_or(0)
    }

    /// None if that header is gone. One that is only away is an error, as it may name the store's.
    async fn checkpoint_named_by(&self, number: u64) -> Result<Option<CheckpointRef>> {
        for _ in 0..HEADER_TRIES {
            match self.on_disk(move |db| Ok(db.saved_header(number))).await? {
                Ok(header) => return Ok(Some(header.checkpoint)),
                Err(HistoryError::Gone { .. }) => return Ok(None),
                Err(HistoryError::NotHereYet) => sleep(HEADER_WAIT).await,
                Err(HistoryError::Io(error)) => return Err(error.into()),
            }
        }
        bail!("this member has no header to check its checkpoint against")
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
