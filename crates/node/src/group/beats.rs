//! The heartbeats' thread. It shares no queue, socket or runtime with the rest of the node.
//!
//! It wakes only for its ticks, and then reads and writes without waiting.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use headwater_format::{decode, encode};
use headwater_group::{BEAT_US, Beat, Event, Lead, Pulse};
use headwater_head::LinkId;
use rustls::Connection;
use tokio::sync::watch;

use crate::clock;
use crate::driver::{Input, Inputs};
use crate::link::Stream;

/// The thread ends when this is dropped.
#[derive(Clone)]
pub struct Beats(mpsc::Sender<Line>);

/// The heartbeats' link to one node. A beat goes as its length in one byte, and its encoding.
struct Line {
    socket: TcpStream,
    tls: Connection,
    unread: Vec<u8>,
    pulse: Pulse,
    heard: watch::Sender<Option<Beat>>,
}

impl Beats {
    pub fn start(lead: watch::Receiver<Option<Lead>>) -> io::Result<Self> {
        let (sender, new_lines) = mpsc::channel();
        let run = move || {
            let mut lines: Vec<Line> = Vec::new();
            loop {
                match new_lines.try_recv() {
                    Ok(line) => lines.push(line),
                    Err(TryRecvError::Empty) => {
                        let (lead, now_us) = (*lead.borrow(), clock::mono_us());
                        lines.retain_mut(|it| {
                            !it.heard.is_closed() && it.tick(lead, now_us).is_ok()
                        });
                        thread::sleep(Duration::from_micros(BEAT_US));
                    }
                    Err(TryRecvError::Disconnected) => return,
                }
            }
        };
        thread::Builder::new().name("heartbeats".to_owned()).spawn(run)?;
        Ok(Self(sender))
    }

    /// Beats on `stream`, and reports what it hears as that of `link`. Ends only when the stream
    /// fails, and closes it when dropped.
    pub async fn run(self, stream: Stream, link: LinkId, inputs: Inputs) -> Result<()> {
        let (heard, mut changes) = watch::channel(None);
        let _ = self.0.send(Line::new(stream, heard)?);
        while changes.changed().await.is_ok() {
            let room = inputs.reserve().await?;
            room.send(Input::Group(Event::Pulse { link, beat: *changes.borrow_and_update() }));
        }
        Err(anyhow!("the link for its heartbeats has closed"))
    }
}

impl Line {
    fn new(stream: Stream, heard: watch::Sender<Option<Beat>>) -> Result<Self> {
        let (reader, mut tls) = match stream {
            Stream::Client(client) => {
                let (reader, tls) = client.into_inner();
                (reader, Connection::from(tls))
            }
            Stream::Server(server) => {
                let (reader, tls) = server.into_inner();
                (reader, Connection::from(tls))
            }
        };
        let mut early = reader.buffer();
        while !early.is_empty() && tls.read_tls(&mut early)? > 0 {
            tls.process_new_packets()?;
        }
        let socket = reader.into_inner().into_std()?;
        Ok(Self { socket, tls, unread: Vec::new(), pulse: Pulse::default(), heard })
    }

    fn tick(&mut self, lead: Option<Lead>, now_us: u64) -> Result<()> {
        let arrived = self.read()?;
        // While the socket is full, one beat waits and no more are added.
        if let Some(beat) = self.pulse.tick(arrived, lead, now_us)
            && !self.tls.wants_write()
        {
            let bytes = encode(&beat);
            self.tls.writer().write_all(&[&[bytes.len() as u8], &bytes[..]].concat())?;
        }
        if self.tls.wants_write() {
            unless_blocked(self.tls.write_tls(&mut self.socket))?;
        }
        let heard = self.pulse.heard();
        self.heard.send_if_modified(|told| std::mem::replace(told, heard) != heard);
        Ok(())
    }

    /// The last beat that has arrived.
    fn read(&mut self) -> Result<Option<Beat>> {
        while unless_blocked(self.tls.reader().read_to_end(&mut self.unread))?.is_none() {
            if unless_blocked(self.tls.read_tls(&mut self.socket))?.is_none() {
                let (mut rest, mut last) = (&self.unread[..], None);
                while let Some((&length, after)) = rest.split_first()
                    && let Some((beat, after)) = after.split_at_checked(length.into())
                {
                    (last, rest) = (Some(decode(beat)?), after);
                }
                self.unread = rest.to_vec();
                return Ok(last);
            }
            self.tls.process_new_packets()?;
        }
        Err(anyhow!("it closed the connection"))
    }
}

fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
