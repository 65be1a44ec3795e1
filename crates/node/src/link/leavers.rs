//! Fetches from a firm that has left, in one call as its guest.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::select_ok;
use headwater_head::{CALL_US, Event, Fetch, Found, Incarnation, Leaver, Message};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;
use tracing::warn;

use super::frame::{frame, is_refusal, read_frame, read_message};
use super::peers::MAX_WELCOME_BYTES;
use super::{Identity, connect, in_time};

/// `addresses` are those of its nodes.
pub async fn ask(leaver: Leaver, addresses: Vec<String>, asked: Fetch) -> Event {
    let link = leaver.link();
    let reply = timeout(Duration::from_micros(CALL_US), call(leaver, &addresses, asked)).await;
    if let Ok(Err(error)) = &reply
        && is_refusal(error)
    {
        warn!(%error, "the reply of a firm that has left was refused");
    }
    Event::FromLeaver {
        link,
        asked,
        found: reply.ok().and_then(Result::ok).unwrap_or(Found::Nothing),
    }
}

async fn call(leaver: Leaver, addresses: &[String], asked: Fetch) -> Result<Found> {
    let Leaver { manifest, place, own_key } = leaver;
    let me = manifest.member_of(&own_key.public()).expect("the key is in that manifest");
    let guest = Incarnation::guest(manifest.head_id(), &own_key);
    let identity = &Identity::new(manifest, me, own_key, guest)?;
    ensure!(!addresses.is_empty(), "it has no address");
    let dials = addresses
        .iter()
        .map(|it| Box::pin(async move { identity.dial(connect(it).await?, place).await }));
    let mut stream = select_ok(Vec::from_iter(dials)).await?.0.stream;
    let _welcome: Message = in_time(read_frame(&mut stream, MAX_WELCOME_BYTES)).await?;
    stream.write_all(&frame(&Message::Fetch(asked))).await?;
    stream.flush().await?;
    match read_message(&mut stream).await? {
        Message::Served { found, .. } => Ok(found),
        _ => bail!("it sent something else"),
    }
}
