//! Keys, books and sub-accounts.

use std::collections::BTreeSet;

use headwater_format::*;
use headwater_mutants::with_mutant;
use headwater_state::{Objection, OwnLane, State, check_transfers};

use crate::fixture::*;

const OWNER: u8 = 10;
const FIRST: u8 = 11;
const SECOND: u8 = 12;

fn account() -> Address {
    Address::new(key(OWNER).public(), Some(key(FIRST).public()))
}

fn other() -> Address {
    Address::owner_only(key(20).public())
}

struct Head {
    state: State,
    id: HeadId,
    /// Of 5 each: two at the account, and two at its sub-account 7.
    coins: Vec<EntryId>,
}

impl Head {
    fn new(checkpoint_transfers: u64) -> Self {
        let manifest = manifest(1_000_000, checkpoint_transfers);
        let mut state = State::new(&manifest, 0);
        let entries = [0, 0, 7, 7].map(|number| Entry::new(5, account().sub_account(number)));
        Self { coins: credit(&mut state, entries.into()), id: manifest.head_id(), state }
    }

    fn run(&mut self, body: Body, signers: &[u8]) -> Result<TransferId, Invalid> {
        let results = replay_lane(&mut self.state, &[signed(body, signers)]).results;
        results.skip_reason(0).map_or(Ok(results.ids[0]), Err)
    }

    fn payment(&self, coin: usize) -> Body {
        Body::new(vec![self.coins[coin]], vec![Output::new(5, other())])
    }

    fn rekey(&self, to: Option<u8>, book: Option<Address>, rekeys: u32) -> Body {
        let key = to.map(|number| key(number).public());
        Rekey { account: account(), key, book }.into_body(self.id, rekeys)
    }

    fn link(&self, book: Address, from: Address, last: TransferId, coin: Option<usize>) -> Body {
        let Body { inputs, outputs, .. } =
            coin.map_or(Body::new(vec![], vec![]), |it| self.payment(it));
        Link::new(book, from, Vec::new()).into_body(self.id, last, inputs, outputs)
    }

    /// Judges each behind those before it, and then runs those that passed.
    fn stream(
        &mut self,
        transfers: &[Vec<u8>],
        only_at: Option<&[Address]>,
    ) -> Vec<Result<(), Objection>> {
        let (mut lane, mut passed) = (OwnLane::new(0), Vec::new());
        let checked = check_transfers(transfers.iter().map(Vec::as_slice));
        let excerpt = self.state.excerpt(&checked.iter().collect::<Vec<_>>());
        let judge = |at: usize| {
            lane.judge(&excerpt, at, &checked[at], only_at, 1)?;
            lane.add(&checked[at]);
            passed.push(transfers[at].clone());
            Ok(())
        };
        let verdicts = (0..transfers.len()).map(judge).collect();
        assert_eq!(replay_lane(&mut self.state, &passed).results.skipped, []);
        verdicts
    }
}

fn signed(body: Body, signers: &[u8]) -> Vec<u8> {
    encode(&body.sign(&signers.iter().copied().map(key).collect::<Vec<_>>()))
}

const NONE: TransferId = TransferId([0; 32]);

#[test]
fn after_a_rekey_the_old_key_can_do_nothing_at_the_account_or_its_sub_accounts() {
    let mut head = Head::new(1_000);
    let rekey = head.rekey(Some(SECOND), None, 0);
    assert_eq!(head.run(rekey.clone(), &[FIRST]), Err(Invalid::BadWitness));
    assert_eq!(head.run(head.payment(0), &[SECOND]), Err(Invalid::BadWitness));
    head.run(rekey.clone(), &[OWNER]).unwrap();
    let link = head.link(account(), account(), NONE, None);
    for body in [head.payment(0), head.payment(2), link] {
        assert_eq!(head.run(body.clone(), &[FIRST]), Err(Invalid::BadWitness));
        head.run(body, &[SECOND]).unwrap();
    }
    head.run(head.rekey(None, None, 1), &[OWNER]).unwrap();
    assert_eq!(head.run(rekey, &[OWNER]), Err(Invalid::InputMissing), "it cannot be replayed");
    assert!([FIRST, SECOND].iter().all(|&it| !head.state.can_spend(&account(), &key(it).public())));
    head.run(head.payment(1), &[OWNER]).unwrap();
}

