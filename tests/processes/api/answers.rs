use std::time::Duration;

use anyhow::ensure;
use headwater_client::api::{ErrorCode, Follow, PaymentKind, PaymentsQuery, ServerFrame, Status};
use headwater_client::{Error, StreamReceiver, api::Condition};
use headwater_devnet::wait_for;
use headwater_format::{
    Answer, EntryId, Flaw, Invalid, Output, Refusal, Rejection, Transfer, encode,
};

use super::{first_entry, funds_key, spend};
use crate::support::{DEPOSIT, Net, member, spec};

const LONG_WAIT: Duration = Duration::from_secs(60);

#[tokio::test]
async fn each_of_the_five_answers_means_what_it_says() {
    let net = Net::funded(spec(3)).await;
    let [here, there] = [0, 1].map(|index| net.client(member(index)).unwrap());
    let (input, key, payee) =
        (first_entry(&net, 0).await, funds_key(&net, 0), net.address(member(1)));
    let good = spend(input, DEPOSIT, payee, key);
    let refused = |why| Answer::Refused(Refusal::Invalid(why));
    assert_eq!(there.lookup(good.id()).await.unwrap(), Answer::Unknown);
    for (bytes, expected) in [
        (b"junk".to_vec(), Answer::Rejected(Rejection::Malformed(Flaw::Undecodable))),
        (Vec::new(), Answer::Rejected(Rejection::Malformed(Flaw::Undecodable))),
        (encode(&spend(input, DEPOSIT + 1, payee, key)), Answer::Rejected(Rejection::Unbalanced)),
        (encode(&spend(input, DEPOSIT, payee, funds_key(&net, 1))), refused(Invalid::BadWitness)),
        (encode(&spend(EntryId([1; 32]), 1, payee, key)), refused(Invalid::InputMissing)),
    ] {
        let outcome = || async {
            let answer = here.submit(&bytes, LONG_WAIT).await?;
            ensure!(answer != Answer::Refused(Refusal::Stalled), "the machine is slow");
            Ok(answer)
        };
        assert_eq!(wait_for(None, outcome).await.unwrap(), expected);
    }

    let Waiting { input, good, mut receiver, feed_items } = leave_waiting(&net, input).await;
    assert_eq!(here.lookup(good.id()).await.unwrap(), Answer::Pending);
    // The silent peer may be the only honest one, and be linked to this member's successor.
    let Err(Error::Api(error)) = here.balance(&payee).await else { panic!("one peer's word") };
    assert_eq!(error.code, ErrorCode::Stalled);
    assert!(error.waiting_for.unwrap().contains(&2));
    let feed = here.payments(&payee, &PaymentsQuery::default()).await.unwrap();
    assert!(feed.payments.len() == feed_items && !feed.caught_up, "{feed:?}");

    net.member(member(2)).resume();
    let snapshot = net.save(member(1), &good).await.unwrap();
    let saved = ServerFrame::Answers(vec![(1, Answer::Saved { snapshot })]);
    assert_eq!(receiver.next().await.unwrap(), saved);
    let rival = encode(&spend(input, DEPOSIT, net.address(member(2)), key));
    let spent = Answer::Rejected(Rejection::Spent { by: good.id() });
    assert_eq!(there.submit(&rival, LONG_WAIT).await.unwrap(), spent);
}

#[tokio::test]
async fn a_pipelined_chain_is_saved_in_order_and_its_snapshots_stream() {
    let net = Net::funded(spec(2)).await;
    let (mut input, own) = (first_entry(&net, 0).await, net.address(member(0)));
    let chain: Vec<_> = (0..500)
        .map(|tag| {
            let transfer = spend(input, DEPOSIT, own, funds_key(&net, 0));
            input = EntryId::of_output(transfer.id(), 0);
            (tag, encode(&transfer))
        })
        .collect();
    let (mut sender, mut receiver) = net.client(member(0)).unwrap().stream().await.unwrap();
    sender.follow(Follow { after: Some(0), newest_only: false }).await.unwrap();
    for part in chain.chunks(7) {
        sender.submit(part).await.unwrap();
    }
    let (mut saved, mut streamed, mut applied) = (0, 0, 0);
    while saved < chain.len() || applied < chain.len() {
        match receiver.next().await.unwrap() {
            ServerFrame::Answers(answers) => {
                for (_, answer) in answers.iter().filter(|(_, it)| *it != Answer::Pending) {
                    assert!(matches!(answer, Answer::Saved { .. }), "{answer:?}");
                    saved += 1;
                }
            }
            ServerFrame::Snapshots(certificates) => {
                for certificate in certificates {
                    certificate.verify(&net.plan().manifests[0]).unwrap();
                    assert!(certificate.number() > streamed);
                    streamed = certificate.number();
                    applied += certificate.header.transfer_count as usize;
                }
            }
        }
    }
    assert_eq!((saved, applied), (chain.len(), chain.len()));
}

