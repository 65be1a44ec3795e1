//! Links as a driver sees them.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::Poll;

use headwater_format::{Chunk, decode, encode};
use headwater_group as group;
use headwater_head::{Event, Message, Slice};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::ends::{Second, keep};
use super::frame::EMPTY_FRAME;
use super::pump::{Bulk, HEAVY_BYTES};
use super::tests::{identity, meet};
use super::wire::describe;
use super::{Addresses, Link, Mesh, Remote, Stream, frame, is_refusal};
use crate::driver::Input;

pub struct End {
    link: Link,
    queue: mpsc::Receiver<Input>,
}

pub async fn next_link(queue: &mut mpsc::Receiver<Input>) -> (u64, Link) {
    let Some(Input::LinkUp { id, mut link }) = queue.recv().await else { panic!("no link") };
    link.adopt().unwrap();
    (id, link)
}

/// Reads and writes as a driver does, until it has `count` messages, or the link fails.
pub async fn hear(link: &mut Link, count: usize) -> (Vec<Message>, Option<String>) {
    let mut heard = Vec::new();
    loop {
        let read = link.read(|event| {
            if let group::Event::Member(Event::Message { message, .. }) = event {
                heard.push(message);
            }
        });
        let failure = read.and_then(|()| link.flush()).err().map(|error| describe(&error));
        if failure.is_some() || heard.len() >= count {
            return (heard, failure);
        }
        poll_fn(
            |cx| if link.is_ready_or_wake(cx.waker()) { Poll::Ready(()) } else { Poll::Pending },
        )
        .await;
    }
}

impl End {
    async fn new(mut queue: mpsc::Receiver<Input>) -> Self {
        Self { link: next_link(&mut queue).await.1, queue }
    }

    async fn failure(&mut self) -> (Vec<Message>, String) {
        let (heard, why) = hear(&mut self.link, usize::MAX).await;
        (heard, why.unwrap())
    }

    async fn bulk(&mut self) -> Message {
        tokio::select! {
            Some(Input::Bulk { message, .. }) = self.queue.recv() => message,
            (_, why) = hear(&mut self.link, usize::MAX) => panic!("{why:?}"),
        }
    }
}

async fn streams() -> (Stream, Stream) {
    let (near, far) = meet(identity(0, 0, 0), identity(0, 1, 1)).await;
    (near.unwrap().stream, far.unwrap().stream)
}

/// A running link, and the other end of its first connection as a bare stream.
async fn bare(second: Option<Second>) -> (End, Stream) {
    let (near, far) = meet(identity(0, 0, 0), identity(0, 1, 1)).await;
    let (near, (inputs, queue)) = (near.unwrap(), mpsc::channel(4));
    let remote = Remote::Peer { peer: near.peer, incarnation: near.incarnation };
    tokio::spawn(async move { keep(1, remote, near.stream, second, &inputs).await });
    (End::new(queue).await, far.unwrap().stream)
}

fn never() -> Option<Second> {
    Some(Box::pin(std::future::pending()))
}

/// Also returns the other end of the second connection.
async fn bare_with_bulk() -> (End, Stream, Stream) {
    let (near, bulk) = streams().await;
    let (end, mut votes) = bare(Some(Box::pin(async { Ok(near) }))).await;
    votes.write_all(&EMPTY_FRAME).await.unwrap();
    (end, votes, bulk)
}

/// The side that dialled, and the side that accepted. Only the first knows the other's address.
async fn pair() -> ([End; 2], [(Mesh, JoinSet<()>); 2]) {
    let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (near, far) = (bind().await, bind().await);
    let book = Addresses::from([(1, vec![far.local_addr().unwrap().to_string()])]);
    let start = |member, listener, book| {
        let (mesh, (inputs, queue)) =
            (Mesh::new(listener, watch::channel(book).1), mpsc::channel(4));
        let tasks = mesh.start(identity(0, member, member), inputs);
        (queue, (mesh, tasks))
    };
    let (near, far) = (start(0, near, book), start(1, far, Addresses::new()));
    ([End::new(near.0).await, End::new(far.0).await], [near.1, far.1])
}

fn slice(first: u64) -> Message {
    let chunks = Chunk::pack([&[7; 30_000][..]]);
    Message::Slice(Slice { author: 1, is_to_pass_on: false, first, chunks })
}