#[test]
fn what_was_signed_for_one_head_does_nothing_in_another() {
    let (head, mut next) = (Head::new(1_000), Head::new(1_001));
    for body in [head.rekey(None, None, 0), head.link(account(), account(), NONE, None)] {
        assert_eq!(next.run(body, &[OWNER]), Err(Invalid::InputMissing));
    }
}

#[test]
fn a_book_is_one_chain_and_binds_its_accounts_until_a_rekey() {
    let (mut head, from) = (Head::new(1_000), account().sub_account(7));
    let first = head.link(other(), from, NONE, Some(2));
    assert_eq!(head.run(first.clone(), &[20]), Err(Invalid::BadWitness));
    assert_eq!(head.run(first.clone(), &[FIRST]), Err(Invalid::BadWitness));
    let first = head.run(first, &[20, FIRST]).unwrap();
    let rival = head.link(other(), from, NONE, Some(3));
    assert_eq!(head.run(rival, &[20, FIRST]), Err(Invalid::InputMissing));
    let elsewhere = head.link(other(), from, first, Some(0));
    assert_eq!(head.run(elsewhere, &[20, FIRST]), Err(Invalid::NotAtFrom));

    let own = head.link(account(), account(), NONE, Some(0));
    assert_eq!(head.run(own.clone(), &[FIRST]), Err(Invalid::OtherBook));
    head.run(head.rekey(Some(FIRST), Some(account()), 0), &[OWNER]).unwrap();
    head.run(own, &[FIRST]).unwrap();
    let second = head.link(other(), from, first, Some(3));
    assert_eq!(head.run(second, &[20, FIRST]), Err(Invalid::OtherBook));
    assert_eq!(head.state.record(&other()).unwrap().last, first);
}

#[test]
fn a_book_that_was_bound_elsewhere_never_grows_again() {
    let mut head = Head::new(1_000);
    let last = head.run(head.link(account(), account(), NONE, None), &[FIRST]).unwrap();
    head.run(head.rekey(Some(FIRST), Some(account()), 0), &[OWNER]).unwrap();
    head.run(head.rekey(Some(FIRST), Some(other()), 1), &[OWNER]).unwrap();
    let back = head.rekey(Some(FIRST), Some(account()), 2);
    assert_eq!(head.run(back, &[OWNER]), Err(Invalid::OtherBook));
    let signed_ahead = head.link(account(), account(), last, Some(0));
    assert_eq!(head.run(signed_ahead, &[FIRST]), Err(Invalid::OtherBook));
}

#[test]
fn links_that_are_signed_ahead_stream_behind_a_rekey_in_one_lane() {
    let mut head = Head::new(1_000);
    let mut transfers = vec![signed(head.rekey(Some(SECOND), None, 0), &[OWNER])];
    let mut last = NONE;
    for _ in 0..50 {
        let link = head.link(account(), account(), last, None);
        last = link.id();
        transfers.push(signed(link, &[SECOND]));
    }
    transfers.push(signed(head.link(account(), account(), NONE, Some(0)), &[SECOND]));
    transfers.push(signed(head.payment(0), &[FIRST]));
    let verdicts = head.stream(&transfers, None);
    assert_eq!(verdicts[..51], [Ok(()); 51]);
    let first = head.link(account(), account(), NONE, None).id();
    let refused = [Objection::Rival(first), Objection::Invalid(Invalid::BadWitness)];
    assert_eq!(verdicts[51..], refused.map(Err));
    assert_eq!(head.state.record(&account()).unwrap().last, last);
}

