//! Which servers may hold a batch, or an operator's order. A refusal speaks only for the try that gets it.

use std::sync::{Mutex, MutexGuard};

use headwater_api::ErrorCode;
use tokio::time::Instant;

use crate::Error;

/// Of the tries of one call.
#[derive(Default)]
pub struct Holders {
    /// The server of each try that is not known to be over.
    servers: Mutex<Vec<String>>,
    /// When an operator gave the order. None for a batch.
    given: Option<Instant>,
}

impl Holders {
    pub fn of_an_order(given: Instant) -> Self {
        Self { given: Some(given), ..Self::default() }
    }

    pub fn given(&self) -> Option<Instant> {
        self.given
    }

    pub fn note_try(&self, server: String) {
        self.servers().push(server);
    }

    /// One try has had no effect.
    pub fn note_over(&self, server: &str) {
        let mut servers = self.servers();
        if let Some(index) = servers.iter().position(|it| it == server) {
            servers.swap_remove(index);
        }
    }

    /// It ends no earlier try, as one with no reply may still be on its way to the same wallet.
    pub fn note_refusal(&self, server: &str, code: ErrorCode) {
        // A group's node also says that of an order which its leader has not answered.
        let is_unready = code == ErrorCode::NotReady && self.given.is_none();
        if code.http_status() < 500 || code == ErrorCode::Busy || is_unready {
            self.note_over(server);
        }
    }

    pub fn has_any(&self) -> bool {
        !self.servers().is_empty()
    }

    /// A refusal stands only if no holder is left.
    pub fn for_all_tries(&self, error: Error) -> Error {
        match self.servers().first() {
            Some(url) if error.code() == Some(ErrorCode::InsufficientFunds) => {
                Error::MayBeTaken { url: url.clone() }
            }
            Some(url)
                if self.given.is_some()
                    && let Error::Api(refusal) = &error =>
            {
                let mut refusal = refusal.clone();
                refusal.message = format!(
                    "{url} has had the order, and may still carry it out. One answer was: {}",
                    refusal.message
                );
                refusal.into()
            }
            _ => error,
        }
    }

    fn servers(&self) -> MutexGuard<'_, Vec<String>> {
        self.servers.lock().expect("nothing panics under the lock")
    }
}
