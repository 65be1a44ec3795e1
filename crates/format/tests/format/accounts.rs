//! Version 3: sub-accounts, assets, Rekeys, links, and proofs of records.

use headwater_format::limits::MAX_NOTE_BYTES;
use headwater_format::*;

use crate::fixture::*;

pub const HEIGHT: u64 = 42;
/// Owner 1 has given `desk()` the key 3, in place of 2. Its book has one link.
pub const SIGNERS: [u8; 5] = [1, 2, 3, 4, 5];
const LAST: TransferId = TransferId([0x11; 32]);

fn desk() -> Address {
    address(1, Some(2))
}

/// Has no record.
fn fresh() -> Address {
    address(4, None)
}

/// Was a book, and has been bound to `desk()` since.
fn closed() -> Address {
    address(5, None)
}

pub fn records() -> Vec<(Address, Account)> {
    let record = Account { key: Some(key(3).public()), rekeys: 1, book: Some(desk()), last: LAST };
    let others = (40..49).map(|seed| address(seed, None)).chain([closed()]);
    others.map(|it| (it, Account { key: None, ..record })).chain([(desk(), record)]).collect()
}

fn record(address: &Address) -> Option<Account> {
    records().iter().find(|it| it.0 == address.account()).map(|it| it.1)
}

pub fn unspent() -> [(EntryId, Entry); 3] {
    let other_asset = Entry { asset: Asset(9), ..Entry::new(10, desk()) };
    let entries = [Entry::new(10, desk().sub_account(7)), Entry::new(10, fresh()), other_asset];
    std::array::from_fn(|at| (EntryId([0xe0 + at as u8; 32]), entries[at]))
}

fn pay(coin: usize, to: Address) -> Body {
    let (id, entry) = unspent()[coin];
    Body::new(vec![id], vec![Output { asset: entry.asset, ..Output::new(entry.amount, to) }])
}

fn link(book: Address, from: Address, last: TransferId, coin: Option<usize>) -> Body {
    let Body { inputs, outputs, .. } =
        coin.map_or(Body::new(vec![], vec![]), |coin| pay(coin, fresh().sub_account(1)));
    Link::new(book, from, b"a note".into()).into_body(header().head, last, inputs, outputs)
}

fn withdrawing(count: usize) -> Body {
    let outputs = vec![Output { to_main_ledger: true, ..Output::new(1, fresh()) }; count];
    Body { outputs, ..link(desk(), desk().sub_account(7), LAST, Some(0)) }
}

fn noted(bytes: usize) -> Body {
    let link = Link::new(desk(), desk(), vec![0; bytes]);
    link.into_body(header().head, LAST, vec![], vec![])
}

fn rekey(account: Address, key: Option<PublicKey>, book: Option<Address>, rekeys: u32) -> Body {
    Rekey { account, key, book }.into_body(header().head, rekeys)
}

