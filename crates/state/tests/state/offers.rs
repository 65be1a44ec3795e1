//! Entries that carry offers, through reads, lanes and images.

use headwater_format::*;
use headwater_state::{Objection, OwnLane, State, recall_checks};

use crate::fixture::*;

const BOND: Asset = Asset(7);
/// More than one piece of an image holds.
const OFFERS: usize = 300;

#[test]
fn offers_stay_in_the_image_of_their_round_and_their_taker_alone_can_see_them() {
    let manifest = manifest(100_000, OFFERS as u64);
    let (mut state, head) = (State::new(&manifest, 0), manifest.head_id());
    let [maker, taker, stranger] = [1, 2, 3].map(|it| Address::owner_only(made_up_key(it)));
    let bond = |address| Entry { amount: 2, address, asset: BOND };
    let bonds = credit(&mut state, vec![bond(maker); OFFERS]);
    let cash = credit(&mut state, vec![Entry::new(9, taker); OFFERS]);
    let link = |from: Address, last: &mut TransferId, takes, inputs, outputs| {
        let body =
            Link::new(from, from, Vec::new()).taking(takes).into_body(head, *last, inputs, outputs);
        *last = body.id();
        unsigned(body, [from.owner])
    };
    let offer = Offer { taker, price: Some(Price { asset: Asset::COIN, amount: 9 }), until: None };
    let (mut made, mut taken, mut tips) = (Vec::new(), Vec::new(), [TransferId::default(); 2]);
    for (given, price) in bonds.into_iter().zip(cash) {
        let output = Output { offer: Some(offer.into()), ..bond(maker).into() };
        made.push(link(maker, &mut tips[0], None, vec![given], vec![output]));
        let inputs = vec![EntryId::of_output(tips[0], 0), price];
        taken.push(link(
            taker,
            &mut tips[1],
            Some(Offered::new(inputs[0], bond(maker), offer)),
            inputs,
            vec![Output::new(9, maker), bond(taker).into()],
        ));
    }
    assert_eq!(replay_lane(&mut state, &made).results.skipped, []);
    assert_eq!((state.balance(&maker, BOND), state.owner_total(&maker.owner, BOND)), ((0, 0), 600));
    assert_eq!(all_pages(|after| state.offers(&taker, false, after, 99)).len(), OFFERS);

    let mut inputs = empty_round(state.header(), 0);
    fill_lane(&mut inputs, 0, &taken);
    let first = &recall_checks(&inputs)[0];
    let judge = |by| OwnLane::new(0).judge(&state.excerpt(&[first]), 0, first, Some(&[by]), 0);
    assert_eq!(
        [taker, stranger].map(judge),
        [Ok(()), Err(Objection::Invalid(Invalid::InputMissing))]
    );

    let round = state.replay(inputs);
    assert_eq!(round.results.skipped, []);
    assert_eq!(
        restore(&manifest, 1, &image(&mut state)).unwrap().replay(round.inputs.clone()),
        round
    );
    let mut payouts: Vec<_> =
        state.page(0).unwrap().owners.iter().map(OwnerTotal::payout).collect();
    payouts.sort_by_key(|it| it.asset);
    assert_eq!(payouts, [Entry::new(2_700, maker), Entry { amount: 600, ..bond(taker) }]);
}
