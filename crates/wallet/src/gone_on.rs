//! What a reader says of a stay that it does not pass.

use std::sync::Arc;

use headwater_format::{Manifest, Stop};

/// The head has gone on in a life that the reader does not enter.
#[derive(Debug, thiserror::Error)]
#[error("{}", if stop.is_for_good { PAID_OUT } else { NOT_GIVEN })]
pub struct GoneOn {
    pub stop: Stop,
    /// The last that the reader goes by.
    pub manifest: Arc<Manifest>,
}

const PAID_OUT: &str = "a stay has paid this owner out, and the head goes on without it";
pub(crate) const NOT_GIVEN: &str = "a stay has paid out all owners but the members who stayed, and the head \
    goes on with those: if you trust one of them, give the manifest that `headwater amend fetch` writes";