#[test]
fn a_limited_token_covers_its_accounts_sub_accounts_and_nothing_above_its_own() {
    let (mut head, sub) = (Head::new(1_000), account().sub_account(7));
    let hidden = Err(Objection::Invalid(Invalid::InputMissing));
    let link = head.link(account(), sub, NONE, None);
    let bodies = [head.payment(0), head.rekey(None, None, 0), link, head.payment(2)];
    let transfers = bodies.map(|body| signed(body, &[OWNER]));
    assert_eq!(head.stream(&transfers, Some(&[sub])), [hidden, hidden, hidden, Ok(())]);
    let from_other = signed(head.link(account(), other(), NONE, None), &[OWNER, 20]);
    let transfers = [from_other, signed(head.payment(3), &[FIRST]), transfers[2].clone()];
    assert_eq!(head.stream(&transfers, Some(&[account()])), [hidden, Ok(()), Ok(())]);
}

fn binding(head: HeadId, number: u64, last: TransferId) -> Body {
    let book = Address::owner_only(made_up_key(number));
    Link::new(book, book, Vec::new()).into_body(head, last, vec![], vec![])
}

#[test]
fn a_lane_with_no_room_for_records_still_changes_those_there_are_and_costs_others_nothing() {
    let manifest = manifest(16 * 3 * 20, 1_000);
    let (mut state, head) = (State::new(&manifest, 0), manifest.head_id());
    let bind = |number, last| unsigned(binding(head, number, last), [made_up_key(number)]);
    let mut lane: Vec<_> = (0..21).map(|number| bind(number, NONE)).collect();
    lane.push(bind(0, binding(head, 0, NONE).id()));
    assert_eq!(replay_lane(&mut state, &lane).results.skipped, [(20, Invalid::TooManyRecords)]);
    let mut inputs = empty_round(state.header(), 0);
    fill_lane(&mut inputs, 1, &lane[20..21]);
    assert_eq!(state.replay(inputs).results.skipped, []);
    assert_eq!([0, 1, 2].map(|lane| state.records_left(lane)), [0, 19, 20]);
}

#[test]
fn an_image_has_the_records_of_its_round_whatever_runs_while_it_is_written() {
    let manifest = manifest(1_000_000, 1_000);
    let head = manifest.head_id();
    let bind = |number, last| unsigned(binding(head, number, last), [made_up_key(number)]);
    let first: Vec<_> = (0..1_200).map(|number| bind(number, NONE)).collect();
    let [mut still, mut busy] = [1, 2].map(|seed| State::new(&manifest, seed));
    replay_lane(&mut still, &first);
    replay_lane(&mut busy, &first);
    let (frozen, mut pieces, mut rounds) = (busy.image().unwrap().clone(), Vec::new(), Vec::new());
    for step in 0.. {
        let changed = (step..1_200).step_by(9).map(|it| bind(it, binding(head, it, NONE).id()));
        let lane: Vec<_> = changed.chain([bind(5_000 + step, NONE)]).collect();
        rounds.push(replay_lane(&mut busy, &lane));
        if !frozen.step(&mut pieces) {
            break;
        }
    }
    assert_eq!((pieces.len(), frozen.steps), (7, 7));
    assert_eq!(pieces, image(&mut still));
    let mut restored = restore(&manifest, 3, &pieces).unwrap();
    for round in rounds {
        assert_eq!(restored.replay(round.inputs.clone()), round);
    }
    assert_eq!(restored.records_left(0), busy.records_left(0));
    *pieces[3].last_mut().unwrap() ^= 1;
    assert!(restore(&manifest, 3, &pieces).is_err());
}

fn leaf_of(account: &Address, made_in: &Header) -> RecordLeaf {
    let witness = Witness { key: account.owner, signature: Signature::default() };
    RecordLeaf::new(*account, made_in.inputs, &[witness])
}

