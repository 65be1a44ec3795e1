//! What a poll needs of its connections. Tests give it scripted ones, in virtual time.

use std::time::Duration;

use crate::LedgerError;
use crate::call::{Call, Dated};
use crate::wire::ViewRequest;

/// The kept connection to one endpoint, or a new one beside it.
pub(crate) trait Line: Clone + Send + Sync + 'static {
    fn view(
        &self,
        request: &ViewRequest,
        timeout: Duration,
    ) -> impl Future<Output = Result<Dated, LedgerError>> + Send;

    fn on_new_connection(&self) -> Self;

    /// This new connection takes the place of the kept one.
    fn keep(&self);

    /// False once its reply has turned out to be long.
    fn is_light(&self) -> bool;
}

impl Line for Call {
    async fn view(&self, request: &ViewRequest, timeout: Duration) -> Result<Dated, LedgerError> {
        Call::view(self, request, timeout).await
    }

    fn on_new_connection(&self) -> Self {
        Call::on_new_connection(self)
    }

    fn keep(&self) {
        self.endpoint.keep();
    }

    fn is_light(&self) -> bool {
        self.endpoint.is_light()
    }
}
