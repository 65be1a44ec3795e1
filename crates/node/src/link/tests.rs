use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Result;
use headwater_format::{Hash, Manifest, MemberCard, SecretKey, Terms, VERSION};
use headwater_head::{Incarnation, Message};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};

use super::handshake::Session;
use super::{Addresses, Identity, MAGIC, Mesh, Outbox, Remote, Stream, frame, pump};
use crate::driver::Input;
use crate::group::{MateIdentity, link_to_mates};

fn key(seed: usize) -> SecretKey {
    SecretKey::from_seed([seed as u8; 32])
}

/// Claims to be `member` of the head with this `nonce`, holding `holder`'s key.
pub fn identity(nonce: u8, member: usize, holder: usize) -> Identity {
    let card = |member| MemberCard::new(&key(member), &key(member + 10), &key(member + 20));
    let manifest = Manifest {
        version: VERSION,
        ledger: Default::default(),
        nonce: Hash([nonce; 32]),
        terms: Terms::default(),
        members: (0..3).map(card).collect(),
    };
    let incarnation = Incarnation::new(manifest.head_id(), 1, member as u64, &key(holder));
    Identity::new(Arc::new(manifest), member, key(holder), incarnation).unwrap()
}

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (near, listener.accept().await.unwrap().0)
}

async fn meet(dialler: Identity, listener: Identity) -> (Result<Session>, Result<Session>) {
    let (near, far) = sockets().await;
    tokio::join!(dialler.dial(near, 1), listener.accept(far))
}

fn complaint(result: Result<Session>) -> String {
    format!("{:#}", result.err().expect("the link must be refused"))
}

#[tokio::test]
async fn members_learn_who_the_other_is() {
    let (near, far) = meet(identity(0, 0, 0), identity(0, 1, 1)).await;
    let (near, far) = (near.unwrap(), far.unwrap());
    assert_eq!((near.peer, near.incarnation.nonce), (1, 1));
    assert_eq!((far.peer, far.incarnation.nonce), (0, 0));
}

#[tokio::test]
async fn both_sides_learn_why_a_link_is_refused() {
    for (dialler, listener, why) in [
        (identity(0, 0, 2), identity(0, 1, 1), "not by member 0's head key"),
        (identity(9, 0, 0), identity(0, 1, 1), "manifests differ"),
        (identity(0, 0, 0), identity(0, 2, 2), "member 2 is at this address"),
        (identity(0, 7, 7), identity(0, 1, 1), "no such member"),
    ] {
        let (near, far) = meet(dialler, listener).await;
        assert!(complaint(near).contains(why) && complaint(far).contains(why), "{why}");
    }
}

#[tokio::test]
async fn a_listener_without_the_key_is_refused() {
    let (near, _) = meet(identity(0, 0, 0), identity(0, 1, 2)).await;
    assert!(complaint(near).contains("not by member 1's head key"));
}

/// A running link as its driver sees it, and the peer's end as a bare stream.
async fn link() -> (Outbox, mpsc::Receiver<Input>, Stream) {
    let (near, far) = meet(identity(0, 0, 0), identity(0, 1, 1)).await;
    let (inputs, mut queue) = mpsc::channel(4);
    let Session { stream, peer, incarnation } = near.unwrap();
    tokio::spawn(
        async move { pump::run(1, stream, Remote::Peer { peer, incarnation }, &inputs).await },
    );
    let Some(Input::LinkUp { outbox, .. }) = queue.recv().await else { panic!("no link") };
    (outbox, queue, far.unwrap().stream)
}

#[tokio::test]
async fn a_members_bad_frame_ends_its_link_after_the_good_ones() {
    let (too_long, undecodable) = (u32::MAX.to_le_bytes().to_vec(), frame(&[0xff_u8; 9]).to_vec());
    for (bad, complaint) in [(too_long, "the limit is"), (undecodable, "malformed bytes")] {
        let (_outbox, mut queue, mut peer) = link().await;
        peer.write_all(&[frame(&Message::Ping(7)).to_vec(), bad].concat()).await.unwrap();
        let (first, second) = (queue.recv().await, queue.recv().await);
        assert!(matches!(first, Some(Input::Message { message: Message::Ping(7), .. })));
        assert!(matches!(second, Some(Input::LinkDown { why, .. }) if why.contains(complaint)));
    }
}

#[tokio::test]
async fn all_that_was_sent_arrives_in_order_and_then_the_link_closes() {
    let (mut outbox, _queue, mut peer) = link().await;
    let frames: Vec<_> = (0..200).map(|n| frame(&vec![n as u8; n * n])).collect();
    for batch in frames.chunks(7) {
        batch.iter().for_each(|frame| outbox.stage(frame.clone()));
        assert!(outbox.flush());
    }
    let mut received = vec![0; frames.concat().len()];
    peer.read_exact(&mut received).await.unwrap();
    assert!(received == frames.concat());

    outbox.stage(frames[1].clone());
    outbox.flush();
    drop(outbox);
    received.clear();
    peer.read_to_end(&mut received).await.unwrap();
    assert_eq!(received, frames[1]);
}