/// Whoever guesses a stranger's account, record and transfer can build a head that differs only
/// in its seals' salts. Nothing in a proof may tell that the guess was right.
#[test]
fn a_proof_has_no_hash_that_a_right_guess_at_other_accounts_would_give() {
    let hashes = |salt| {
        let mut head = Head::new(1_000);
        let bind = |number| unsigned(binding(head.id, number, NONE), [made_up_key(number)]);
        let version = SealVersion::V3(Salt([salt; 16]));
        let mut inputs = sealed_in(version, empty_round(head.state.header(), 0));
        fill_lane(&mut inputs, 0, &(0..5).map(bind).collect::<Vec<_>>());
        head.state.replay(inputs);
        let accounts = (0..20).map(|it| Address::owner_only(made_up_key(it)));
        let proofs =
            accounts.map(|it| AccountProof { record: None, ..head.state.account_proof(&it) });
        let bytes = encode(&proofs.collect::<Vec<_>>());
        bytes.windows(32).filter(|it| !it.contains(&0)).map(Vec::from).collect::<BTreeSet<_>>()
    };
    let (shown, guessed) = (hashes(1), hashes(2));
    assert!(shown.len() > 40 && shown.is_disjoint(&guessed));
}

#[test]
fn a_proof_holds_only_for_its_account_record_and_header() {
    let mut head = Head::new(1_000);
    let bind = |number| unsigned(binding(head.id, number, NONE), [made_up_key(number)]);
    replay_lane(&mut head.state, &(0..40).map(bind).collect::<Vec<_>>());
    let header = head.state.header().clone();
    let accounts: Vec<_> = (0..80).map(|it| Address::owner_only(made_up_key(it))).collect();
    let proofs: Vec<_> = accounts.iter().map(|it| head.state.account_proof(it)).collect();
    assert!(proofs[40..].iter().any(|it| it.leaf.is_some()));
    assert!(proofs[40..].iter().any(|it| it.leaf.is_none()));
    for (account, own) in accounts.iter().zip(&proofs).take(40) {
        let record = own.verify_under(&header, account).unwrap().unwrap();
        let as_neighbour = leaf_of(account, &header).open(&record, &other());
        let lies = [
            AccountProof { record: None, ..own.clone() },
            AccountProof { record: None, leaf: Some(as_neighbour), ..own.clone() },
            AccountProof { record: Some(Account { rekeys: 1, ..record }), ..own.clone() },
            AccountProof { forks: own.forks[1..].to_vec(), ..own.clone() },
        ];
        for lie in lies.iter().chain(proofs.iter().filter(|it| *it != own)) {
            assert_eq!(lie.verify_under(&header, account), Err(BadAccountProof));
        }
    }
    let later = replay_lane(&mut head.state, &[]).header;
    assert_eq!(proofs[0].verify_under(&later, &accounts[0]), Err(BadAccountProof));
}

/// An earlier release could not decode them, and its rounds must come out as they did.
#[test]
fn a_round_of_version_2_takes_new_bytes_for_no_transfer_even_if_they_are_forged() {
    let manifest = manifest(1_000, 1_000);
    let mut state = State::new(&manifest, 0);
    let rekey =
        Rekey { account: account(), key: None, book: None }.into_body(manifest.head_id(), 0);
    let mut inputs = sealed_in(SealVersion::V2(Salt::default()), empty_round(state.header(), 0));
    fill_lane(&mut inputs, 0, &[signed(rekey.clone(), &[OWNER]), unsigned(rekey, [other().owner])]);
    let Round { header, inputs, results } = execute(&mut state, inputs);
    assert_eq!((header.version_number(), inputs.forged), (2, vec![]));
    assert_eq!(results.ids, [NONE; 2]);
    assert_eq!(results.skipped, [0, 1].map(|at| (at, Flaw::Undecodable.into())));
}

#[test]
fn the_loss_of_that_rule_is_noticed() {
    let test = a_round_of_version_2_takes_new_bytes_for_no_transfer_even_if_they_are_forged;
    assert!(with_mutant("new-bytes-in-old-rounds", test).is_none());
}

