//! Site delays and partitions, made by passing TCP connections through the driver.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::clock::{Clock, PreciseTimer};
use crate::workload::{FaultKind, Workload};

const READ_BYTES: usize = 64 * 1024;
/// Reads on their way, in each direction. Beyond this the sender is slowed, as by a TCP window.
const READS_IN_FLIGHT: usize = 1024;

/// What lies between two members.
#[derive(Clone)]
pub struct Path {
    one_way_ms: f64,
    one_way_jitter_ms: f64,
    /// Nothing arrives during these. What was sent arrives afterwards, as TCP would have it.
    cuts_us: Vec<Range<u64>>,
    /// Set once the start of traffic is known.
    clock: Arc<OnceLock<Clock>>,
}

impl Path {
    /// None if the two can talk directly. A member's path to itself is that of its clients.
    pub fn between(
        workload: &Workload,
        head: usize,
        (from, to): (usize, usize),
        clock: &Arc<OnceLock<Clock>>,
    ) -> Option<Self> {
        let cuts = workload.faults_of(head).filter(|fault| {
            fault.kind == FaultKind::Partition && fault.hits_member(from) != fault.hits_member(to)
        });
        let mut cuts_us: Vec<_> = cuts.map(|fault| fault.at_us()..fault.end_us()).collect();
        cuts_us.sort_by_key(|cut| cut.start);
        let rtt_ms = workload.network.added_rtt_ms(from, to);
        (rtt_ms.is_some() || !cuts_us.is_empty()).then(|| Self {
            one_way_ms: rtt_ms.unwrap_or(0.0) / 2.0,
            one_way_jitter_ms: rtt_ms.map_or(0.0, |_| workload.network.jitter_ms / 2.0),
            cuts_us,
            clock: Arc::clone(clock),
        })
    }

    /// Returns the local address that leads to `target`. Needs a Tokio runtime.
    pub fn open(self, target: String) -> io::Result<SocketAddr> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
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
        let Some(clock) = self.clock.get() else { return arrival };
        let cuts = self.cuts_us.iter().map(|cut| clock.instant(cut.start)..clock.instant(cut.end));
        cuts.fold(arrival, |arrival, cut| if cut.contains(&arrival) { cut.end } else { arrival })
    }
}
