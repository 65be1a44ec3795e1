//! The restart by which a node enters a stay's new life. No operator has asked for it, so it goes on
//! with the settings that the node runs with, whatever has become of their files.

use std::path::Path;

use anyhow::Result;
use headwater_files::in_force::{self, Reading};
use headwater_format::{Manifest, SecretKey};
use headwater_release::Image;

use crate::Setup;
use crate::amending::Membership;

/// The part that has all that the start has read.
pub const START: &str = "the start";
/// The reload that takes the keys and the manifest too.
pub const LISTING: &str = "[peers] and [group.nodes]";

/// What a node starts with. The start's other files are to be read before that reading ends.
pub fn starting_setup(path: &Path) -> Result<(Setup, Reading)> {
    Image::inherit_settings();
    let start = Reading::begin(in_force::kept(START).unwrap_or_default());
    let Some(listing) = in_force::kept(LISTING) else { return Ok((take_up(path)?, start)) };
    let Setup { mut config, settings, .. } = Setup::load(path)?;
    let reading = Reading::begin(listing);
    let later = take_up(path)?;
    drop(reading);
    if let Some((group, later)) = config.group.as_mut().zip(later.config.group.as_ref())
        && group.name == later.name
    {
        group.nodes.clone_from(&later.nodes);
    }
    Ok((Setup { config, settings, ..later }, start))
}

/// Loads settings whose keys and addresses the node is to use. Call it during a [`Reading`].
pub(crate) fn take_up(path: &Path) -> Result<Setup> {
    let setup = Setup::load(path)?;
    for key in setup.next_keys.iter().map(|it| &it.head).chain([&setup.head_key]) {
        in_force::keep(&part_naming(key, &setup.manifest), in_force::read_so_far());
    }
    Ok(setup)
}

/// A node holds on to its head key even if later settings do not name it.
pub(crate) fn successor(membership: &Membership) -> Image {
    let manifest = membership.manifest.borrow().clone();
    let present = membership.head_keys.borrow().first().map(|key| part_naming(key, &manifest));
    if let Some(files) = present.and_then(|part| in_force::kept(&part)) {
        in_force::keep(LISTING, files);
    }
    Image::own()
}

fn part_naming(head_key: &SecretKey, manifest: &Manifest) -> String {
    format!("key {} of head {}", head_key.public(), manifest.head_id())
}
