//! A TCP balancer whose open connections can be left at a gateway that has failed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

#[derive(Debug, Clone, Copy)]
pub enum Failure {
    Hangs,
    Trickles,
    Errs,
    /// It repeats its last answer.
    Sticks,
}

pub struct Balancer {
    pub url: String,
    failure: watch::Sender<Option<Failure>>,
    /// So many of the next connections go to failed gateways too.
    doomed: Arc<AtomicUsize>,
}

impl Balancer {
    pub async fn before(url: &str) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (to, failure) = (url.replace("http://", ""), watch::Sender::new(None));
        let url = format!("http://{}", listener.local_addr()?);
        let this = Self { url, failure, doomed: Arc::default() };
        let (failure, doomed) = (this.failure.clone(), this.doomed.clone());
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let mut fate = failure.subscribe();
                if doomed.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok() {
                    fate.mark_changed();
                }
                tokio::spawn(pass_on(near, to.clone(), fate));
            }
        });
        Ok(this)
    }

    pub fn fail_next_connections(&self, count: usize) {
        self.doomed.store(count, Relaxed);
    }

    /// Later connections work.
    pub fn fail_open_connections(&self, failure: Failure) {
        self.failure.send_replace(Some(failure));
    }
}

async fn pass_on(
    near: TcpStream,
    to: String,
    fate: watch::Receiver<Option<Failure>>,
) -> Result<()> {
    let (mut near, mut far) = (BufReader::new(near), BufReader::new(TcpStream::connect(to).await?));
    let mut last = Vec::new();
    loop {
        let request = read_message(&mut near).await?;
        let failure = fate.has_changed()?.then(|| *fate.borrow()).flatten();
        if matches!(failure, None | Some(Failure::Trickles)) {
            far.write_all(&request).await?;
            last = read_message(&mut far).await?;
        }
        match failure {
            None | Some(Failure::Sticks) => near.write_all(&last).await?,
            Some(Failure::Hangs) => {}
            Some(Failure::Errs) => {
                near.write_all(b"HTTP/1.1 503 Unavailable\r\ncontent-length: 0\r\n\r\n").await?;
            }
            Some(Failure::Trickles) => {
                // Each answer ends before any time-out would.
                for piece in last.chunks(last.len().div_ceil(20)) {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                    near.write_all(piece).await?;
                }
            }
        }
    }
}

async fn read_message(from: &mut BufReader<TcpStream>) -> Result<Vec<u8>> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        ensure!(from.read_line(&mut head).await? > 0);
    }
    let lower = head.to_lowercase();
    let length = lower.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(Ok(0), str::parse)?];
    from.read_exact(&mut body).await?;
    Ok([head.into_bytes(), body].concat())
}
