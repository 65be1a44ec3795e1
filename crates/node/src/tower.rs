//! Keeps the member's watchtower supplied with certificates.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_format::Certificate;
use headwater_head::Event;
use headwater_http::Token;
use headwater_http::retry::Retry;
use headwater_tower::TowerClient;
use tokio::sync::watch;

use crate::TowerConfig;
use crate::driver::Inputs;

const LONGEST_RETRY: Duration = Duration::from_secs(1);

pub fn client(config: &TowerConfig) -> Result<TowerClient> {
    let token = Token::read(&config.token_file).context("`tower.token_file`")?;
    TowerClient::new(&config.url, token.secret(), config.ca_file.as_deref()).context("`tower`")
}

/// First learns what the watchtower has, which may be more than this member's disk does.
pub async fn supply(
    tower: TowerClient,
    mut newest: watch::Receiver<Option<Arc<Certificate>>>,
    inputs: Inputs,
) {
    let mut retry = Retry::new("the watchtower", LONGEST_RETRY);
    let mut event = loop {
        if let Some(best) = retry.check(tower.best().await).await {
            break best.map_or(Event::TowerEmpty, |best| Event::TowerHas(Arc::new(best)));
        }
    };
    while inputs.send(event.into()).await.is_ok() && newest.changed().await.is_ok() {
        event = loop {
            let Some(certificate) = newest.borrow_and_update().clone() else { return };
            if retry.check(tower.store(&certificate).await).await.is_some() {
                break Event::TowerHas(certificate);
            }
        };
    }
}
