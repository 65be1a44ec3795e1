//! No caller's pending ids take the room of all.

use headwater_book::*;
use headwater_format::{Address, HeadId, Output, SecretKey};

use crate::journal::{Contents, Kind};

#[test]
fn one_callers_cancellations_leave_room_for_the_others() {
    let (folder, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
    let address = Address::owner_only(key.public());
    let (signers, disowned) = (vec![Signer::new(key, address)], Vec::new());
    let config =
        Config { role: Role::Service, signers, seed: 1, may_have_forgotten: false, disowned };
    let contents =
        Contents::open(folder.path(), Some(HeadId([1; 32])), Kind::Service(&[])).unwrap();
    let mut wallet = Engine::new(config, contents.cache, Vec::new()).unwrap();
    let mut is_taken = |id: String, action, caller| {
        let (created_at_ms, senders) =
            (Some(60_000), vec![headwater_book::Sender::listed([caller; 32])]);
        wallet
            .request(Request { created_at_ms, senders, ..Request::new(id, action) })
            .unwrap()
            .is_ok()
    };
    let taken =
        (0..).take_while(|number: &u32| is_taken(number.to_string(), Action::Cancel, 1)).count();
    assert_eq!(taken, MAX_PENDING);
    assert!(is_taken("rent".into(), Action::Pay(Order::new(address, Output::new(5, address))), 2));
    assert!(is_taken("regretted".into(), Action::Cancel, 2));
}
