use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use headwater_format::{Hash, Manifest, MemberCard, SecretKey, Terms, encode};
use headwater_group::{Beat, Event, Lead};
use headwater_head::Incarnation;
use headwater_mutants::with_mutant;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::ends_tests::{hear, next_link};
use super::handshake::Session;
use super::{Addresses, Identity, MAGIC, Mesh, Stream};
use crate::driver::Input;
use crate::group::{Beats, MateIdentity, link_to_mates};

fn key(seed: usize) -> SecretKey {
    SecretKey::from_seed([seed as u8; 32])
}

/// Claims to be `member` of the head with this `nonce`, holding `holder`'s key.
pub fn identity(nonce: u8, member: usize, holder: usize) -> Identity {
    let card = |member| MemberCard::new(&key(member), &key(member + 10), &key(member + 20));
    let manifest = Manifest::new(
        Default::default(),
        Hash([nonce; 32]),
        Terms::default(),
        (0..3).map(card).collect(),
    );
    let incarnation = Incarnation::new(manifest.head_id(), 1, member as u64, &key(holder));
    Identity::new(Arc::new(manifest), member, key(holder), incarnation).unwrap()
}

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (near, listener.accept().await.unwrap().0)
}

pub async fn meet(dialler: Identity, listener: Identity) -> (Result<Session>, Result<Session>) {
    let (near, far) = sockets().await;
    tokio::join!(dialler.dial(near, 1), listener.accept(far))
}

fn complaint(result: Result<Session>) -> String {
    format!("{:#}", result.err().expect("the link must be refused"))
}

#[tokio::test]
async fn a_node_that_hangs_up_on_each_call_gives_no_new_reason_to_log() {
    let mut reasons = Vec::new();
    // What it leaves unread makes its hang-up a reset.
    for reads_all in [false, true] {
        let ((near, mut far), dialler) = (sockets().await, identity(0, 0, 0));
        let hang_up = async move {
            let mut opening = vec![0; if reads_all { MAGIC.len() + 2 } else { 1 }];
            far.read_exact(&mut opening).await.unwrap();
        };
        let (dialled, ()) = tokio::join!(dialler.dial(near, 1), hang_up);
        reasons.push(super::wire::describe(&dialled.err().unwrap()));
    }
    assert_eq!(reasons[0], reasons[1]);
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
        let (link, mut far_end) = next_link(&mut far_queue).await;
        assert!(link > std::mem::replace(&mut last_link, link));
        let (_, mut near_end) = next_link(&mut near_queue).await;
        started.shutdown().await;
        assert!(hear(&mut far_end, 1).await.1.unwrap().contains("fallen silent"));
        drop(far_end);
        assert!(hear(&mut near_end, 1).await.1.is_some());
    }
}

#[tokio::test]
async fn a_node_that_has_hung_up_is_left_time_to_win_its_election_and_dial() {
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (follower, (inputs, _queue)) = (bind().await, mpsc::channel(4));
    let listed = Addresses::from([(1, vec![follower.local_addr().unwrap().to_string()])]);
    let mesh = Mesh::new(bind().await, watch::channel(listed).1);
    let _tasks = mesh.start(identity(0, 0, 0), inputs);

    let (first, since) = (follower.accept().await.unwrap(), Instant::now());
    drop(first);
    follower.accept().await.unwrap();
    assert!(since.elapsed() >= Duration::from_millis(150));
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

fn mate(name: &str) -> MateIdentity {
    MateIdentity::with_one_key(name, key(0))
}

/// The group port of node b, which leads for ever in term 7.
async fn group_port() -> (SocketAddr, mpsc::Receiver<Input>, JoinSet<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap();
    let nodes = ["a", "b"].map(|name| (name.to_owned(), port.to_string())).into();
    let (inputs, queue) = mpsc::channel(4);
    let mut beats = Beats::start().unwrap();
    beats.set_lead(Some(Lead { term: 7, gap_us: 20_000, until_us: u64::MAX }));
    (port, queue, link_to_mates(mate("b"), listener, beats, watch::channel(nodes).1, inputs))
}

/// Node a's link to node b, and the one for heartbeats.
async fn dial_mate(caller: TcpStream) -> [Stream; 2] {
    let second = TcpStream::connect(caller.peer_addr().unwrap());
    let first = mate("a").dial(caller, "b", None).await.unwrap();
    let second = mate("a").dial(second.await.unwrap(), "b", Some(first.session)).await.unwrap();
    [first.stream, second.stream]
}

#[tokio::test]
async fn strangers_cannot_keep_a_mate_from_the_group_port() {
    let (port, mut queue, _tasks) = group_port().await;
    let (caller, _crowd) = call_before_a_crowd(port).await;
    let _streams = dial_mate(caller).await;
    assert!(matches!(queue.recv().await, Some(Input::LinkUp { .. })));
}

/// Closes one of a mate's two connections. Returns whether the link and the other then end too.
#[tokio::main(flavor = "current_thread")]
async fn fail_together(failing: usize, patience: Duration) -> bool {
    let (port, mut queue, _tasks) = group_port().await;
    let mut streams = Vec::from(dial_mate(TcpStream::connect(port).await.unwrap()).await);
    let (_, mut link) = super::ends_tests::next_link(&mut queue).await;
    let beat = encode(&Beat::Leads { term: 7, gap_us: 20_000 });
    let mut read = vec![0; 1 + beat.len()];
    streams[1].read_exact(&mut read).await.unwrap();
    assert_eq!(read[1..], beat);
    streams[1].write_all(&read).await.unwrap();
    for heard in [Some(Beat::Leads { term: 7, gap_us: 20_000 }), None] {
        let input = queue.recv().await;
        assert!(matches!(input, Some(Input::Group(Event::Pulse { beat, .. })) if beat == heard));
    }
    streams.remove(failing);
    let both_end = async {
        tokio::select! {
            input = queue.recv() => assert!(matches!(input, Some(Input::LinkDown { .. }))),
            (_, why) = super::ends_tests::hear(&mut link, usize::MAX) => assert!(why.is_some()),
        }
        drop(link);
        let _closed = streams[0].read_to_end(&mut read).await;
    };
    tokio::time::timeout(patience, both_end).await.is_ok()
}

#[test]
fn heartbeats_have_their_own_connection_which_fails_together_with_the_link() {
    for (failing, rule) in ["beat-without-the-link", "link-without-beats"].into_iter().enumerate() {
        assert!(fail_together(failing, Duration::MAX));
        let without = with_mutant(rule, || fail_together(failing, Duration::from_secs(1)));
        assert_eq!(without, Some(false), "{rule}");
    }
}
