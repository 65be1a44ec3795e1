//! The link between a head's home, which funds and audits it, and a branch: another host that
//! runs some of its clients.
//!
//! While traffic runs, each end tells the other which steps are saved, so that a transfer is held
//! for an input that another host's clients sent. The home passes on what each branch tells it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{SinkExt, StreamExt};
use headwater_format::{Hash, decode, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{MissedTickBehavior, timeout};
use tokio_util::bytes::Bytes;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use super::board::Board;
use crate::history::{Heard, NEVER, Trace};
use crate::signing::Terms;

/// News takes two of these from branch to branch, and an input is a second old when it is spent.
const NEWS_INTERVAL: Duration = Duration::from_millis(25);
const GREETING_PATIENCE: Duration = Duration::from_secs(5);
/// Keeps a message within the codec's 8 MiB.
const ITEMS_PER_MESSAGE: usize = 100_000;

/// Where the first host listens, and what a branch must show it.
#[derive(Clone)]
pub struct Meeting {
    pub host: String,
    pub port: u16,
    pub password: Hash,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Greeting {
    password: Hash,
    head: u64,
    host: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Terms(Box<Terms>),
    /// The branch has signed its transfers, and this is the fingerprint of all their ids.
    Ready(Hash),
    /// The newest saved snapshot, and the words of the board that have changed.
    News(u64, Vec<(u32, u64)>),
    Traces(Vec<(u32, Trace)>),
    Heard(Vec<Heard>),
    Done,
}

pub struct Relay {
    /// The other end.
    pub host: usize,
    link: Framed<TcpStream, LengthDelimitedCodec>,
}

/// What a branch's clients sent and heard.
#[derive(Default)]
pub struct Returns {
    pub traces: Vec<(u32, Trace)>,
    pub heard: Vec<Heard>,
}

impl Meeting {
    pub async fn listen(&self) -> Result<TcpListener> {
        let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, self.port)).await;
        listener.with_context(|| format!("cannot listen on port {}", self.port))
    }

    /// Waits for `count` branches, and returns them by head.
    pub async fn gather(
        &self,
        listener: TcpListener,
        count: usize,
    ) -> Result<BTreeMap<usize, Vec<Relay>>> {
        let mut relays: BTreeMap<usize, Vec<Relay>> = BTreeMap::new();
        while relays.values().map(Vec::len).sum::<usize>() < count {
            let (mut socket, _) = listener.accept().await?;
            let mut bytes = [0; size_of::<Greeting>()];
            let read = timeout(GREETING_PATIENCE, socket.read_exact(&mut bytes)).await;
            if let (Ok(Ok(_)), Ok(Greeting { password, head, host })) = (read, decode(&bytes))
                && password == self.password
            {
                relays.entry(head as usize).or_default().push(Relay::new(host as usize, socket)?);
            }
        }
        Ok(relays)
    }

    pub async fn join(&self, head: usize, this_host: usize, home: usize) -> Result<Relay> {
        let Self { host, port, password } = self;
        let socket = TcpStream::connect((host.as_str(), *port)).await;
        let mut socket = socket.with_context(|| format!("cannot reach {host}:{port}"))?;
        let greeting = Greeting { password: *password, head: head as u64, host: this_host as u64 };
        socket.write_all(&encode(&greeting)).await?;
        Relay::new(home, socket)
    }
}

