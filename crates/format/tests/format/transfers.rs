use std::collections::BTreeSet;

use headwater_format::limits::*;
use headwater_format::*;
use proptest::prelude::*;

use crate::fixture::*;

pub const HEIGHT: u64 = 100;
/// The seeds of the keys that witness the cases.
pub const SIGNERS: [u8; 3] = [1, 2, 3];

pub fn unspent() -> [(EntryId, Entry); 3] {
    [(1, 1_000, address(1, Some(2))), (2, 500, address(3, None)), (3, u64::MAX, address(2, None))]
        .map(|(byte, amount, address)| (EntryId([byte; 32]), Entry::new(amount, address)))
}

fn check(transfer: &Transfer, venue: Venue) -> Result<(), Invalid> {
    let find = |id: &EntryId| unspent().into_iter().find(|(known, _)| known == id);
    validate(transfer, venue, HEIGHT, |id| find(id).map(|(_, entry)| entry))
}

fn payment() -> Body {
    let outputs = vec![Output::new(600, address(3, None)), Output::new(400, address(1, Some(2)))];
    Body::new(vec![EntryId([1; 32])], outputs)
}

fn signed(
    name: &'static str,
    signers: &[u8],
    expected: Result<(), Invalid>,
    change: fn(&mut Body),
) -> Case<Transfer, Invalid> {
    let body = Case::new(name, payment(), expected, change).value;
    Case { name, value: body.sign(&signers.iter().copied().map(key).collect::<Vec<_>>()), expected }
}

fn many_inputs(count: usize) -> Vec<EntryId> {
    (0..count).map(|index| EntryId::of_output(TransferId::default(), index)).collect()
}

/// Splits the payment's input into `count` outputs.
fn many_outputs(count: usize, account: Option<u8>, to_main_ledger: bool) -> Vec<Output> {
    let mut outputs = vec![Output { to_main_ledger, ..Output::new(1, address(3, account)) }; count];
    outputs[0].amount += 1_000 - count as u64;
    outputs
}

