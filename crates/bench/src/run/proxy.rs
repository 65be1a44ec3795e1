//! Site delays and partitions, made by passing TCP connections through the driver.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::clock::{Clock, PreciseTimer};
use crate::workload::Workload;

const READ_BYTES: usize = 64 * 1024;
/// Reads on their way, in each direction. Beyond this the sender is slowed, as by a TCP window.
const READS_IN_FLIGHT: usize = 1024;

/// Times in which nothing arrives. What was sent arrives afterwards, as TCP would have it.
#[derive(Clone)]
pub struct Cuts {
    /// In order of their starts. Clones share them.
    spans_us: Arc<RwLock<Vec<Range<u64>>>>,
    /// Set once the start of traffic is known.
    clock: Arc<OnceLock<Clock>>,
}

impl Cuts {
    pub fn new(
        clock: &Arc<OnceLock<Clock>>,
        spans_us: impl IntoIterator<Item = Range<u64>>,
    ) -> Self {
        let cuts = Self { spans_us: Arc::default(), clock: Arc::clone(clock) };
        spans_us.into_iter().for_each(|span_us| cuts.add(span_us));
        cuts
    }

    pub fn add(&self, span_us: Range<u64>) {
        let mut spans_us = self.spans_us.write();
        spans_us.push(span_us);
        spans_us.sort_by_key(|span| span.start);
    }

    fn put_off(&self, arrival: Instant) -> Instant {
        let (Some(clock), spans_us) = (self.clock.get(), self.spans_us.read()) else {
            return arrival;
        };
        let cuts = spans_us.iter().map(|cut| clock.instant(cut.start)..clock.instant(cut.end));
        cuts.fold(arrival, |arrival, cut| if cut.contains(&arrival) { cut.end } else { arrival })
    }
}

/// What lies between two machines.
#[derive(Clone)]
pub struct Path {
    one_way_ms: f64,
    one_way_jitter_ms: f64,
    cuts: Option<Cuts>,
}

impl Path {
    /// None if the two members can talk directly. A member's path to itself is that of its clients.
    pub fn between(
        workload: &Workload,
        (from, to): (usize, usize),
        cuts: Option<Cuts>,
    ) -> Option<Self> {
        let Some(rtt_ms) = workload.network.added_rtt_ms(from, to) else {
            return cuts.map(Self::undelayed);
        };
        Some(Self {
            one_way_ms: rtt_ms / 2.0,
            one_way_jitter_ms: workload.network.jitter_ms / 2.0,
            cuts,
        })
    }

    pub fn undelayed(cuts: Cuts) -> Self {
        Self { one_way_ms: 0.0, one_way_jitter_ms: 0.0, cuts: Some(cuts) }
    }

    /// Returns the local address that leads to `target`. Needs a Tokio runtime.
    pub fn open(self, target: String) -> io::Result<SocketAddr> {
        self.open_at((Ipv4Addr::LOCALHOST, 0).into(), target)
    }

    pub fn open_at(self, address: SocketAddr, target: String) -> io::Result<SocketAddr> {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let (address, listener) = (listener.local_addr()?, TcpListener::from_std(listener)?);
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((near, _)) => drop(tokio::spawn(self.clone().carry(near, target.clone()))),
                    Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                }
            }
        });
        Ok(address)
    }

    async fn carry(self, near: TcpStream, target: String) -> io::Result<()> {
        tokio::time::sleep_until(self.arrival().into()).await;
        let far = TcpStream::connect(target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
        tokio::spawn(self.clone().pump(far_in, near_out));
        self.pump(near_in, far_out).await
    }

    /// Dropping `output` passes the end of the stream on.
    async fn pump(self, mut input: OwnedReadHalf, mut output: OwnedWriteHalf) -> io::Result<()> {
        let (sender, mut on_the_way) = mpsc::channel::<(Instant, Vec<u8>)>(READS_IN_FLIGHT);
        let take = async move {
            let mut buffer = vec![0; READ_BYTES];
            loop {
                let count = input.read(&mut buffer).await.unwrap_or(0);
                let read = (self.arrival(), buffer[..count].to_vec());
                if sender.send(read).await.is_err() || count == 0 {
                    return Ok(());
                }
            }
        };
        let deliver = async move {
            let timer = PreciseTimer::new()?;
            while let Some((arrival, bytes)) = on_the_way.recv().await {
                timer.sleep_until(arrival).await?;
                output.write_all(&bytes).await?;
            }
            Ok(())
        };
        tokio::try_join!(take, deliver).map(drop)
    }

    /// When what is sent now comes out at the other end.
    fn arrival(&self) -> Instant {
        let delay_ms = self.one_way_ms + self.one_way_jitter_ms * rand::random::<f64>();
        let arrival = Instant::now() + Duration::from_secs_f64(delay_ms / 1e3);
        self.cuts.as_ref().map_or(arrival, |cuts| cuts.put_off(arrival))
    }
}
