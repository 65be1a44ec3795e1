//! No caller's pending ids take the room of all.

use headwater_book::*;
use headwater_format::{Address, HeadId, Output, SecretKey};

use crate::journal::{Contents, Kind};

/// With its account, and the folder that it is in.
pub fn new_wallet() -> (super::Wallet, Address, tempfile::TempDir) {
    let (folder, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
    let address = Address::owner_only(key.public());
    let (signers, disowned) = (vec![Signer::new(key, address)], Vec::new());
    let config =
        Config { role: Role::Service, signers, seed: 1, may_have_forgotten: false, disowned };
    let contents =
        Contents::open(folder.path(), Some(HeadId([1; 32])), Kind::Service(&[])).unwrap();
    (Engine::new(config, contents.cache, Vec::new()).unwrap(), address, folder)
}

#[test]
fn a_lone_order_finds_room_beside_its_accounts_batches_and_leaves_room_for_other_accounts() {
    let (mut wallet, account, _folder) = new_wallet();
    let mut ids = 0..;
    let mut count_taken = |from: Address, is_lone| {
        let action = Action::Pay(Order::new(from, Output::new(5, account)));
        let is_taken = |id: &u32| {
            let request = Request::new(id.to_string(), action.clone());
            wallet.request(Request { is_lone, ..request }).unwrap().is_ok()
        };
        ids.by_ref().take_while(is_taken).count()
    };
    assert_eq!([false, true].map(|it| count_taken(account, it)), [MAX_PENDING, MAX_PENDING / 8]);
    assert_eq!(count_taken(account.sub_account(1), false), 128);
}

#[test]
fn one_callers_cancellations_leave_room_for_the_others() {
    let (mut wallet, address, _folder) = new_wallet();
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

#[test]
fn a_token_is_taken_away_however_full_the_wallet_is() {
    let (mut wallet, account, _folder) = new_wallet();
    for id in 0..2 * MAX_PENDING as u32 {
        let order = Order::new(account.sub_account(1 + id / 128), Output::new(5, account));
        assert!(wallet.request(Request::new(id.to_string(), Action::Pay(order))).unwrap().is_ok());
    }
    let change = wallet.begin_change(&account.sub_account(1), 60_000, 0);
    let mut cancel = |id| {
        let request = Request { created_at_ms: Some(60_000), ..Request::new(id, Action::Cancel) };
        wallet.request(request).unwrap().err()
    };
    assert_eq!([cancel("rent".into()), cancel(change.text())], [Some(Refusal::Busy), None]);
}
