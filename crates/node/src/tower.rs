//! Keeps the member and its watchtower in contact, over one connection.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use headwater_files::{Readers, remove, replace};
use headwater_format::limits::MAX_OPEN_ROUNDS;
use headwater_head::{Contact, Event};
use headwater_http::retry::Retry;
use headwater_http::{AddressOrder, Token};
use headwater_store::Summary;
use headwater_tower::TowerClient;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::driver::Inputs;
use crate::{Config, TowerConfig};

/// Has the URL of the watchtower that the last process listed.
const LISTED_FILE: &str = "watchtower";
/// Has the number of a header that outdates the watchtowers that were listed before.
const FORMER_FILE: &str = "watchtower-former";
const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// An idle member must still find out that its watchtower is gone, or has stopped being ready.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// The head is stalled until the watchtower is ready again.
const UNREADY_INTERVAL: Duration = Duration::from_millis(100);

pub fn client(config: &TowerConfig, addresses: AddressOrder) -> Result<TowerClient> {
    let token = Token::read(&config.token_file).context("`tower.token_file`")?;
    TowerClient::at(addresses, &config.url, token.secret(), config.ca_file.as_deref())
        .context("`tower`")
}

/// A watchtower that a lone node goes on without cannot tell. If it is listed again after a lost disk,
/// it would vouch for its old certificate. So the ledger must get a header above all that it has.
pub fn outdate_former(config: &Config, summary: &mut Summary) {
    if config.group.is_some() {
        return;
    }
    let former = config.data.join(FORMER_FILE);
    summary.above_former_tower =
        std::fs::read_to_string(&former).ok().and_then(|it| it.parse().ok());
    let path = config.data.join(LISTED_FILE);
    let (was, is) = (std::fs::read_to_string(&path).ok(), config.tower.as_ref().map(|it| &it.url));
    if was.as_ref() == is {
        return;
    }
    if let Some(best) = summary.best.as_ref().filter(|_| was.is_some()) {
        let owed = summary.above_former_tower.unwrap_or(0).max(best.number() + MAX_OPEN_ROUNDS + 1);
        summary.above_former_tower = Some(owed);
        if replace(&former, owed.to_string(), Readers::OwnerOnly).is_err() {
            return;
        }
    }
    // If this fails, the next start tries again.
    let _ = is.map_or_else(
        || remove(&path).is_ok(),
        |url| replace(&path, url, Readers::OwnerOnly).is_ok(),
    );
}

/// Returns once the driver has stopped.
pub async fn keep_contact(
    config: TowerConfig,
    mut newest: watch::Receiver<Arc<Contact>>,
    inputs: Inputs,
) {
    let mut retry = Retry::new("the watchtower", LONGEST_RETRY);
    let addresses = AddressOrder::default();
    while let Err(error) = converse(&config, &addresses, &mut newest, &inputs, &mut retry).await {
        if inputs.send(Event::TowerLost.into()).await.is_err() {
            return;
        }
        retry.check::<()>(Err(error)).await;
    }
}

async fn converse(
    config: &TowerConfig,
    addresses: &AddressOrder,
    newest: &mut watch::Receiver<Arc<Contact>>,
    inputs: &Inputs,
    retry: &mut Retry,
) -> Result<()> {
    // Read for each connection, so that a new token or CA file needs no restart.
    let (config, addresses) = (config.clone(), addresses.clone());
    let tower = tokio::task::spawn_blocking(move || client(&config, addresses)).await??;
    let (mut connection, mut obstacle) = (tower.connect().await?, None);
    loop {
        let contact = newest.borrow_and_update().clone();
        connection.send(&contact).await?;
        loop {
            let interval = if obstacle.is_some() { UNREADY_INTERVAL } else { IDLE_INTERVAL };
            let reply = tokio::select! {
                biased;
                changed = newest.changed() => match changed {
                    Ok(()) => break,
                    Err(_) => return Ok(()),
                },
                reply = connection.reply() => reply?,
                () = sleep(interval) => break,
            };
            retry.check(anyhow::Ok(())).await;
            if std::mem::replace(&mut obstacle, reply.fault().map(String::from)) != obstacle {
                match &obstacle {
                    Some(why) => warn!(why, "the watchtower is not ready"),
                    None => info!("the watchtower is ready"),
                }
            }
            if inputs.send(Event::Tower(Box::new(reply)).into()).await.is_err() {
                return Ok(());
            }
        }
    }
}