#[test]
fn an_old_wallets_memos_count_in_rounds_of_version_2_and_in_no_later_one() {
    let manifest = manifest(1_000, 1_000);
    let mut state = State::new(&manifest, 0);
    let memo = |coin, to, kind, length| {
        let mut reference = vec![0xff, b'w', kind];
        reference.resize(length, 1);
        let output = Output { reference, ..Output::new(5, to) };
        signed(Body::new(vec![EntryId::of_deposit(deposit_id(0), coin)], vec![output]), &[FIRST])
    };
    let mut inputs = sealed_in(SealVersion::V2(Salt::default()), empty_round(state.header(), 1));
    inputs.events.push(absorbed(1, 0, vec![Entry::new(5, account()); 4]));
    fill_lane(&mut inputs, 0, &[memo(0, account(), 1, 36)]);
    assert_eq!(state.replay(inputs).results.skipped, []);

    let returned = [(0, 26), (1, 36), (2, 26), (3, 26), (4, 19), (5, 26)];
    let mut memos = returned.map(|(kind, length)| memo(1, account(), kind, length)).to_vec();
    memos.extend((6..9).map(|kind| memo(1, other(), kind, 10)));
    let reasons = replay_lane(&mut state, &memos).results.skipped.into_iter().map(|it| it.1);
    assert_eq!(reasons.collect::<Vec<_>>(), [Invalid::OldMemo; 9]);
    let mut head = Head { state, id: manifest.head_id(), coins: Vec::new() };
    assert_eq!(head.stream(&memos, None), [Err(Objection::Invalid(Invalid::OldMemo)); 9]);
    let others = [memo(1, other(), 1, 36), memo(2, account(), 1, 32), memo(3, account(), 9, 26)];
    assert_eq!(head.stream(&others, None), [Ok(()); 3]);
}

#[test]
fn random_bytes_that_look_like_an_earmark_stop_only_a_transfer_that_looks_like_a_split() {
    let manifest = manifest(1_000, 1_000);
    let mut state = State::new(&manifest, 0);
    let mut inputs = empty_round(state.header(), 1);
    inputs.events.push(absorbed(1, 0, vec![Entry::new(6, account()); 4]));
    state.replay(inputs);
    let output =
        |to, reference: &[u8]| Output { reference: reference.into(), ..Output::new(3, to) };
    let earmark = output(account(), &[&b"\xffw\x01"[..], &[7; 33]].concat());
    let beside = |coin, first| {
        let inputs = vec![EntryId::of_deposit(deposit_id(0), coin)];
        signed(Body::new(inputs, vec![first, earmark.clone()]), &[FIRST])
    };
    let transfers = [
        beside(0, output(other(), &[])),
        beside(1, output(account(), &[7; 36])),
        beside(2, output(account(), &[])),
        beside(3, earmark.clone()),
    ];
    let skipped = replay_lane(&mut state, &transfers).results.skipped;
    assert_eq!(skipped, [2, 3].map(|at| (at, Invalid::OldMemo)));
}

/// The main ledger knows no records, so there an address's first key spends for ever.
#[test]
fn a_withdrawal_pays_nothing_that_a_replaced_key_can_spend() {
    let (mut head, owner) = (Head::new(1_000), Address::owner_only(key(OWNER).public()));
    let output = Output { to_main_ledger: true, ..Output::new(5, account()) };
    for (coin, next_key) in [Some(SECOND), None, Some(FIRST), None].into_iter().enumerate() {
        head.run(Body::new(vec![head.coins[coin]], vec![output.clone()]), &[OWNER]).unwrap();
        head.run(head.rekey(next_key, None, coin as u32), &[OWNER]).unwrap();
    }
    assert_eq!(
        head.state.unpaid(),
        [account(), owner, owner, account()].map(|to| Entry::new(5, to))
    );
}

#[test]
fn a_withdrawal_to_a_replaced_key_is_noticed() {
    let test = a_withdrawal_pays_nothing_that_a_replaced_key_can_spend;
    assert!(with_mutant("withdraw-to-replaced-keys", test).is_none());
}
