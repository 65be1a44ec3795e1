//! What a bucket with versioning keeps of the objects that were deleted in it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use headwater_store::CHECKPOINTS_FOLDER;

use super::{Bucket, Kind, subfolder};
use crate::clock;
use crate::history::s3_calls::Version;

/// The places in which this node deletes.
#[derive(Clone, Copy)]
pub enum Place {
    /// By the number of their subfolder.
    Parts(u64),
    Index,
    Checkpoints,
}

/// An object whose latest version is a delete marker.
pub struct Hidden {
    pub name: String,
    key: String,
    /// The markers come last, so that the object never shows again.
    versions: Vec<Version>,
}

impl Hidden {
    pub fn bytes(&self) -> u64 {
        self.versions.iter().fold(0, |sum, it| sum.saturating_add(it.object.bytes))
    }

    /// While versioning is suspended, a new object takes over the id `null`. Erasing that would then
    /// hit one that was written since the listing.
    pub fn has_reusable_id(&self) -> bool {
        self.versions.iter().any(|it| it.id == "null")
    }

    /// When it was last deleted, by the store's clock.
    fn hidden_ms(&self) -> u64 {
        let markers = self.versions.iter().filter(|it| it.is_marker);
        markers.map(|it| it.object.written_ms).max().unwrap_or(0)
    }

    /// 0 if only markers are left.
    pub fn written_ms(&self) -> u64 {
        let written = self.versions.iter().filter(|it| !it.is_marker);
        written.map(|it| it.object.written_ms).max().unwrap_or(0)
    }
}

impl Bucket {
    /// Whether any reply has shown it. If so, a delete only hides an object.
    pub fn has_versions(&self) -> bool {
        self.has_versions.load(Relaxed)
    }

    /// By name. Also returns the names of the objects there that are not hidden.
    pub async fn hidden_in(&self, place: Place) -> Result<(Vec<Hidden>, Vec<String>)> {
        let Kind::S3(_, calls) = self.kind.borrow().clone() else { return Ok(Default::default()) };
        let own = &self.folders[0];
        let folder = match place {
            Place::Parts(number) => subfolder(own, number).unwrap_or(own.clone()),
            Place::Index => self.index.clone(),
            Place::Checkpoints => self.own_path(CHECKPOINTS_FOLDER),
        };
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for mut it in calls.versions(&format!("{folder}/"), matches!(place, Place::Index)).await? {
            by_name.entry(std::mem::take(&mut it.object.name)).or_default().push(it);
        }
        let (mut hidden, mut shown) = (Vec::new(), Vec::new());
        for (name, mut versions) in by_name {
            versions.sort_by_key(|it| (it.is_marker, it.is_latest));
            // One that is written again during the listing can have two latest versions.
            match versions.iter().find(|it| it.is_latest).is_some_and(|it| it.is_marker) {
                true => hidden.push(Hidden { key: format!("{folder}/{name}"), name, versions }),
                false => shown.push(name),
            }
        }
        Ok((hidden, shown))
    }

    /// Whether the firm has had its time to bring it back.
    pub fn is_past_grace(&self, hidden: &Hidden) -> bool {
        hidden.hidden_ms().saturating_add(self.config.grace_ms()) <= clock::now().wall_ms
    }

    /// The inner error is the store's reason for keeping it.
    pub async fn erase(&self, hidden: &Hidden) -> Result<Result<(), String>> {
        let Kind::S3(_, calls) = self.kind.borrow().clone() else { return Ok(Ok(())) };
        for version in &hidden.versions {
            if let Err(why) = calls.erase(&hidden.key, &version.id).await? {
                return Ok(Err(why));
            }
        }
        Ok(Ok(()))
    }
}