pub fn cases() -> Vec<Case<Transfer, Invalid>> {
    use Invalid::*;
    let case = |name, body: Body, signers: &[u8], expected| {
        let keys: Vec<_> = signers.iter().copied().map(key).collect();
        Case { name, value: body.sign(&keys), expected }
    };
    let flaw = |flaw| Err(Malformed(flaw));
    let (sub, none, new_key) =
        (desk().sub_account(7), TransferId::default(), Some(key(4).public()));
    let with_outputs = |body, outputs| Body { outputs, ..body };
    let coins = || vec![Output::new(10, fresh())];
    let withdrawal = vec![Output { to_main_ledger: true, ..Output::new(10, sub) }];
    let mut swapped = pay(1, desk());
    swapped.inputs.push(unspent()[2].0);
    swapped.outputs[0].amount = 20;
    vec![
        case("from a sub-account, by the present key", pay(0, fresh()), &[3], Ok(())),
        case("to a sub-account", pay(1, desk().sub_account(u32::MAX)), &[4], Ok(())),
        case("of another asset", pay(2, sub), &[1], Ok(())),
        case("a Rekey", rekey(desk(), new_key, None, 1), &[1], Ok(())),
        case("a Rekey to no key, with a book", rekey(fresh(), None, Some(desk()), 0), &[4], Ok(())),
        case("a link that pays", link(desk(), sub, LAST, Some(0)), &[3], Ok(())),
        case("a link from another account", link(desk(), fresh(), LAST, Some(1)), &[3, 4], Ok(())),
        case(
            "a book's first link, with no money",
            link(fresh(), fresh(), none, None),
            &[4],
            Ok(()),
        ),
        case("a list", withdrawing(10), &[3], Ok(())),
        case("the longest list, with too little", withdrawing(100), &[3], Err(Unbalanced)),
        case("a list that is too long", withdrawing(101), &[3], flaw(Flaw::TooManyWithdrawals)),
        case("the longest note", noted(MAX_NOTE_BYTES), &[3], Ok(())),
        case("by a replaced key", pay(0, fresh()), &[2], Err(BadWitness)),
        case("one asset for another", with_outputs(pay(2, sub), coins()), &[1], Err(Unbalanced)),
        case("two assets summed", swapped, &[1, 4], Err(Unbalanced)),
        case(
            "a withdrawal to a sub-account",
            with_outputs(pay(1, sub), withdrawal),
            &[4],
            flaw(Flaw::WithdrawalToSubAccount),
        ),
        case("a Rekey by the account key", rekey(desk(), new_key, None, 1), &[3], Err(BadWitness)),
        case("a Rekey that was used", rekey(desk(), new_key, None, 0), &[1], Err(InputMissing)),
        case("a Rekey of a sub-account", rekey(sub, new_key, None, 1), &[1], flaw(Flaw::Rekey)),
        case(
            "a Rekey with an output",
            with_outputs(rekey(desk(), None, None, 1), coins()),
            &[1],
            flaw(Flaw::Rekey),
        ),
        case(
            "a Rekey to a key of small order",
            rekey(desk(), Some(PublicKey::default()), None, 1),
            &[1],
            flaw(Flaw::SmallOrderKey),
        ),
        case(
            "a Rekey that opens a closed book",
            rekey(closed(), None, Some(closed()), 1),
            &[5],
            Err(OtherBook),
        ),
        case(
            "a link behind a tip that is gone",
            link(desk(), sub, none, Some(0)),
            &[3],
            Err(InputMissing),
        ),
        case(
            "a link without its book's key",
            link(desk(), fresh(), LAST, Some(1)),
            &[4],
            Err(BadWitness),
        ),
        case(
            "a link that binds a stranger",
            link(desk(), fresh(), LAST, None),
            &[3],
            Err(BadWitness),
        ),
        case(
            "a link that spends elsewhere",
            link(desk(), desk(), LAST, Some(0)),
            &[3],
            Err(NotAtFrom),
        ),
        case(
            "a link from another book's account",
            link(fresh(), sub, none, Some(0)),
            &[3, 4],
            Err(OtherBook),
        ),
        case("a link in a closed book", link(closed(), closed(), LAST, None), &[5], Err(OtherBook)),
        case("a sub-account as a book", link(sub, sub, LAST, None), &[3], flaw(Flaw::Link)),
        case("a note that is too long", noted(MAX_NOTE_BYTES + 1), &[3], flaw(Flaw::Link)),
    ]
}

#[test]
fn each_case_gives_its_verdict_in_a_head_and_survives_both_encodings() {
    for Case { name, value, expected } in cases() {
        let find = |id: &EntryId| unspent().iter().find(|it| it.0 == *id).map(|it| it.1);
        let record = |it: &Address| record(it).unwrap_or(Account::initial(it));
        let verdict = check_shape(&value, Venue::Head).and_then(|()| {
            check_spend_in_head(
                &value,
                header().head,
                HEIGHT,
                |id| find(id).map(HeadEntry::from),
                record,
            )
        });
        assert_eq!(verdict, expected, "{name}");
        assert_eq!(Transfer::decode_with_id(&encode(&value)).unwrap(), (value.id(), value.clone()));
        let json = serde_json::to_string(&value).unwrap();
        assert_eq!(serde_json::from_str::<Transfer>(&json).unwrap(), value, "{name}");
    }
}

#[test]
fn the_main_ledger_takes_nothing_that_exists_only_in_heads() {
    let sub = desk().sub_account(7);
    let deposit = |to, refund| {
        let terms =
            Deposit { head: header().head, entries: vec![Entry::new(1, to)], refund, deadline: 9 };
        Body { operation: Some(Box::new(Operation::Deposit(terms))), ..pay(1, fresh()) }
    };
    let shape = |body: Body| check_shape(&body.sign([&key(1)]), Venue::MainLedger);
    let new_key = rekey(desk(), Some(key(3).public()), None, 1);
    for body in [new_key, noted(0), pay(1, sub), deposit(desk(), sub)] {
        assert_eq!(shape(body), Err(Flaw::NotForMainLedger.into()));
    }
    assert_eq!(shape(deposit(sub, desk())), Ok(()));
}

