//! Rounds wait while a client's read has the state. So no read may visit more records in a larger one.

use std::cell::Cell;

use headwater_format::*;

use crate::State;
use crate::records::Charge;

const LIMIT: usize = 100;
/// A cursor is reached from a signpost, and the way from one is a matter of chance.
const CURSORS: u64 = 200;

thread_local!(static VISITS: Cell<u64> = const { Cell::new(0) });

pub fn count_visit() {
    VISITS.set(VISITS.get() + 1);
}

fn key(number: u32) -> PublicKey {
    PublicKey(hash_of("key", &number).0)
}

/// One firm has `size` each of entries at one address, sub-accounts, accounts and offers. As many
/// other owners each have an entry, and an offer that is older than the firm's.
fn state_of(size: u32, firm: Address) -> State {
    let secret = |seed| SecretKey::from_seed([seed; 32]);
    let cards = [1, 2].map(|it| MemberCard::new(&secret(it), &secret(10 + it), &secret(20 + it)));
    let manifest = Manifest::new(<_>::default(), <_>::default(), Terms::default(), cards.into());
    let (mut state, mut made) = (State::new(&manifest, 1), 0_u32);
    let mut add = |address: &dyn Fn(u32) -> Address, is_offer: bool| {
        for number in 1..=size {
            let offer = Offer { taker: Address::owner_only(key(1)), price: None, until: None };
            let (entry, offer) = (Entry::new(1, address(number)), is_offer.then(|| offer.into()));
            made += 1;
            state.book.add(&EntryId(key(made).0), &HeadEntry { entry, offer }, Charge::NONE);
        }
    };
    add(&|_| firm, false);
    add(&|it| firm.sub_account(it), false);
    add(&|it| Address::new(firm.owner, Some(key(it))), false);
    add(&|it| Address::owner_only(key(it)), false);
    add(&|it| Address::owner_only(key(it)), true);
    add(&|it| firm.sub_account(it), true);
    add(&|_| firm, true);
    state.book.close_round(&mut state.header);
    state.book.write_root(&mut state.header);
    state
}

fn visits(size: u32) -> Vec<(&'static str, u64)> {
    let (firm, coin) = (Address::owner_only(key(0)), Asset::COIN);
    let (state, owner) = (state_of(size, firm), &firm.owner);
    let count = |name, read: &dyn Fn(Option<u64>)| {
        VISITS.set(0);
        (0..CURSORS).for_each(|it| read(Some(it * u64::from(size) / CURSORS)));
        (name, VISITS.get() / CURSORS)
    };
    vec![
        count("balance", &|_| _ = state.balance(&firm, coin)),
        count("account_balance", &|_| _ = state.account_balance(&firm, coin)),
        count("owner_total", &|_| _ = state.owner_total(owner, coin)),
        count("an entry", &|_| _ = state.entry(&EntryId(key(size).0)).unwrap()),
        count("an offer", &|_| _ = state.entry(&EntryId(key(7 * size).0)).unwrap()),
        count("entries", &|after| _ = state.entries(&firm, coin, after, LIMIT)),
        count("addresses", &|after| _ = state.addresses(owner, coin, after, LIMIT)),
        count("accounts", &|after| _ = state.accounts(owner, coin, after, LIMIT)),
        count("an address's offers", &|after| _ = state.offers(&firm, false, after, LIMIT)),
        count("an account's offers", &|after| _ = state.offers(&firm, true, after, LIMIT)),
        count("an owner's offers", &|after| _ = state.offers_made_by(owner, after, LIMIT)),
        count("page_of", &|_| _ = state.page_of(&key(size / 2), coin).unwrap()),
    ]
}

#[test]
fn no_read_visits_many_more_records_in_a_state_of_ten_times_the_size() {
    for ((read, usual), (_, tenfold)) in visits(25_600).into_iter().zip(visits(256_000)) {
        println!("{read}: {usual}, and then {tenfold}");
        assert!(usual > 0 && tenfold < 4 * usual, "{read}: {usual}, and then {tenfold}");
    }
}
