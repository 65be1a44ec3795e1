//! Rounds and images of release 0.4 give what they gave then.

use headwater_format::*;
use headwater_state::State;

use crate::fixture::*;
use crate::traffic::Traffic;

/// Written by that release: random rounds of a head that is often full, the image after one of
/// them, and the last header's hash. A checkpoint is pending at the end.
const STORED: &[u8] = include_bytes!("../version-1.bin");

fn stored() -> (Vec<RoundInputs>, Vec<Vec<u8>>, Hash) {
    decode(STORED).unwrap()
}

pub fn old_image() -> (Manifest, Vec<Vec<u8>>) {
    (manifest(40, 30), stored().1)
}

#[test]
fn members_that_replayed_and_that_loaded_an_old_image_agree_before_and_after_the_upgrade() {
    let ((rounds, image_1, hash), manifest) = (stored(), old_image().0);
    let mut members = [State::new(&manifest, 1), restore(&manifest, 2, &image_1).unwrap()];
    let mut traffic = Traffic::new(&manifest, 1, 30, 5);
    for inputs in rounds {
        let results = traffic.model.run(&inputs, |at, _| inputs.forged.contains(&at));
        for state in members.iter_mut().filter(|state| state.header().number < inputs.number) {
            assert_eq!(state.replay(inputs.clone()).results, results);
        }
    }
    let progress = |state: &State| (state.header().hash(), frozen(state));
    assert_eq!(members.each_ref().map(progress), [(hash, None); 2]);

    // The pending checkpoint gives way to a new one at once.
    let round = members.each_mut().map(|state| replay_lane(state, &[vec![0]]));
    traffic.model.run(&round[0].inputs, |_, _| false);
    assert_eq!(members[0].pending_checkpoint(), Some(round[0].header.number));
    let [first, second] = members.each_mut().map(image);
    assert!(first == second && first[0][0] == 3);
    members[1] = restore(&manifest, 3, &first).unwrap();
    for _ in 0..50 {
        let (inputs, results) = traffic.next_round(&members[0]);
        let [first, second] = members.each_mut().map(|state| state.replay(inputs.clone()));
        assert_eq!((&first, &first.results), (&second, &results));
    }
}
