//! Makes a real node lie to its peers, for the promise checker. See `checker/README.md`.
//!
//! The checker leads that node's links through here. It has every member's keys, so this can end TLS
//! on both sides. An honest member's key signs only its own hello again.

mod lies;

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result, anyhow, ensure};
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use clap::Parser;
use headwater_files::read_key;
use headwater_format::{Domain, Hash, SecretKey, Signature, decode, encode, hash_of};
use headwater_head::{Incarnation, Message};
use headwater_node::{LINK_VERSION, Securer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use lies::{Mouth, Order, Plot};

#[derive(Parser)]
struct Args {
    /// Where the checker gives its orders.
    orders: String,
    /// Where it leads the links.
    links: String,
    /// The run's folder, with the manifest and the members' keys.
    folder: PathBuf,
}

/// The manifest's hash, the sender's and the receiver's place, the process, and the link that it joins.
type Introduction = (Hash, u8, u8, Incarnation, Option<[u8; 32]>);
type Hello = (Introduction, Signature);

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Plot>>);

impl Shared {
    fn plot(&self) -> MutexGuard<'_, Plot> {
        self.0.lock().expect("nothing has panicked")
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (args, shared) = (Args::parse(), Shared::default());
    let lie =
        async |State(it): State<Shared>, Json(order): Json<Order>| Json(it.plot().obey(order));
    let lane = async |State(it): State<Shared>, Json(transfers): Json<Vec<Vec<u8>>>| {
        it.plot().smuggled.extend(transfers);
    };
    let routes = Router::new().route("/lie", post(lie)).route("/lane", post(lane));
    let links = TcpListener::bind(&args.links).await?;
    let orders = TcpListener::bind(&args.orders).await?;
    tokio::spawn(axum::serve(orders, routes.with_state(shared.clone())).into_future());
    let securer = Securer::new()?;
    loop {
        let socket = links.accept().await?.0;
        tokio::spawn(stand_between(socket, securer.clone(), args.folder.clone(), shared.clone()));
    }
}

/// The same hello for another session, and the key that has signed it.
fn sign_again(
    hello: Hello,
    bindings: [[u8; 32]; 2],
    folder: &Path,
    shared: &Shared,
) -> Result<(Hello, SecretKey)> {
    let (mut introduction, signature) = hello;
    let old = hash_of("link", &(LINK_VERSION, bindings[0], introduction));
    introduction.4 = introduction.4.and_then(|it| shared.plot().other_halves.get(&it).copied());
    let new = hash_of("link", &(LINK_VERSION, bindings[1], introduction));
    let homes = folder.read_dir()?.flatten().map(|it| it.path());
    let files = homes.flat_map(|home| ["head.key", "next/head.key"].map(|it| home.join(it)));
    let mut keys = files.filter_map(|file| read_key(&file).ok());
    let key = keys.find(|key| key.sign(Domain::Link, &old) == signature);
    let key = key.context("no member's key has signed the hello")?;
    Ok(((introduction, key.sign(Domain::Link, &new)), key))
}

/// Returns a frame as it came, and its message. A packed frame is only ever passed on.
async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> Result<(Vec<u8>, Option<Message>)> {
    const PACKED: u32 = 1 << 31;
    let length = stream.read_u32_le().await?;
    let mut body = vec![0; (length & !PACKED) as usize];
    stream.read_exact(&mut body).await?;
    let message = decode(&body).ok().filter(|_| length & PACKED == 0);
    Ok(([&length.to_le_bytes()[..], &body].concat(), message))
}

/// A connection begins with the port that it is for, and whether the liar is the one that dials.
async fn stand_between(
    mut socket: TcpStream,
    securer: Securer,
    folder: PathBuf,
    shared: Shared,
) -> Result<()> {
    let (port, liar_dials) = (socket.read_u16().await?, socket.read_u8().await? == 1);
    ensure!(!shared.plot().has_own_lane(), "the liar's node would give away its other lane");
    let mut callee = securer.dial(TcpStream::connect((Ipv4Addr::LOCALHOST, port)).await?).await?;
    let mut caller = securer.accept(socket).await?;
    let bindings = [caller.binding, callee.binding];
    shared.plot().other_halves.extend([bindings.into(), (callee.binding, caller.binding)]);
    let (hello, callers_key) = sign_again(caller.receive().await?, bindings, &folder, &shared)?;
    callee.send(&hello).await?;
    let reply = callee.receive::<Result<Hello, String>>().await?.map_err(|why| anyhow!(why))?;
    let (reply, callees_key) =
        sign_again(reply, [callee.binding, caller.binding], &folder, &shared)?;
    caller.send(&Ok::<_, String>(reply)).await?;

    let (liar, peer, key, ((_, _, place, ..), _)) = match liar_dials {
        true => (caller, callee, callers_key, hello),
        false => (callee, caller, callees_key, reply),
    };
    let head = headwater_files::read_manifest(&folder.join("manifest.json"))?.head_id();
    let mouth = Mouth::new(head, key, place);
    let (mut from_liar, mut to_liar) = tokio::io::split(liar.stream);
    let (mut from_peer, mut to_peer) = tokio::io::split(peer.stream);
    let (tell, mut told) = mpsc::unbounded_channel::<Vec<u8>>();
    let tell_all = |all: Vec<Message>| all.iter().try_for_each(|it| tell.send(encode(&encode(it))));
    let twist = async {
        while let Ok((bytes, message)) = read_frame(&mut from_liar).await {
            match message {
                Some(message) => tell_all(mouth.twist(message, &mut shared.plot()))?,
                None => tell.send(bytes)?,
            }
        }
        while shared.plot().has_own_lane() {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        Ok(())
    };
    let listen = async {
        loop {
            let (bytes, message) = read_frame(&mut from_peer).await?;
            let answers = message.and_then(|it| mouth.answer(it, &mut shared.plot()));
            if let Some(answers) = answers {
                tell_all(answers)?;
            } else if to_liar.write_all(&bytes).await.is_ok() {
                let _ = to_liar.flush().await;
            }
        }
    };
    let speak = async {
        while let Some(bytes) = told.recv().await {
            to_peer.write_all(&bytes).await?;
            to_peer.flush().await?;
        }
        Ok(())
    };
    tokio::select! {
        result = twist => result,
        result = listen => result,
        result = speak => result,
    }
}
