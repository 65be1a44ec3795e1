//! Keeps the member and its watchtower in contact, over one connection.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use headwater_head::{Contact, Event};
use headwater_http::retry::Retry;
use headwater_http::{Endpoints, Token};
use headwater_threads::blocking;
use headwater_tower::TowerClient;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::TowerConfig;
use crate::driver::Inputs;

const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// An idle member must still find out that its watchtower is gone, or has stopped being ready.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// The head is stalled until the watchtower is ready again.
const UNREADY_INTERVAL: Duration = Duration::from_millis(100);
/// After this its name's other addresses are tried.
const UNREADY_PATIENCE: Duration = Duration::from_secs(5);

pub fn endpoints(config: &TowerConfig) -> Result<Endpoints> {
    let endpoints =
        Endpoints::new(&config.url, current(config).ca_file.as_deref()).context("`tower`")?;
    client(config, &endpoints)?;
    Ok(endpoints)
}

/// With the files that the last reload named.
pub fn current(config: &TowerConfig) -> TowerConfig {
    let reloaded = config.reloaded.lock().expect("a panic aborts the process").clone();
    reloaded.unwrap_or_else(|| config.clone())
}

/// They serve from the next connection on.
pub fn take_files(running: &TowerConfig, named: TowerConfig) -> Result<()> {
    // Its token must not go to the old one.
    ensure!(named.url == running.url, "another `tower.url` needs a restart");
    endpoints(&named)?;
    *running.reloaded.lock().expect("a panic aborts the process") = Some(named);
    Ok(())
}

/// For a single question.
pub async fn client_for(config: &TowerConfig) -> Result<TowerClient> {
    let config = config.clone();
    blocking(move || client(&config, &endpoints(&config)?)).await
}

/// Made for each connection, so that a new token or CA file needs no restart.
fn client(config: &TowerConfig, endpoints: &Endpoints) -> Result<TowerClient> {
    let config = current(config);
    let token = Token::read(&config.token_file).context("`tower.token_file`")?;
    endpoints.read_authorities_again(&config.url, config.ca_file.as_deref()).context("`tower`")?;
    TowerClient::at(endpoints.clone(), token.secret()).context("`tower`")
}

/// Returns once the driver has stopped.
pub async fn keep_contact(
    (config, endpoints): (TowerConfig, Endpoints),
    mut newest: watch::Receiver<Arc<Contact>>,
    inputs: Inputs,
) {
    let mut retry = Retry::new("the watchtower", LONGEST_RETRY);
    while let Err(error) = converse(&config, &endpoints, &mut newest, &inputs, &mut retry).await {
        if inputs.send(Event::TowerLost.into()).await.is_err() {
            return;
        }
        // A gateway may take connections, and pass nothing on.
        endpoints.move_on();
        retry.check::<()>(Err(error)).await;
    }
}

async fn converse(
    config: &TowerConfig,
    endpoints: &Endpoints,
    newest: &mut watch::Receiver<Arc<Contact>>,
    inputs: &Inputs,
    retry: &mut Retry,
) -> Result<()> {
    let (config, shared) = (config.clone(), endpoints.clone());
    let tower = blocking(move || client(&config, &shared)).await?;
    let (mut connection, mut obstacle) = (tower.connect().await?, None);
    let (at, mut ready) = (endpoints.first().await, Instant::now());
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
            if std::mem::replace(&mut obstacle, reply.obstacle.clone()) != obstacle {
                match &obstacle {
                    Some(why) => warn!(why, "the watchtower is not ready"),
                    None => info!("the watchtower is ready"),
                }
            }
            if obstacle.is_none() {
                ready = Instant::now();
            } else if ready.elapsed() >= UNREADY_PATIENCE {
                // The name may have moved to another machine.
                endpoints.first().await;
                ensure!(endpoints.all().iter().all(|it| *it == at), "it has long been unready");
            }
            if inputs.send(Event::Tower(Box::new(reply)).into()).await.is_err() {
                return Ok(());
            }
        }
    }
}