/// Judged in a head, at `HEIGHT`, against `unspent()`.
pub fn cases() -> Vec<Case<Transfer, Invalid>> {
    use Flaw::*;
    use Invalid::*;
    let good = |name, change| signed(name, &[2], Ok(()), change);
    let bad = |name, error, change| signed(name, &[2], Err(error), change);
    let flawed = |name, flaw, change| bad(name, Malformed(flaw), change);
    let altered =
        |name, change| Case::new(name, payment().sign([&key(2)]), Err(BadWitness), change);
    vec![
        good("signed by the account key", |_| {}),
        signed("signed by the owner key", &[1], Ok(()), |_| {}),
        signed("two inputs and two witnesses", &[2, 3], Ok(()), |body| {
            body.inputs.push(EntryId([2; 32]));
            body.outputs[0].amount += 500;
        }),
        good("a reference", |body| body.outputs[0].reference = b"invoice 2027-001".to_vec()),
        good("the longest reference", |body| {
            body.outputs[1].reference = vec![0xff; MAX_REFERENCE_BYTES]
        }),
        good("a withdrawal", |body| body.outputs[0].to_main_ledger = true),
        good("a last height", |body| body.valid_until = Some(HEIGHT + 30)),
        good("valid at one height", |body| {
            (body.valid_from, body.valid_until) = (Some(HEIGHT), Some(HEIGHT))
        }),
        good("the largest amount", |body| {
            *body =
                Body::new(vec![EntryId([3; 32])], vec![Output::new(u64::MAX, address(1, None))]);
        }),
        good("the most outputs", |body| body.outputs = many_outputs(MAX_OUTPUTS, None, false)),
        good("the most withdrawals", |body| body.outputs = many_outputs(MAX_UNPAID, None, true)),
        flawed("another version", Version, |body| body.version = 2),
        flawed("no inputs", InputCount, |body| body.inputs.clear()),
        flawed("too many inputs", InputCount, |body| body.inputs = many_inputs(MAX_INPUTS + 1)),
        flawed("an input twice", RepeatedInput, |body| body.inputs.push(body.inputs[0])),
        flawed("no outputs", OutputCount, |body| body.outputs.clear()),
        flawed("too many outputs", OutputCount, |body| {
            body.outputs = many_outputs(MAX_OUTPUTS + 1, None, false)
        }),
        flawed("a zero amount", ZeroAmount, |body| {
            body.outputs.push(Output::new(0, address(3, None)))
        }),
        flawed("amounts that wrap to the inputs' sum", Overflow, |body| {
            (body.outputs[0].amount, body.outputs[1].amount) = (u64::MAX, 1_001);
        }),
        flawed("a small-order key", SmallOrderKey, |body| {
            body.outputs[0].address.owner = PublicKey::default()
        }),
        flawed("a long reference", LongReference, |body| {
            body.outputs[0].reference = vec![0; MAX_REFERENCE_BYTES + 1]
        }),
        flawed("an empty interval", EmptyInterval, |body| {
            (body.valid_from, body.valid_until) = (Some(2), Some(1))
        }),
        flawed("a fee", NotForHead, |body| (body.fee, body.outputs[0].amount) = (1, 599)),
        flawed("an operation", NotForHead, |body| {
            body.operation = Some(Box::new(Operation::Recover { deposit: TransferId([9; 32]) }));
        }),
        flawed("too many withdrawals", TooManyWithdrawals, |body| {
            body.outputs = many_outputs(MAX_UNPAID + 1, None, true)
        }),
        bad("too many bytes", TooLarge, |body| {
            body.outputs = many_outputs(MAX_OUTPUTS, Some(1), false)
        }),
        bad("an unknown input", InputMissing, |body| body.inputs.push(EntryId([9; 32]))),
        bad("the most inputs, all unknown", InputMissing, |body| {
            body.inputs = many_inputs(MAX_INPUTS)
        }),
        bad("more out than in", Unbalanced, |body| body.outputs[0].amount += 1),
        bad("less out than in", Unbalanced, |body| body.outputs[0].amount -= 1),
        bad("inputs that wrap to the outputs' sum", Unbalanced, |body| {
            body.inputs.push(EntryId([3; 32]));
            body.outputs[0].amount -= 1;
        }),
        bad("too early", NotYetValid, |body| body.valid_from = Some(HEIGHT + 1)),
        bad("too late", Expired, |body| body.valid_until = Some(HEIGHT - 1)),
        // It may have been saved before it expired, so `Expired` would be a false rejection.
        bad("too late, with an input gone", InputMissing, |body| {
            (body.inputs[0], body.valid_until) = (EntryId([9; 32]), Some(0));
        }),
        bad("one input not witnessed", BadWitness, |body| {
            body.inputs.push(EntryId([2; 32]));
            body.outputs[0].amount += 500;
        }),
        signed("signed by a stranger", &[3], Err(BadWitness), |_| {}),
        signed("no witness", &[], Err(BadWitness), |_| {}),
        signed("too many witnesses", &SIGNERS, Err(BadWitness), |_| {}),
        altered("a false signature", |transfer| transfer.witnesses[0].signature.0[40] ^= 1),
        altered("a needless false witness", |transfer| {
            transfer.witnesses.push(Witness::new(&key(1), TransferId::default()));
        }),
        altered("marked as a withdrawal after signing", |transfer| {
            transfer.body.outputs[0].to_main_ledger = true
        }),
        altered("signed in another domain", |transfer| {
            transfer.witnesses[0].signature = key(2).sign(Domain::Header, &Hash(transfer.id().0));
        }),
    ]
}

pub fn undecodable() -> Vec<(&'static str, Vec<u8>)> {
    let good = encode(&payment().sign([&key(2)]));
    let with = |at: usize, byte| [&good[..at], &[byte], &good[at + 1..]].concat();
    // Version, the inputs, the count of outputs, and the first one's amount.
    let first_address = 1 + 4 + 32 + 4 + 8;
    vec![
        ("no bytes", Vec::new()),
        ("cut short", good[..good.len() - 1].to_vec()),
        ("a trailing byte", [&good[..], &[0]].concat()),
        ("a huge count of inputs", with(4, 0xff)),
        ("an unknown kind of address", with(first_address, 1)),
        ("an option tag of 2", with(first_address + 33, 2)),
        ("a boolean of 2", with(first_address + 34 + 4, 2)),
    ]
}

pub fn deposit() -> Transfer {
    let entries = vec![Entry::new(590, address(1, Some(2)))];
    let deposit =
        Deposit { head: manifest().head_id(), entries, refund: address(1, None), deadline: 160 };
    let operation = Some(Box::new(Operation::Deposit(deposit)));
    Body { outputs: payment().outputs.split_off(1), fee: 10, operation, ..payment() }
        .sign([&key(1)])
}

