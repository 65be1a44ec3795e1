//! Keys, manifests and rounds for tests.

use headwater_format::*;
use headwater_state::{State, check_transfers};

pub const MEMBERS: usize = 3;

pub fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

/// Member `m` has the funds key `key(m)`.
pub fn manifest(max_entries: u64, checkpoint_transfers: u64) -> Manifest {
    let card = |m| MemberCard::new(&key(100 + m), &key(200 + m), &key(m));
    Manifest::new(
        LedgerId::default(),
        Hash::default(),
        Terms { max_entries, checkpoint_transfers, ..Terms::default() },
        (0..MEMBERS as u8).map(card).collect(),
    )
}

/// Not a real key, which `State::replay` cannot tell.
pub fn made_up_key(number: u64) -> PublicKey {
    PublicKey(hash_of("key", &number).0)
}

pub fn deposit_id(number: u64) -> DepositId {
    TransferId(hash_of("deposit", &number).0)
}

pub fn absorbed(height: u64, number: u64, entries: Vec<Entry>) -> HeadEvent {
    HeadEvent { height, kind: EventKind::Absorbed { number, id: deposit_id(number), entries } }
}

/// For `State::replay`: the witnesses name the keys, with no real signature.
pub fn unsigned(body: Body, keys: impl IntoIterator<Item = PublicKey>) -> Vec<u8> {
    let witness = |key| Witness { key, signature: Signature::default() };
    encode(&Transfer { body, witnesses: keys.into_iter().map(witness).collect() })
}

/// The round after `header`, with nothing in it, in which all members have reached `height`.
pub fn empty_round(header: &Header, height: u64) -> RoundInputs {
    let number = header.number + 1;
    let seal = Seal {
        round: number,
        version: SealVersion::V3(Default::default()),
        chunks: Vec::new(),
        clock_ms: 0,
        final_height: height,
        proposals: Proposals::default(),
    };
    let parcel = Parcel { seal, signature: Default::default(), chunks: Vec::new() };
    RoundInputs {
        number,
        parcels: vec![parcel; header.member_totals.len()],
        events: Vec::new(),
        forged: Vec::new(),
    }
}

pub fn sealed_in(version: SealVersion, mut inputs: RoundInputs) -> RoundInputs {
    inputs.parcels.iter_mut().for_each(|parcel| parcel.seal.version = version);
    inputs
}

pub fn fill_lane(inputs: &mut RoundInputs, member: usize, transfers: &[Vec<u8>]) {
    let parcel = &mut inputs.parcels[member];
    parcel.chunks = Chunk::pack(transfers.iter().map(Vec::as_slice));
    parcel.seal.chunks = parcel.chunks.iter().map(Chunk::hash).collect();
}

/// As a member runs a new round: with every signature checked.
pub fn execute(state: &mut State, inputs: RoundInputs) -> Round {
    let checked = check_transfers(inputs.transfers());
    state.execute(inputs.parcels, inputs.events, &checked.iter().collect::<Vec<_>>())
}

/// Credits the entries as the next deposit, in a round of its own, and returns their ids.
pub fn credit(state: &mut State, entries: Vec<Entry>) -> Vec<EntryId> {
    let (height, number) = (state.header().ledger_height + 1, state.header().deposits.count);
    let ids = (0..entries.len()).map(|index| EntryId::of_deposit(deposit_id(number), index));
    let mut inputs = empty_round(state.header(), height);
    inputs.events.push(absorbed(height, number, entries));
    state.replay(inputs);
    ids.collect()
}

pub fn replay_lane(state: &mut State, transfers: &[Vec<u8>]) -> Round {
    let mut inputs = empty_round(state.header(), 0);
    fill_lane(&mut inputs, 0, transfers);
    state.replay(inputs)
}

pub fn frozen(state: &State) -> Option<u64> {
    state.image().map(|image| image.number)
}

pub fn image(state: &mut State) -> Vec<Vec<u8>> {
    state.image().map(|image| image.rest()).unwrap_or_default()
}

pub fn restore(manifest: &Manifest, seed: u64, pieces: &[Vec<u8>]) -> std::io::Result<State> {
    State::restore(manifest, seed, pieces.iter().cloned().map(Ok))
}

/// Follows the cursors to the end.
pub fn all_pages<T>(mut page: impl FnMut(Option<u64>) -> (Vec<T>, Option<u64>)) -> Vec<T> {
    let (mut all, mut cursor) = page(None);
    while cursor.is_some() {
        let (more, next) = page(cursor);
        all.extend(more);
        cursor = next;
    }
    all
}