impl Relay {
    fn new(host: usize, socket: TcpStream) -> Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self { host, link: Framed::new(socket, LengthDelimitedCodec::new()) })
    }

    pub async fn send_terms(&mut self, terms: Terms) -> Result<()> {
        self.send(&Message::Terms(terms.into())).await
    }

    pub async fn terms(&mut self) -> Result<Terms> {
        match self.receive().await? {
            Message::Terms(terms) => Ok(*terms),
            _ => bail!("host {} spoke out of turn", self.host),
        }
    }

    pub async fn send_ready(&mut self, fingerprint: Hash) -> Result<()> {
        self.send(&Message::Ready(fingerprint)).await
    }

    pub async fn await_ready(&mut self, fingerprint: Hash) -> Result<()> {
        let is_alike = matches!(self.receive().await?, Message::Ready(its) if its == fingerprint);
        ensure!(is_alike, "host {} planned other traffic; give all hosts one build", self.host);
        Ok(())
    }

    /// Trades news until the other end has sent its returns, which a home never does. Cancel-safe.
    pub async fn trade_news(&mut self, board: &Board) -> Result<Returns> {
        let host = self.host;
        let (mut sink, mut stream) = (&mut self.link).split();
        let telling = async {
            let mut told_words = vec![0; board.saved_words().len()];
            let mut ticks = tokio::time::interval(NEWS_INTERVAL);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                ticks.tick().await;
                let words = (0..).zip(board.saved_words()).zip(&mut told_words);
                let changed = words.filter_map(|((index, word), told)| {
                    (word != *told).then(|| {
                        *told = word;
                        (index, word)
                    })
                });
                let changed = changed.take(ITEMS_PER_MESSAGE).collect();
                let news = Message::News(board.told.load(Relaxed), changed);
                sink.send(Bytes::from(encode(&news))).await?;
            }
        };
        let hearing = async {
            let mut returns = Returns::default();
            loop {
                match open(host, stream.next().await)? {
                    Message::News(told, words) => {
                        board.told.fetch_max(told, Relaxed);
                        words.into_iter().for_each(|(at, bits)| board.add_saved(at as usize, bits));
                    }
                    Message::Traces(traces) => returns.traces.extend(traces),
                    Message::Heard(heard) => returns.heard.extend(heard),
                    Message::Done => return Ok(returns),
                    _ => bail!("host {host} spoke out of turn"),
                }
            }
        };
        tokio::select! {
            returns = hearing => returns,
            Err::<Infallible, std::io::Error>(error) = telling => {
                Err(error).context(lost(host))
            }
        }
    }

    pub async fn send_returns(mut self, board: &Board, heard: &[Heard]) -> Result<()> {
        let is_touched = |(_, trace): &(u32, Trace)| trace.sent_us != NEVER || trace.is_saved();
        let traces: Vec<_> = (0..).zip(board.traces()).filter(is_touched).collect();
        for part in traces.chunks(ITEMS_PER_MESSAGE) {
            self.send(&Message::Traces(part.into())).await?;
        }
        for part in heard.chunks(ITEMS_PER_MESSAGE) {
            self.send(&Message::Heard(part.into())).await?;
        }
        self.send(&Message::Done).await?;
        // Closing with news unread would reset the link, and lose what is still on its way.
        while let Some(Ok(_)) = self.link.next().await {}
        Ok(())
    }

    async fn send(&mut self, message: &Message) -> Result<()> {
        self.link.send(&encode(message)[..]).await.with_context(|| lost(self.host))
    }

    async fn receive(&mut self) -> Result<Message> {
        open(self.host, self.link.next().await)
    }
}

impl Returns {
    /// Keeps each step's earliest `saved` in its trace, and any later one among the `heard`.
    pub fn merge_into(self, traces: &mut [Trace], heard: &mut Vec<Heard>) {
        heard.extend(self.heard);
        for (step, mut other) in self.traces {
            let kept = &mut traces[step as usize];
            let sent_us = kept.sent_us.min(other.sent_us);
            if other.saved_us < kept.saved_us {
                std::mem::swap(kept, &mut other);
            }
            kept.sent_us = sent_us;
            heard.extend(other.as_heard(step));
        }
    }
}

fn open(host: usize, frame: Option<std::io::Result<impl AsRef<[u8]>>>) -> Result<Message> {
    let frame = frame.with_context(|| lost(host))?.with_context(|| lost(host))?;
    decode(frame.as_ref()).with_context(|| format!("host {host} runs another build"))
}

fn lost(host: usize) -> String {
    format!("the driver's link to host {host} broke")
}
