//! A book's links and an account's feed, from the log and from history.

use headwater_api::SavedLink;
use headwater_format::*;
use headwater_store::{Bookmark, Cursor, Horizon, Party, movements, old_reads_of_this_thread};

use crate::head::{ALICE, BOB, Head, address, by_alice, pay};
use crate::model::{MANIFEST, key};

struct Book {
    owner: u8,
    ids: Vec<TransferId>,
}

impl Book {
    fn of(owner: u8) -> Self {
        Self { owner, ids: Vec::new() }
    }

    fn link(&mut self, inputs: Vec<EntryId>, outputs: Vec<Output>) -> Transfer {
        let (book, last) = (address(self.owner), self.ids.last().copied().unwrap_or_default());
        let link = Link::new(book, book, vec![7; 17]);
        let body = link.into_body(MANIFEST.head_id(), last, inputs, outputs);
        self.ids.push(body.id());
        body.sign([&key(self.owner)])
    }

    fn extend(&mut self, count: usize) -> Vec<Transfer> {
        (0..count).map(|_| self.link(Vec::new(), Vec::new())).collect()
    }

    /// All that follows its first `known` links, in pages of `limit`.
    fn read(&self, head: &Head, known: usize, limit: usize) -> Vec<SavedLink> {
        let (book, mut found) = (address(self.owner), Vec::<SavedLink>::new());
        let mut last = known.checked_sub(1).map(|index| self.ids[index]).unwrap_or_default();
        let tip = |last| EntryId::of_tip(MANIFEST.head_id(), &book, last);
        while let Some(from) = head.db.link_at(tip(last), newest(head)).unwrap() {
            found.extend(head.db.links(book, from, limit, newest(head)).unwrap().links);
            last = found.last().unwrap().body.id();
        }
        found
    }
}

fn newest(head: &Head) -> Horizon {
    Horizon { saved: head.state.header().number, settled: false }
}

fn save(head: &mut Head, transfers: &[Transfer]) -> u64 {
    let number = head.save(&transfers.iter().collect::<Vec<_>>());
    assert_eq!(head.state.header().transfer_count as usize, transfers.len());
    number
}

#[test]
fn pages_of_any_size_give_a_book_from_any_link() {
    let (mut head, mut alices, mut bobs) = (Head::of_version_3(), Book::of(ALICE), Book::of(BOB));
    let out = |amount| Output { to_main_ledger: true, ..Output::new(amount, address(BOB)) };
    for (round, coins) in head.coins.clone().chunks(2).take(4).enumerate() {
        // Several slices, which the two books share.
        let mixed = alices.extend(150).into_iter().zip(bobs.extend(150));
        let mut transfers: Vec<_> = mixed.flat_map(<[_; 2]>::from).collect();
        transfers.insert(round * 90, by_alice(Body::new(vec![coins[0]], vec![out(100)])));
        transfers.push(alices.link(vec![coins[1]], vec![out(40), out(60)]));
        save(&mut head, &transfers);
    }
    let check = |head: &Head| {
        for (known, limit) in [(0, 10_000), (0, 97), (151, 151), (590, 1), (604, 1)] {
            let found = alices.read(head, known, limit);
            assert!(found.iter().map(|it| it.body.id()).eq(alices.ids[known..].iter().copied()));
        }
        let whole = alices.read(head, 0, 200);
        let numbers = whole.iter().filter_map(|it| Some((it.snapshot, it.first_withdrawal?)));
        // A link's two withdrawals are one list, and take one number.
        assert_eq!(Vec::from_iter(numbers), [(2, 1), (3, 3), (4, 5), (5, 7)]);
    };
    check(&head);
    head.db.flush_history().unwrap();
    head.keep_up();
    head.restart();
    assert!(head.db.rounds().start > 2, "the start of the book is only in history");
    check(&head);
}

#[test]
fn reading_a_book_reads_no_block_of_other_traffic() {
    let (mut head, mut alices, mut bobs) = (Head::of_version_3(), Book::of(ALICE), Book::of(BOB));
    for round in 0..40 {
        let mut transfers = bobs.extend(400);
        transfers.extend(alices.extend(usize::from(round % 15 == 0)));
        save(&mut head, &transfers);
        head.keep_up();
    }
    head.db.flush_history().unwrap();
    head.restart();
    let blocks_read = |book: &Book| {
        let (before, from) = (old_reads_of_this_thread(), Bookmark { snapshot: 1, tip: None });
        let page = head.db.links(address(book.owner), from, usize::MAX, newest(&head)).unwrap();
        assert_eq!(page.links.len(), book.ids.len().min(10_000));
        old_reads_of_this_thread() - before
    };
    // One block for a link, and one for its round's header.
    assert!(blocks_read(&alices) <= 2 * 3);
    assert!(blocks_read(&bobs) >= 20);
}

#[test]
fn an_accounts_feed_has_its_sub_accounts_in_one_order() {
    let (mut head, bob) = (Head::of_version_3(), address(BOB));
    for (coin, number) in head.coins.clone().into_iter().zip([0, 1, 1, 2, 0].into_iter().cycle()) {
        head.deposit(vec![Entry::new(5, bob.sub_account(3))]);
        save(&mut head, &[]);
        let mut body = pay(&[coin], 100, BOB);
        body.outputs[0].address.number = number;
        save(&mut head, &[by_alice(body)]);
    }
    let [plain, sub, deposits] = [0, 1, 3].map(|number| Party::Address(bob.sub_account(number)));
    let check = |head: &Head| {
        for (party, count) in [(Party::Account(bob), 40), (plain, 8), (sub, 8), (deposits, 20)] {
            let rounds = (1..=newest(head).saved).map(|it| head.db.applied_round(it).unwrap());
            let all = rounds.flat_map(|round| movements(&round, party).collect::<Vec<_>>());
            let page = head.db.payments(party, Cursor::default(), 100, newest(head)).unwrap();
            assert_eq!((page.movements.len(), page.movements), (count, all.collect()));
        }
    };
    check(&head);
    head.db.flush_history().unwrap();
    head.restart();
    check(&head);
}

#[test]
fn a_round_that_makes_or_ends_an_offer_changes_each_balance_as_the_state_has_it() {
    let (mut head, alice) = (Head::of_version_3(), address(ALICE));
    let price = Some(Price { asset: Asset::COIN, amount: 1 });
    let offer = Some(Offer { taker: address(BOB), price, until: None }.into());
    let mut book = Book::of(ALICE);
    let made = book.link(vec![head.coins[0]], vec![Output { offer, ..Output::new(100, alice) }]);
    let (entry, terms) = (EntryId::of_output(made.id(), 0), &made.body.outputs[0]);
    let taken = Offered::new(entry, terms.entry(), *terms.offer.clone().unwrap());
    let ending = Link::new(alice, alice, vec![]).taking(Some(taken));
    let back = vec![Output::new(100, alice)];
    let ended = by_alice(ending.into_body(MANIFEST.head_id(), made.id(), vec![entry], back));
    let held = |head: &Head| {
        let total = head.state.owner_total(&alice.owner, Asset::COIN);
        [head.state.balance(&alice, Asset::COIN).0, total].map(i128::from)
    };
    for transfer in [made, ended] {
        let (before, number) = (held(&head), save(&mut head, &[transfer]));
        let round = head.db.applied_round(number).unwrap();
        for (at, party) in
            [Party::Address(alice), Party::Owner(alice.owner)].into_iter().enumerate()
        {
            assert_eq!(party.change_in(&round, Asset::COIN), held(&head)[at] - before[at]);
        }
    }
}
