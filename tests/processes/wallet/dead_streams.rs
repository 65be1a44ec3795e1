//! A wallet with one member connects again if its stream has died in silence.

use anyhow::Result;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::firm::{FUNDS, Firm};
use crate::support::*;

/// Once `fate` changes, a WebSocket's bytes go nowhere. Other requests still pass.
async fn pass_on(mut near: TcpStream, to: String, fate: watch::Receiver<()>) -> Result<()> {
    let mut far = TcpStream::connect(to).await?;
    let ((mut asked, mut answers), (mut answered, mut asks)) = (near.split(), far.split());
    let up = async {
        let (mut bytes, mut is_stream) = ([0; 4096], false);
        while let length @ 1.. = asked.read(&mut bytes).await? {
            if !(is_stream && fate.has_changed()?) {
                asks.write_all(&bytes[..length]).await?;
            }
            is_stream |= bytes.starts_with(b"GET /v1/stream");
        }
        Ok(())
    };
    tokio::select! { ended = up => ended, _ = tokio::io::copy(&mut answered, &mut answers) => Ok(()) }
}

#[tokio::test]
async fn a_payment_is_saved_although_the_only_members_stream_has_died() -> Result<()> {
    let (mut firm, listener) =
        (Firm::prepare(FUNDS).await, TcpListener::bind("127.0.0.1:0").await?);
    let to = firm.net.plan().member(member(0)).api_url().replace("http://", "");
    let mut only = firm.config["members"][0].clone();
    only["url"] = json!(format!("http://{}", listener.local_addr()?));
    firm.config["members"] = json!([only]);
    let death = watch::Sender::new(());
    let fates = death.clone();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(pass_on(near, to.clone(), fates.subscribe()));
        }
    });
    let firm = firm.started().await;
    assert_eq!(firm.pay("before", 1).await["status"], "saved");
    death.send_replace(());
    assert_eq!(firm.pay("after", 1).await["status"], "saved");
    Ok(())
}