#[tokio::test]
async fn the_feed_resumes_at_any_member_and_wakes_a_waiting_reader() {
    let net = Net::funded(spec(2)).await;
    let (payer, payee) = (net.address(member(0)), net.address(member(1)));
    let invoice = Output { reference: b"invoice 7".into(), ..Output::new(5, payee) };
    net.pay(member(0), invoice).await.unwrap();
    net.send(1, 0, 2).await;

    let (mut from, mut seen) = (None, Vec::new());
    for turn in 0.. {
        let query = PaymentsQuery { from: from.clone(), limit: Some(1), ..Default::default() };
        let page = net.client(member(turn % 2)).unwrap().payments(&payee, &query).await.unwrap();
        from = Some(page.payments.first().map_or(page.next, |item| item.cursor.clone()));
        if page.payments.is_empty() && page.caught_up {
            break;
        }
        seen.extend(page.payments.into_iter().map(|item| (item.amount, item.kind)));
    }
    use PaymentKind::{Change, Deposit, Received, Spent};
    let [(DEPOSIT, Deposit { .. }), (5, received), (5, Spent { .. }), (3, Change { .. })] =
        &seen[..]
    else {
        panic!("{seen:?}")
    };
    assert!(matches!(received, Received { reference, from, .. }
        if reference == b"invoice 7" && *from == [payer]));

    let query = PaymentsQuery { from, wait_ms: Some(60_000), ..Default::default() };
    let client = net.client(member(1)).unwrap();
    let (page, snapshot) = tokio::join!(client.payments(&payee, &query), net.send(0, 1, 9));
    let news = page.unwrap().payments;
    assert_eq!((news.len(), news[0].amount, news[0].snapshot), (1, 9, snapshot));
}

/// A payment from member 0 to member 1, pending under tag 1 while member 2 is frozen.
struct Waiting {
    input: EntryId,
    good: Transfer,
    receiver: StreamReceiver,
    /// How many the payee's feed has.
    feed_items: usize,
}

/// Members seal a few empty rounds after traffic. If member 2 froze in one, reads would rightly
/// stall, so then the payment is let through, paid back, and made again.
async fn leave_waiting(net: &Net, mut input: EntryId) -> Waiting {
    let (here, [own, payee]) =
        (net.client(member(0)).unwrap(), [0, 1].map(|it| net.address(member(it))));
    for attempt in 0..20 {
        let good = spend(input, DEPOSIT, payee, funds_key(net, 0));
        let (mut sender, mut receiver) = here.stream().await.unwrap();
        freeze(net, 2).await;
        sender.submit(&[(1, encode(&good))]).await.unwrap();
        let answer = receiver.next().await.unwrap();
        let is_stalled = |it: &Status| it.condition == Condition::Stalled && it.waiting_for == [2];
        let status = net.wait_for_status(member(0), is_stalled).await;
        let was_refused =
            answer == ServerFrame::Answers(vec![(1, Answer::Refused(Refusal::Stalled))]);
        if status.signed == status.saved && !was_refused {
            assert_eq!(answer, ServerFrame::Answers(vec![(1, Answer::Pending)]));
            return Waiting { input, good, receiver, feed_items: 1 + 2 * attempt };
        }
        net.member(member(2)).resume();
        net.save(member(0), &good).await.unwrap();
        let back = spend(EntryId::of_output(good.id(), 0), DEPOSIT, own, funds_key(net, 1));
        net.save(member(0), &back).await.unwrap();
        input = EntryId::of_output(back.id(), 0);
    }
    panic!("member 2 was always in the middle of a round");
}

/// A signal only asks: on a busy machine a thread can run on for long enough to seal.
async fn freeze(net: &Net, index: usize) {
    let process = net.member(member(index));
    process.pause();
    let is_frozen = || async {
        for task in std::fs::read_dir(format!("/proc/{}/task", process.pid().unwrap()))? {
            ensure!(
                std::fs::read_to_string(task?.path().join("stat"))?.contains(") T "),
                "running"
            );
        }
        Ok(())
    };
    wait_for(None, is_frozen).await.unwrap();
}