/// All members together could otherwise make the ledger pay what it does not have.
#[test]
fn no_certificate_makes_the_main_ledger_pay_a_sub_account_or_another_asset() {
    let old = Header {
        withdrawals: Withdrawals { count: 1, total: 20, ..header().withdrawals },
        ..header()
    };
    let paying = |entry| Certificate { unpaid: vec![entry], ..certify(header_v3()) };
    assert_eq!(paying(unpaid()[0]).withdrawals_after(&old), Some(&unpaid()[..]));
    for entry in [Entry::new(30, desk().sub_account(1)), Entry { asset: Asset(9), ..unpaid()[0] }] {
        assert_eq!(paying(entry).withdrawals_after(&old), None);
    }
    assert_eq!(certify(with_asset(5)).withdrawals_after(&old), None);
}

#[test]
fn a_header_adds_up_in_each_asset_by_itself() {
    let naming_it = &crate::trades::manifests()[0].value;
    let verify = |mut header: Header| {
        let HeaderVersion::V3 { manifest, .. } = &mut header.version else { unreachable!() };
        (header.head, *manifest) = (naming_it.head_id(), naming_it.hash());
        certify(header).verify(naming_it)
    };
    assert_eq!(verify(with_asset(5)), Ok(()));
    assert_eq!(verify(with_asset(6)), Err(BadCertificate::Unbalanced));
    assert_eq!(certify(with_asset(5)).verify(&manifest()), Err(BadCertificate::Unbalanced));
    assert_ne!(with_asset(5).hash(), with_asset(6).hash());
}

