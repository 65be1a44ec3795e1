//! The file that tells readers of an archive, or of an object store's folder, where history ends.

use headwater_format::Certificate;
use serde::{Deserialize, Serialize};

pub const SETTLEMENT_FILE: &str = "settlement.json";
/// Beside it: the time of the block that settled the head.
pub const SETTLED_MS_FILE: &str = "settled-ms.json";
/// Beside it too, if a stay has ended that life: the funds keys of the members that have gone on.
pub const STAYERS_FILE: &str = "stayers.json";

/// What the head has finally settled on. Later snapshots were undone.
#[derive(Serialize, Deserialize)]
pub struct Settlement {
    pub certificate: Certificate,
}