#[test]
fn each_rule_gives_its_own_error() {
    for Case { name, value, expected } in cases() {
        assert_eq!(check(&value, Venue::Head), expected, "{name}");
        assert_eq!(
            Transfer::decode_with_id(&encode(&value)).unwrap(),
            (value.id(), value),
            "{name}"
        );
    }
    for (name, bytes) in undecodable() {
        assert!(Transfer::decode_with_id(&bytes).is_err(), "{name}");
    }
}

#[test]
fn the_main_ledger_counts_fees_and_locked_value_and_has_no_withdrawals() {
    assert_eq!(check(&deposit(), Venue::MainLedger), Ok(()));
    let verdict = |body: Body| check(&body.sign([&key(1)]), Venue::MainLedger);
    assert_eq!(verdict(Body { fee: 11, ..deposit().body }), Err(Invalid::Unbalanced));
    assert_eq!(verdict(Body { fee: u64::MAX, ..deposit().body }), Err(Flaw::Overflow.into()));
    assert_eq!(verdict(Body { fee: 1_000, outputs: Vec::new(), ..payment() }), Ok(()));
    let withdrawal = Body { outputs: many_outputs(1, None, true), ..payment() };
    assert_eq!(verdict(withdrawal), Err(Flaw::NotForMainLedger.into()));
}

#[test]
fn no_changed_bit_leaves_a_transfer_valid() {
    for (transfer, venue) in
        [(payment().sign([&key(2)]), Venue::Head), (deposit(), Venue::MainLedger)]
    {
        let good = encode(&transfer);
        for bit in 0..8 * good.len() {
            let mut bytes = good.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(
                decode(&bytes).map_or(true, |changed| check(&changed, venue).is_err()),
                "bit {bit}"
            );
        }
    }
}

#[test]
fn entry_ids_from_different_sources_never_collide() {
    let ids: BTreeSet<_> = entry_ids([5; 32], 0).into_iter().map(|(_, id)| id).collect();
    assert_eq!(ids.len(), 7);
}

pub fn entry_ids(source: [u8; 32], index: usize) -> [(&'static str, EntryId); 7] {
    [
        ("output", EntryId::of_output(TransferId(source), index)),
        ("deposit", EntryId::of_deposit(TransferId(source), index)),
        ("refund", EntryId::of_refund(TransferId(source))),
        ("withdrawal", EntryId::of_withdrawal(HeadId(source), index as u64)),
        ("member_payout", EntryId::of_member_payout(HeadId(source), index, Asset::COIN)),
        ("owner_payout", EntryId::of_owner_payout(HeadId(source), index as u64)),
        ("genesis", EntryId::of_genesis(LedgerId(source), index as u64)),
    ]
}

proptest! {
    /// Otherwise one transfer could have two ids.
    #[test]
    fn whatever_decodes_has_one_encoding(edits in prop::collection::vec((0..300usize, 0..3u8), 1..4)) {
        let mut bytes = encode(&deposit());
        edits.into_iter().for_each(|(at, byte)| bytes[at] = byte);
        if let Ok((id, transfer)) = Transfer::decode_with_id(&bytes) {
            prop_assert_eq!((encode(&transfer), transfer.id()), (bytes, id));
        }
    }

    #[test]
    fn chunks_keep_their_transfers_in_order(lengths in prop::collection::vec(0..=MAX_TRANSFER_BYTES, 0..70)) {
        let transfers: Vec<_> = lengths.iter().map(|&length| vec![length as u8; length]).collect();
        let chunks = Chunk::pack(transfers.iter().map(Vec::as_slice));
        let read: Vec<Chunk> = decode(&encode(&chunks)).unwrap();
        prop_assert!(read.iter().flat_map(Chunk::transfers).eq(&transfers));
        prop_assert_eq!(read.iter().map(Chunk::count).sum::<usize>(), transfers.len());
    }
}

#[test]
fn a_badly_framed_chunk_does_not_decode() {
    for bytes in [vec![], vec![1, 0, 0], vec![2, 0, 0, 0, 9], vec![0; MAX_CHUNK_BYTES + 4]] {
        assert!(decode::<Chunk>(&encode::<Vec<u8>>(&bytes)).is_err());
    }
}
