//! Cursors stay right while entries come and go.

use std::collections::BTreeSet;

use headwater_format::*;
use headwater_state::State;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

#[test]
fn a_cursor_works_at_any_member_after_its_own_entry_is_spent() {
    let manifest = manifest(100_000, 100_000);
    let address = Address::owner_only(made_up_key(0));
    let mut members = [1, 2].map(|seed| State::new(&manifest, seed));
    let entries = vec![Entry::new(1, address); 3_000];
    let [first, _] = members.each_mut().map(|state| credit(state, entries.clone()));
    let mut unspent: BTreeSet<_> = first.iter().copied().collect();
    let mut rng = StdRng::seed_from_u64(1);
    let (mut seen, mut cursor) = (Vec::new(), None);
    loop {
        let (page, next) =
            members[rng.random_range(0..2)].entries(&address, Asset::COIN, cursor, 50);
        assert!(page.iter().all(|(id, _)| unspent.contains(id)));
        seen.extend(page.iter().map(|(id, _)| *id));
        cursor = next;
        if cursor.is_none() {
            break;
        }
        // The new entries take over the spent ones' slots.
        let victims = first.sample(&mut rng, 10).chain(seen.last());
        let bodies: Vec<_> = (victims.filter(|id| unspent.remove(id)))
            .map(|id| Body::new(vec![*id], vec![Output::new(1, address)]))
            .collect();
        unspent.extend(bodies.iter().map(|body| EntryId::of_output(body.id(), 0)));
        let lane: Vec<_> = bodies.into_iter().map(|body| unsigned(body, [address.owner])).collect();
        members
            .iter_mut()
            .for_each(|state| assert_eq!(replay_lane(state, &lane).results.skipped, []));
    }
    let distinct: BTreeSet<_> = seen.iter().copied().collect();
    assert_eq!(distinct.len(), seen.len());
    assert!(distinct.is_superset(&unspent));
}

#[test]
fn odd_cursors_and_limits_are_harmless() {
    let mut state = State::new(&manifest(100, 100), 0);
    let address = Address::owner_only(made_up_key(0));
    let ids = credit(&mut state, vec![Entry::new(5, address); 2]);
    assert_eq!(state.entries(&address, Asset::COIN, Some(u64::MAX), usize::MAX), (vec![], None));
    assert_eq!(
        state.entries(&address, Asset::COIN, None, 2),
        (vec![(ids[0], 5), (ids[1], 5)], None)
    );
    assert_eq!(all_pages(|after| state.entries(&address, Asset::COIN, after, 0)).len(), 2);
    let with_account = Address { account: Some(PublicKey::default()), ..address };
    assert_eq!(state.entries(&with_account, Asset::COIN, None, 9), (vec![], None));
    assert_eq!(state.accounts(&made_up_key(1), Asset::COIN, Some(3), 9), (vec![], None));
}