#[tokio::test]
async fn a_members_bad_frame_ends_its_link_after_the_good_ones() {
    for (bad, complaint) in [
        (u32::MAX.to_le_bytes().to_vec(), "the limit is"),
        (frame(&[0xff_u8; 9]).to_vec(), "malformed bytes"),
        (frame(&slice(1)).to_vec(), "bulk data among its votes"),
    ] {
        let (mut end, mut peer) = bare(never()).await;
        peer.write_all(&[frame(&Message::Ping(7)).to_vec(), bad].concat()).await.unwrap();
        peer.flush().await.unwrap();
        let (heard, why) = end.failure().await;
        assert_eq!(heard, [Message::Ping(7)]);
        assert!(why.contains(complaint), "{why}");
    }
}

#[tokio::test]
async fn a_refused_message_is_told_from_a_hang_up_on_either_connection() {
    let frames = [Vec::new(), u32::MAX.to_le_bytes().to_vec(), frame(&[0xff_u8; 9]).to_vec()];
    for bad in &frames {
        for is_bulk in [false, true] {
            let (mut end, mut votes, mut bulk) = bare_with_bulk().await;
            let peer = if is_bulk { &mut bulk } else { &mut votes };
            let sending = async {
                peer.write_all(bad).await.unwrap();
                peer.shutdown().await.unwrap();
            };
            let reading = poll_fn(|cx| {
                while end.link.is_ready_or_wake(cx.waker()) {
                    if let Err(error) = end.link.read(drop) {
                        return Poll::Ready(error);
                    }
                }
                Poll::Pending
            });
            let both = async { tokio::join!(sending, reading).1 };
            let error =
                tokio::time::timeout(std::time::Duration::from_secs(120), both).await.unwrap();
            assert_eq!(is_refusal(&error), !bad.is_empty(), "{error}");
        }
    }
}

#[tokio::test]
async fn all_that_was_sent_arrives_in_order_and_then_the_link_closes() {
    for second in [never(), None] {
        let (mut end, mut peer) = bare(second).await;
        let frames: Vec<_> = (0..400).map(|n| frame(&vec![n as u8; n * n])).collect();
        for batch in frames.chunks(7) {
            batch.iter().for_each(|frame| end.link.stage(frame.clone()));
            end.link.flush().unwrap();
        }
        let mut received = vec![0; frames.concat().len()];
        tokio::select! {
            read = peer.read_exact(&mut received) => assert!(read.is_ok()),
            (_, why) = end.failure() => panic!("{why}"),
        }
        assert!(received == frames.concat());

        end.link.stage(frames[1].clone());
        drop(end);
        received.clear();
        peer.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, frames[1]);
    }
}

#[tokio::test]
async fn messages_of_any_size_and_number_are_heard_whole_and_in_order() {
    let ([mut near, mut far], _meshes) = pair().await;
    let want = |n: u64| Message::Want(vec![n; if n % 500 == 7 { 300_000 } else { 1 }]);
    let sent: Vec<_> = (0..2_000).map(want).collect();
    sent.iter().for_each(|message| near.link.stage(frame(message)));
    tokio::select! {
        (heard, why) = hear(&mut far.link, sent.len()) => assert!(heard == sent, "{why:?}"),
        (_, why) = near.failure() => panic!("{why}"),
    }
}

#[tokio::test]
async fn a_peer_that_does_not_read_overflows_its_queue_and_is_let_go() {
    let (mebibyte, slice) = (frame(&vec![0_u8; 1 << 20]), Bulk::new(slice(1), false));
    for (second, is_bulk) in [(never(), false), (never(), true), (None, false)] {
        let (End { mut link, mut queue }, _peer) = bare(second).await;
        let mut sends = (0..10_000).map(|_| {
            match is_bulk {
                true => link.stage_bulk(slice.clone()),
                false => link.stage(mebibyte.clone()),
            }
            link.flush()
        });
        assert!(describe(&sends.find_map(Result::err).unwrap()).contains("too far behind"));
        drop(link);
        assert!(queue.recv().await.is_none());
    }
}

#[tokio::test]
async fn either_side_gets_a_connection_for_bulk_data_and_votes_pass_it_while_it_is_paused() {
    for is_from_dialler in [true, false] {
        let (mut ends, _meshes) = pair().await;
        ends.rotate_left(usize::from(!is_from_dialler));
        let [mut from, mut to] = ends;
        to.link.pause_bulk(true);
        (0..1_000).for_each(|first| from.link.stage_bulk(Bulk::new(slice(first), false)));
        let receive = async {
            for turn in 0..50 {
                to.link.stage(frame(&Message::Ping(turn)));
                assert_eq!(hear(&mut to.link, 1).await, (vec![Message::Pong(turn)], None));
                assert!(to.queue.is_empty());
            }
            to.link.pause_bulk(false);
            for first in 0..1_000 {
                assert!(to.bulk().await == slice(first));
            }
        };
        let answer = async {
            while let [Message::Ping(turn)] = hear(&mut from.link, 1).await.0[..] {
                from.link.stage(frame(&Message::Pong(turn)));
            }
        };
        tokio::select! { () = receive => {}, () = answer => panic!("the link failed") }
    }
}