#[tokio::test]
async fn a_peer_that_does_not_read_overflows_its_queue_and_is_let_go() {
    let (mut outbox, mut queue, _peer) = link().await;
    let mebibyte = frame(&vec![0_u8; 1 << 20]);
    let mut sends = (0..1000).map(|_| {
        outbox.stage(mebibyte.clone());
        outbox.flush()
    });
    assert!(sends.any(|fits| !fits));
    drop(outbox);
    assert!(queue.recv().await.is_none());
}

#[tokio::test]
async fn a_mesh_finds_the_live_address_of_a_peer_and_can_start_again() {
    let bind = async || {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        (listener.local_addr().unwrap().to_string(), listener)
    };
    let ((frozen_at, _frozen), (live_at, live)) = (bind().await, bind().await);
    let addresses = watch::Sender::new(Addresses::from([(1, vec![frozen_at, live_at.clone()])]));
    let near = Mesh::new(bind().await.1, addresses.subscribe());
    let far = Mesh::new(live, watch::channel(Addresses::new()).1);
    let ((near_inputs, mut near_queue), (far_inputs, mut far_queue)) =
        (mpsc::channel(4), mpsc::channel(4));
    let _dialling = near.start(identity(0, 0, 0), near_inputs);

    let mut last_link = 0;
    for _ in 0..2 {
        let mut caller = TcpStream::connect(&live_at).await.unwrap();
        assert_eq!(caller.read(&mut [0]).await.unwrap(), 0, "a stopped mesh hangs up");
        let mut started = far.start(identity(0, 1, 1), far_inputs.clone());
        let Some(Input::LinkUp { link, outbox: _far, .. }) = far_queue.recv().await else {
            panic!("no link")
        };
        assert!(link > std::mem::replace(&mut last_link, link));
        let near_end = near_queue.recv().await;
        assert!(matches!(near_end, Some(Input::LinkUp { .. })));
        started.shutdown().await;
        assert!(matches!(near_queue.recv().await, Some(Input::LinkDown { .. })));
    }
}

/// Callers that connect and then say nothing, from more addresses than there is room for. Each is
/// greeted at once, or this waits for the handshakes' time limit.
async fn crowd(port: SocketAddr) -> Vec<TcpStream> {
    let mut crowd = Vec::new();
    for number in 0..300_u32 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::from_bits(0x7f01_0001 + number), 0).into()).unwrap();
        let mut stranger = socket.connect(port).await.unwrap();
        stranger.read_exact(&mut [0; MAGIC.len() + 2]).await.unwrap();
        crowd.push(stranger);
    }
    crowd
}

/// Returns a connection from a listed address that is older than all the crowd's, and the crowd.
async fn call_before_a_crowd(port: SocketAddr) -> (TcpStream, Vec<TcpStream>) {
    let caller = TcpStream::connect(port).await.unwrap();
    let mut crowd = crowd(port).await;
    assert_eq!(crowd[0].read(&mut [0]).await.unwrap(), 0, "the oldest stranger gives way");
    (caller, crowd)
}

#[tokio::test]
async fn strangers_cannot_keep_a_peer_from_a_port_that_has_just_opened() {
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (listener, frozen) = (bind().await, bind().await);
    let port = listener.local_addr().unwrap();
    let listed = Addresses::from([(0, vec![frozen.local_addr().unwrap().to_string()])]);
    let (mesh, (inputs, mut queue)) =
        (Mesh::new(listener, watch::channel(listed).1), mpsc::channel(4));
    let _tasks = mesh.start(identity(0, 1, 1), inputs);

    let (caller, _crowd) = call_before_a_crowd(port).await;
    let _session = identity(0, 0, 0).dial(caller, 1).await.unwrap();
    assert!(matches!(queue.recv().await, Some(Input::LinkUp { .. })));
}

#[tokio::test]
async fn strangers_cannot_keep_a_mate_from_the_group_port() {
    let node = |name: &str| MateIdentity::new(Default::default(), name.into(), key(0)).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap();
    let nodes = ["a", "b"].map(|name| (name.to_owned(), port.to_string())).into();
    let (inputs, mut queue) = mpsc::channel(4);
    let _tasks = link_to_mates(node("b"), listener, watch::channel(nodes).1, inputs);

    let (caller, _crowd) = call_before_a_crowd(port).await;
    let _stream = node("a").dial(caller, "b").await.unwrap();
    assert!(matches!(queue.recv().await, Some(Input::LinkUp { .. })));
}