/// A zero would give one value two encodings, and so one payment two ids.
pub fn undecodable_entries() -> [(&'static str, Vec<u8>); 2] {
    [
        ("sub-account 0", encode(&(1u64, 2u8, fresh().owner, 0u8, 0u32))),
        ("the coin, written as an asset", encode(&(1u64, Entry::ASSET_TAG, 0u32, fresh()))),
    ]
}

#[test]
fn the_plain_address_and_the_coin_have_one_encoding() {
    assert!(undecodable_entries().iter().all(|(_, bytes)| decode::<Entry>(bytes).is_err()));
}

pub fn sub_accounts() -> [Address; 2] {
    [desk().sub_account(7), fresh().sub_account(u32::MAX)]
}

#[test]
fn a_sub_account_survives_its_text_with_and_without_a_head() {
    for address in sub_accounts() {
        assert_eq!(address.to_string().parse(), Ok(address));
        let named = address.named(header().head).to_string();
        assert_eq!(named.parse::<Address>(), Err(BadAddress::NamesHead));
        assert_eq!(named.parse::<HeadAddress>().unwrap().in_head(header().head), Ok(address));
    }
}

/// Each as if a transfer with no witness had made it, in snapshot 7.
pub fn tree_leaves() -> Vec<RecordLeaf> {
    records().iter().map(|it| RecordLeaf::new(it.0, header().inputs, &[])).collect()
}

fn root(leaves: &[RecordLeaf], depth: usize) -> Hash {
    if leaves.len() < 2 {
        return leaves.first().map(|it| it.hash(&record(&it.account).unwrap())).unwrap_or_default();
    }
    let salt = leaves[0].fork_salt(depth);
    let (right, left): (Vec<_>, _) = leaves.iter().partition(|it| goes_right(&salt, &it.account));
    fork_hash(&salt, [left, right].map(|side| root(&side, depth + 1)))
}

/// Snapshot 7, with `records()`.
pub fn header_v3() -> Header {
    let (manifest, record) = (header().manifest_hash(), Hash([0x99; 32]));
    let (accounts, time_fall, assets) = (root(&tree_leaves(), 0), None, Vec::new());
    Header {
        version: HeaderVersion::V3 {
            manifest,
            record,
            time_fall,
            accounts,
            assets,
            edition: 0,
            changing: None,
            landmarks: Vec::new(),
        },
        ..header_v2()
    }
}

pub fn with_asset(withdrawn: u128) -> Header {
    let mut header = header_v3();
    let HeaderVersion::V3 { assets, .. } = &mut header.version else { unreachable!() };
    let member_totals = vec![1, 2, 3];
    assets.push(AssetTotals {
        asset: Asset(9),
        member_totals,
        other_total: 4,
        deposited: 15,
        withdrawn,
    });
    header
}

pub fn proof(account: &Address) -> AccountProof {
    let (mut near, mut forks) = (tree_leaves(), Vec::new());
    while near.len() > 1 {
        let (salt, far): (_, Vec<_>);
        salt = near[0].fork_salt(forks.len());
        (near, far) = near
            .iter()
            .partition(|it| goes_right(&salt, &it.account) == goes_right(&salt, account));
        forks.insert(0, AccountFork { salt, sibling: root(&far, forks.len() + 1) });
    }
    let leaf = near.pop().map(|it| it.open(&record(&it.account).unwrap(), account));
    AccountProof { record: record(account), leaf, forks, salt: header_v3().accounts_salt() }
}

/// Each with the address that it is checked for.
pub fn proofs() -> Vec<Case<(Address, AccountProof), BadAccountProof>> {
    let stranger = |has_neighbour: bool| {
        let mut all = (50..=255).map(|seed| address(seed, None));
        all.find(|it| proof(it).leaf.is_some() == has_neighbour).expect("some path ends so")
    };
    let case = |name, address, expected, change| {
        Case::new(name, (address, proof(&address)), expected, change)
    };
    let lie = |name, change| case(name, desk(), Err(BadAccountProof), change);
    vec![
        case("a record", desk(), Ok(()), |_| {}),
        case("a sub-account's record", desk().sub_account(7), Ok(()), |_| {}),
        case("none, at another leaf", stranger(true), Ok(()), |_| {}),
        case("none, at an empty subtree", stranger(false), Ok(()), |_| {}),
        lie("another record", |(_, it)| it.record = record(&closed())),
        lie("another account's proof", |(_, it)| *it = proof(&closed())),
        lie("a record left out", |(_, it)| it.record = None),
        lie("a record passed off as another's", |(_, it)| {
            let (own, record) = (tree_leaves().pop().unwrap(), it.record.take().unwrap());
            it.leaf = Some(own.open(&record, &closed()));
        }),
        lie("a record with no leaf", |(_, it)| it.leaf = None),
        lie("a fork with another salt", |(_, it)| it.forks[0].salt = Hash::default()),
        lie("another salt", |(_, it)| it.salt = Hash::default()),
    ]
}

#[test]
fn each_proof_gives_its_verdict_under_the_whole_header_and_the_public_one() {
    let public = HeaderProof::new(&[], &certify(header_v3()));
    let json = serde_json::to_string(&public).unwrap();
    assert!(!json.contains(&header_v3().accounts_root().unwrap().to_string()));
    let public: HeaderProof = serde_json::from_str(&json).unwrap();
    assert_eq!((public.verify(&manifest()), public.header().version_number()), (Ok(7), Some(3)));
    for Case { name, value: (address, proof), expected } in proofs() {
        let expected = expected.map(|()| record(&address));
        assert_eq!(proof.verify_under(&header_v3(), &address), expected, "{name}");
        assert_eq!(proof.verify(public.header(), &address), expected, "{name}");
    }
    assert_eq!(proof(&desk()).verify_under(&header_v2(), &desk()), Err(BadAccountProof));
    assert_eq!(AccountProof::default().verify_under(&header_v2(), &desk()), Ok(None));
}

#[test]
fn headers_and_seals_of_version_3_survive_both_encodings() {
    for header in [header_v3(), with_asset(5)] {
        assert_eq!(decode::<Header>(&encode(&header)).unwrap(), header);
        assert_eq!(
            serde_json::from_str::<Header>(&serde_json::to_string(&header).unwrap()).unwrap(),
            header
        );
    }
    assert_eq!(decode::<RoundInputs>(&encode(&round_v3())).unwrap(), round_v3());
}

pub fn round_v3() -> RoundInputs {
    let mut inputs = round(true);
    for (parcel, key) in inputs.parcels.iter_mut().zip(head_keys()) {
        parcel.seal.version = SealVersion::V3(key.seal_salt(header().head, 7));
        parcel.signature = parcel.seal.signed_by(header().head, &key);
    }
    inputs
}
