//! The heartbeats' thread. It shares no queue, socket or runtime with the rest of the node.
//!
//! A leader's wakes to beat, and a follower's when a beat arrives or is late.

use std::io::{self, ErrorKind, Read, Write};
use std::iter::once;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use headwater_format::{decode, encode};
use headwater_group::{Beat, Event, Lead, Pulse};
use headwater_head::LinkId;
use headwater_mutants::mutant;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustls::Connection;
use tokio::sync::watch;

use crate::clock;
use crate::driver::{Input, Inputs};
use crate::link::Stream;

#[derive(Clone)]
pub struct Beats {
    orders: mpsc::Sender<Order>,
    /// Wakes the thread.
    bell: Arc<OwnedFd>,
    term: Option<u64>,
}

enum Order {
    Serve(Box<Line>),
    Lead(Option<Lead>),
}

/// The heartbeats' link to one node. A beat goes as its length in one byte, and its encoding.
struct Line {
    socket: TcpStream,
    tls: Connection,
    unread: Vec<u8>,
    pulse: Pulse,
    heard: watch::Sender<Option<Beat>>,
}

impl Beats {
    pub fn start() -> io::Result<Self> {
        let (orders, taken) = mpsc::channel();
        let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let own_bell = bell.clone();
        thread::Builder::new()
            .name("heartbeats".to_owned())
            .spawn(move || beat(&taken, &own_bell))?;
        Ok(Self { orders, bell, term: None })
    }

    /// A renewal can wait for the next beat.
    pub fn set_lead(&mut self, lead: Option<Lead>) {
        let _ = self.orders.send(Order::Lead(lead));
        let term = lead.map(|lead| lead.term);
        if std::mem::replace(&mut self.term, term) != term {
            self.ring();
        }
    }

    fn ring(&self) {
        let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }

    /// Beats on `stream`, and reports what it hears as that of `link`. Ends only when the stream
    /// fails, and closes it when dropped.
    pub async fn run(self, stream: Stream, link: LinkId, inputs: Inputs) -> Result<()> {
        let (heard, mut changes) = watch::channel(None);
        let _ = self.orders.send(Order::Serve(Box::new(Line::new(stream, heard)?)));
        self.ring();
        if mutant("beat-without-the-link") {
            std::mem::forget(changes.clone());
        }
        while changes.changed().await.is_ok() {
            let room = inputs.reserve().await?;
            room.send(Input::Group(Event::Pulse { link, beat: *changes.borrow_and_update() }));
        }
        ensure!(mutant("link-without-beats"), "the link for its heartbeats has closed");
        Ok(())
    }
}

/// The thread then closes the line that this one ran, or ends if it was the last.
impl Drop for Beats {
    fn drop(&mut self) {
        self.orders = mpsc::channel().0;
        self.ring();
    }
}

fn beat(orders: &mpsc::Receiver<Order>, bell: &OwnedFd) {
    let (mut lines, mut lead) = (Vec::new(), None);
    loop {
        match orders.try_recv() {
            Ok(Order::Serve(line)) => lines.push(*line),
            Ok(Order::Lead(newer)) => lead = newer,
            Err(TryRecvError::Empty) => {
                let now_us = clock::mono_us();
                lines.retain_mut(|it| !it.heard.is_closed() && it.step(lead, now_us).is_ok());
                wait(bell, &lines, lead.is_none());
            }
            Err(TryRecvError::Disconnected) => return,
        }
    }
}

fn wait(bell: &OwnedFd, lines: &[Line], listens: bool) {
    let sockets = lines.iter().filter(|_| listens).map(|it| PollFd::new(&it.socket, PollFlags::IN));
    let mut watched: Vec<_> = once(PollFd::new(bell, PollFlags::IN)).chain(sockets).collect();
    let wake_at_us = lines.iter().filter_map(|it| it.pulse.wake_at_us()).min();
    let sleep = wake_at_us.map(|it| Duration::from_micros(it.saturating_sub(clock::mono_us())));
    // A wait that a signal cuts short only brings a step too many.
    let _ = poll(&mut watched, sleep.and_then(|it| it.try_into().ok()).as_ref());
    if !watched[0].revents().is_empty() {
        let _ = rustix::io::read(bell, &mut [0; 8]);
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

    fn step(&mut self, lead: Option<Lead>, now_us: u64) -> Result<()> {
        let arrived = self.read()?;
        // While the socket is full, one beat waits and no more are added.
        if let Some(beat) = self.pulse.step(arrived, lead, now_us)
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
