//! The feed of payments.

use headwater_format::*;
use headwater_store::{Cursor, HistoryError, Movement, MovementKind, Party};

use crate::head::*;
use crate::model::{key, saved};

const DESK: u8 = 42;

fn desk() -> Address {
    Address { account: Some(key(DESK).public()), ..address(BOB) }
}

fn withdrawal(amount: u64, to: u8) -> Output {
    Output { to_main_ledger: true, ..Output::new(amount, address(to)) }
}

/// Six rounds, with change, references, two payers at once, withdrawals and a skipped transfer.
fn busy_head() -> Head {
    let mut head = Head::new();
    for coins in head.coins.clone().chunks(4) {
        let bobs = head.deposit(vec![Entry::new(7, address(BOB))]);
        let invoice = Output { reference: b"invoice".to_vec(), ..Output::new(30, desk()) };
        let outputs = vec![invoice, withdrawal(5, 50), Output::new(165, address(ALICE))];
        let split = by_alice(Body::new(coins[..2].to_vec(), outputs));
        let outputs = vec![withdrawal(6, BOB), Output::new(100, desk()), withdrawal(1, 50)];
        let joint = Body::new(vec![coins[2], bobs[0]], outputs).sign([&key(ALICE), &key(BOB)]);
        head.save(&[&split, &split, &joint, &by_alice(pay(&coins[3..], 100, BOB))]);
    }
    head.restart();
    head
}

fn read_all(head: &Head, party: Party, limit: usize, last: u64) -> Vec<Movement> {
    let (mut all, mut cursor) = (Vec::new(), Cursor::default());
    loop {
        let page = head.db.payments(party, cursor, limit, saved(last)).unwrap();
        assert!(page.movements.len() <= limit);
        all.extend(page.movements);
        cursor = page.next.to_string().parse().unwrap();
        if page.caught_up {
            assert_eq!(cursor, Cursor::start_of(last + 1));
            return all;
        }
    }
}

#[test]
fn movements_add_up_to_the_balance() {
    let head = busy_head();
    let total = |party| read_all(&head, party, 1000, 6).iter().map(Movement::change).sum::<i128>();
    for address in [address(ALICE), address(BOB), desk(), address(50)] {
        assert_eq!(
            total(Party::Address(address)),
            head.state.balance(&address, Asset::COIN).0.into()
        );
    }
    let bob = key(BOB).public();
    assert_eq!(total(Party::Owner(bob)), head.state.owner_total(&bob, Asset::COIN).into());
    assert_eq!(total(Party::Everyone), head.state.header().held() as i128);
}

#[test]
fn pages_of_any_size_give_the_same_movements_with_the_same_cursors() {
    let head = busy_head();
    let all = read_all(&head, Party::Everyone, 1000, 6);
    assert!(all.is_sorted_by(|a, b| a.cursor < b.cursor));
    for limit in 1..8 {
        assert_eq!(read_all(&head, Party::Everyone, limit, 6), all);
    }
    let own = read_all(&head, Party::Address(desk()), 3, 6);
    assert!(own.iter().eq(all.iter().filter(|movement| movement.address == desk())));
    let rest = head.db.payments(Party::Address(desk()), own[0].cursor.after(), 99, saved(6));
    assert_eq!(rest.unwrap().movements, own[1..]);
    assert!(read_all(&head, Party::Everyone, 9, 3).iter().all(|it| it.cursor.snapshot <= 3));

    let MovementKind::Received { entry, reference, from, .. } = &own[0].kind else { panic!() };
    assert_eq!((&reference[..], &from[..]), (&b"invoice"[..], &[address(ALICE)][..]));
    assert!(head.state.entries(&desk(), Asset::COIN, None, 99).0.contains(&(*entry, 30)));
    assert_eq!(own[0].time_ms, 2000);
}

#[test]
fn only_what_an_address_gains_from_a_transfer_is_new_money() {
    // Alice pays in 100 and Bob 7. Each case has her outputs, and her new money.
    for (amounts, gain) in
        [(&[60][..], 0), (&[100], 0), (&[105], 5), (&[4, 100], 4), (&[50, 56], 6)]
    {
        let mut head = Head::new();
        let bobs = head.deposit(vec![Entry::new(7, address(BOB))]);
        let mut outputs = vec![Output::new(107 - amounts.iter().sum::<u64>(), desk())];
        outputs.extend(amounts.iter().map(|&amount| Output::new(amount, address(ALICE))));
        let joint = Body::new(vec![head.coins[0], bobs[0]], outputs).sign([&key(ALICE), &key(BOB)]);
        let last = head.save(&[&joint]);
        let all = read_all(&head, Party::Address(address(ALICE)), 1, last);
        assert!(all.is_sorted_by(|a, b| a.cursor < b.cursor));
        let total = |wanted: bool| -> u64 {
            let amount = |movement: &Movement| match movement.kind {
                MovementKind::Received { is_change, .. } if is_change == wanted => movement.amount,
                _ => 0,
            };
            all.iter().map(amount).sum()
        };
        assert_eq!((total(false), total(true) + gain), (gain, amounts.iter().sum()), "{amounts:?}");
    }
}

#[test]
fn withdrawals_carry_their_numbers_for_payers_and_payees() {
    let head = busy_head();
    let unpaid = head.state.unpaid();
    for (party, count) in [(ALICE, 15), (BOB, 10), (50, 10)] {
        let movements = read_all(&head, Party::Address(address(party)), 1, 6);
        let withdrawals = movements.iter().filter_map(|movement| match movement.kind {
            MovementKind::Withdrawal { number, .. } => Some((number as usize, movement)),
            _ => None,
        });
        let checked = withdrawals.inspect(|&(number, &Movement { amount, address, .. })| {
            assert_eq!(unpaid[number], Entry::new(amount, address));
        });
        assert_eq!(checked.count(), count);
    }
}

#[test]
fn a_feed_never_jumps_a_hole() {
    let mut head = busy_head();
    head.forget();
    let last = head.save(&[]);
    let read = |from| head.db.payments(Party::Everyone, Cursor::start_of(from), 9, saved(last));
    assert!(matches!(read(6), Err(HistoryError::NotHereYet)));
    assert!(read(7).unwrap().caught_up && read(u64::MAX).unwrap().caught_up);
}

#[test]
fn a_round_has_the_topic_of_each_party_that_it_moves_and_of_no_stranger() {
    let head = busy_head();
    let owners = [ALICE, BOB, 50, 77].map(|it| Party::Owner(key(it).public()));
    for party in owners.into_iter().chain([Party::Address(desk()), Party::Account(desk())]) {
        let (topics, moved) = (head.db.topics_of_party(party), read_all(&head, party, 1000, 6));
        for number in 1..=6 {
            let is_named = head.db.topics_in(number).unwrap().any(|it| topics.contains(&it));
            assert_eq!(is_named, moved.iter().any(|it| it.cursor.snapshot == number));
        }
    }
}

#[test]
fn a_part_gives_the_same_movements_and_bytes_as_the_log() {
    let mut head = busy_head();
    let read = |head: &Head| {
        let parties = [address(ALICE), address(BOB), desk(), address(50)].map(Party::Address);
        let rounds: Vec<_> = (1..=6).map(|it| head.db.encoded_proven_round(it).unwrap()).collect();
        (parties.map(|party| read_all(head, party, 2, 6)), rounds)
    };
    let logged = read(&head);
    head.db.flush_history().unwrap();
    head.restart();
    assert_eq!(read(&head), logged);
    assert_eq!(logged.1[2].0, encode(&head.db.applied_round(3).unwrap()));
}
