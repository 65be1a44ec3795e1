//! What a stall's bookkeeping takes with the widest transfers. Each test needs a process to itself.

use headwater_format::limits::{MAX_INPUTS, MAX_OUTPUTS};
use headwater_format::{
    Address, Body, EntryId, Output, PublicKey, Signature, Transfer, Witness, encode, hash_of,
};

use super::*;
use crate::config::Now;

const BACKLOG_BYTES: usize = 8 << 20;

/// Distinct ones, each with inputs of its own.
fn backlog(inputs: usize, outputs: usize) -> Vec<Bytes> {
    let key = PublicKey([9; 32]);
    let transfer = |number: usize| {
        let inputs = (0..inputs).map(|at| EntryId(hash_of("input", &(number, at)).0)).collect();
        let body = Body::new(inputs, vec![Output::new(1, Address::owner_only(key)); outputs]);
        let witnesses = vec![Witness { key, signature: Signature([7; 64]) }];
        Bytes::from(encode(&Transfer { body, witnesses }))
    };
    assert_eq!(Checked::recall(&transfer(0)).fault(), None);
    (0..BACKLOG_BYTES / transfer(0).len()).map(transfer).collect()
}

/// By how many backlogs `step` raises the most memory that the process has had.
fn backlogs_taken_by(step: impl FnOnce()) -> usize {
    let peak = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let kib = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
        kib.parse::<usize>().unwrap() << 10
    };
    let before = peak();
    step();
    peak().saturating_sub(before).div_ceil(BACKLOG_BYTES)
}

#[test]
fn finding_a_maker_among_payrolls_takes_memory_in_proportion_to_them() {
    let (mut logged, out) = (Logged::default(), &mut Outbox::new(Now::default()));
    let payrolls = backlog(1, MAX_OUTPUTS);
    let mut spender = Transfer::decode_with_id(&payrolls[0]).unwrap().1;
    spender.body.inputs = vec![EntryId::of_output(Checked::recall(&payrolls[7]).id, 200)];
    payrolls.into_iter().for_each(|it| logged.makers.on_skipped(it, 1));
    let chunk = &Chunk::pack([&encode(&spender)[..]])[0];
    let taken = backlogs_taken_by(|| _ = logged.add(chunk, &[0], out));
    assert_eq!(logged.watched.len(), 1);
    assert!(taken <= 4, "it took {taken} times their size");
}

#[test]
fn so_does_finding_an_orphan_among_sweeps() {
    let (mut logged, out) = (Logged::default(), &mut Outbox::new(Now::default()));
    let (mut sweeps, maker) = (backlog(MAX_INPUTS, 1), Checked::recall(&backlog(1, 300)[0]));
    let mut orphan = Transfer::decode_with_id(&sweeps[0]).unwrap().1;
    orphan.body.inputs[MAX_INPUTS - 1] = EntryId::of_output(maker.id, 0);
    sweeps[0] = encode(&orphan).into();
    Chunk::pack(sweeps.iter().map(|it| &it[..])).iter().for_each(|it| _ = logged.add(it, &[], out));
    logged.on_unlogged(&maker, Answer::Rejected(Rejection::Expired));
    let taken = backlogs_taken_by(|| logged.write_ends(out));
    assert_eq!(logged.transfers.len(), sweeps.len() - 1);
    assert!(taken <= 2, "it took {taken} times their size");
}