#[tokio::test]
async fn both_connections_fail_together() {
    for ends_bulk in [true, false] {
        let (mut end, votes, mut bulk) = bare_with_bulk().await;
        bulk.write_all(&frame(&slice(1))).await.unwrap();
        bulk.flush().await.unwrap();
        assert!(end.bulk().await == slice(1));
        let (closed, mut other) = if ends_bulk { (bulk, votes) } else { (votes, bulk) };
        drop(closed);
        end.failure().await;
        drop(end.link);
        let _ = other.read_to_end(&mut Vec::new()).await;
        assert!(end.queue.recv().await.is_none());
    }
}

#[tokio::test]
async fn a_leaders_packed_slices_arrive_as_they_were() {
    let ([mut from, mut to], _meshes) = pair().await;
    let transfers: Vec<_> =
        (0..200).map(|_| [rand::random::<[u8; 100]>(), [7; 100]].concat()).collect();
    let chunks = Chunk::pack_up_to(1 << 14, transfers.iter().map(Vec::as_slice));
    let message = Message::Slice(Slice { author: 0, is_to_pass_on: false, first: 1, chunks });
    assert!(super::packing::pack(frame(&message)).len() < 25_000);
    for is_packed in [true, false, true] {
        from.link.stage_bulk(Bulk::new(message.clone(), is_packed));
        tokio::select! {
            heard = to.bulk() => assert!(heard == message),
            (_, why) = from.failure() => panic!("{why}"),
        }
    }
}

#[tokio::test]
async fn a_vote_among_bulk_data_ends_the_link() {
    let (mut end, _votes, mut bulk) = bare_with_bulk().await;
    bulk.write_all(&frame(&Message::Ping(1))).await.unwrap();
    assert!(end.failure().await.1.contains("among bulk data"));
    assert!(end.queue.is_empty());
}

#[tokio::test]
async fn a_link_ends_if_its_bulk_data_has_no_connection_or_a_silent_one() {
    let (mut silent, _votes, _bulk) = bare_with_bulk().await;
    let (mut unopened, _peer) = bare(never()).await;
    unopened.link.stage_bulk(Bulk::new(slice(1), false));
    tokio::time::pause();
    assert!(unopened.failure().await.1.contains("no connection for bulk data"));
    assert!(silent.failure().await.1.contains("gone silent"));
}

/// A portion of an image, with that number for its term. Only the group's crate can name its kind.
fn mates_message(number: u64, bytes: usize) -> group::Message {
    let records = vec![headwater_store::Record::Marks(vec![0; bytes])];
    let as_kind = |kind: u8| decode(&encode(&(kind, number, &records, 0u32))).ok();
    (0..=u8::MAX).find_map(as_kind).unwrap()
}

#[tokio::test]
async fn a_mates_messages_stay_in_order_while_heavy_ones_move_the_connection_to_a_task_and_back() {
    let (End { mut link, mut queue }, far) = bare(None).await;
    let (mut from, mut to) = tokio::io::split(far);
    // The first heavy message is the mate's, and the second this node's.
    let mut expected = VecDeque::from([mates_message(0, HEAVY_BYTES)]);
    let first = frame(&expected[0]);
    tokio::spawn(async move { tokio::io::copy(&mut (&first[..]).chain(&mut from), &mut to).await });
    let (mut returns, mut read_here) = (0, [0; 3]);
    for number in 1.. {
        let mut bytes = 10;
        while let Ok(input) = queue.try_recv() {
            match input {
                Input::FromMate { message, .. } => assert!(Some(message) == expected.pop_front()),
                Input::LinkBack { loan, .. } => {
                    link.take_back(loan).unwrap();
                    returns += 1;
                }
                _ => panic!("the link has failed"),
            }
        }
        let heard = |event| {
            let group::Event::Message { message, .. } = event else { panic!("it is no message") };
            assert!(Some(message) == expected.pop_front());
            read_here[returns] += 1;
            if read_here == [0, 1, 0] {
                bytes = HEAVY_BYTES;
            }
        };
        link.read(heard).unwrap();
        if read_here[2] > 10 {
            break;
        }
        expected.push_back(mates_message(number, bytes));
        link.stage(frame(expected.back().unwrap()));
        // So one is still on its way to the task whenever that gives the connection back.
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        link.flush().unwrap();
    }
}
