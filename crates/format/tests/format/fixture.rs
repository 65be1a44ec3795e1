//! Keys and a small head that every test shares.

use std::sync::LazyLock;

use headwater_format::*;

/// A value under test, and what checking it must give.
pub struct Case<T, E> {
    pub name: &'static str,
    pub value: T,
    pub expected: Result<(), E>,
}

impl<T, E> Case<T, E> {
    pub fn new(
        name: &'static str,
        mut value: T,
        expected: Result<(), E>,
        change: fn(&mut T),
    ) -> Self {
        change(&mut value);
        Self { name, value, expected }
    }
}

pub fn key(seed_byte: u8) -> SecretKey {
    SecretKey::from_seed([seed_byte; 32])
}

pub fn address(owner: u8, account: Option<u8>) -> Address {
    Address::new(key(owner).public(), account.map(|seed| key(seed).public()))
}

pub fn head_keys() -> [SecretKey; 3] {
    [10, 11, 12].map(key)
}

pub fn manifest() -> Manifest {
    let card =
        |member: u8| MemberCard::new(&key(10 + member), &key(20 + member), &key(30 + member));
    Manifest::new(
        LedgerId([0xaa; 32]),
        Hash([0xbb; 32]),
        Terms::default(),
        (0..3).map(card).collect(),
    )
}

pub fn leaves(count: u8) -> Vec<Hash> {
    (1..=count).map(|byte| Hash([byte; 32])).collect()
}

pub fn unpaid() -> Vec<Entry> {
    vec![Entry::new(30, address(1, None))]
}

pub fn approved() -> Vec<DepositId> {
    vec![TransferId([0xdd; 32])]
}

pub fn other_owners() -> Vec<OwnerTotal> {
    [(1, 70), (2, 5), (3, 25)]
        .map(|(seed, total)| OwnerTotal::new(key(seed).public(), total))
        .into()
}

/// Snapshot 7, which applied the five transfers whose ids are `leaves(5)`.
pub fn header() -> Header {
    let owners_root = merkle::root(other_owners().iter().map(OwnerTotal::leaf).collect());
    Header {
        version: HeaderVersion::V1,
        head: manifest().head_id(),
        number: 7,
        previous: Hash([0x66; 32]),
        inputs: Hash([0x77; 32]),
        transfer_count: 5,
        transfers_root: merkle::root(leaves(5)),
        ledger_height: 42,
        time_ms: 1_800_000_000_000,
        member_totals: vec![u64::MAX - 1_000, 0, 900],
        other_owners: OtherOwners { total: 100, count: 3, root: owners_root },
        deposits: Deposits {
            count: 4,
            total: (1 << 64) + 49,
            approved: approved_hash(&approved()),
        },
        withdrawals: Withdrawals {
            count: 2,
            total: 50,
            first_unpaid: 1,
            unpaid: unpaid_hash(&unpaid()),
        },
        checkpoint: CheckpointRef { number: 4, digest: Hash([0x88; 32]) },
        last: false,
    }
}

pub fn certify(header: Header) -> Certificate {
    let signatures = head_keys().map(|key| header.signed_by(&key)).into();
    Certificate { header, signatures, unpaid: unpaid() }
}

/// The same snapshot in version 2.
pub fn header_v2() -> Header {
    let (manifest, record) = (header().manifest_hash(), Hash::default());
    let mut header =
        Header { version: HeaderVersion::V2 { manifest, record, time_fall: None }, ..header() };
    set_applied(&mut header, leaves(5), Hash([0x99; 32]));
    header
}

pub fn hold_v1(number: u64, key: &SecretKey) -> Hold {
    let signature = key.sign(Domain::Hold, &hash_of("hold", &(header().head, number)));
    Hold { number, header: None, signature: signature.into() }
}

pub fn hold_v2(held: &Header, key: &SecretKey) -> Hold {
    let signature =
        key.sign(Domain::Hold, &hash_of("hold", &(held.head, held.number, held.hash())));
    Hold { number: held.number, header: Some(held.hash()), signature: signature.into() }
}

pub fn round(is_v2: bool) -> RoundInputs {
    static ROUNDS: LazyLock<[RoundInputs; 2]> = LazyLock::new(|| [false, true].map(seal_round));
    ROUNDS[usize::from(is_v2)].clone()
}

fn seal_round(is_v2: bool) -> RoundInputs {
    let mut inputs =
        RoundInputs { number: 7, parcels: Vec::new(), events: Vec::new(), forged: vec![1] };
    for (key, case) in head_keys().iter().zip(crate::transfers::cases()) {
        let chunks = Chunk::pack([&encode(&case.value)[..]]);
        let seal = Seal {
            round: 7,
            version: match is_v2 {
                true => SealVersion::V2(key.seal_salt(header().head, 7)),
                false => SealVersion::V1,
            },
            chunks: chunks.iter().map(Chunk::hash).collect(),
            clock_ms: header().time_ms,
            final_height: 42,
            proposals: Proposals {
                deposits: approved(),
                checkpoint: Some(header().checkpoint),
                end: true,
                amend: None,
            },
        };
        let signature = seal.signed_by(header().head, key);
        inputs.parcels.push(Parcel { seal, signature, chunks });
    }
    let absorbed = EventKind::Absorbed { number: 3, id: approved()[0], entries: unpaid() };
    inputs.events = [absorbed, EventKind::WithdrawalsPaid { count: 1 }]
        .map(|kind| HeadEvent { height: 42, kind })
        .into();
    inputs
}

pub fn set_applied(header: &mut Header, ids: Vec<Hash>, record: Hash) {
    header.transfer_count = ids.len() as u32;
    header.set_roots(header.root_over(ids), record);
}
