//! Counts the blocks that 400 heads take to leave the real ledger core.
//!
//! `cargo run --release -p headwater-ledger --example mass_exit -- floods` (or `payouts`)

use headwater_format::limits::FINALITY_BLOCKS;
use headwater_format::{
    Asset, Certificate, Operation, OwnerTotal, Page, Phase, PublicKey, Terms, TransferId,
    UNBROKEN_RUN_BLOCKS, hash_of,
};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{Config, Erased, Flood, Ledger, PayoutReason, Rollback, Rules};

const WINDOW: u64 = 60;
const DISPUTE_FEE: u64 = 10_000;
const DEPOSIT: u64 = 1_000_000_000;
const PAGES_IN_FLIGHT: usize = 4;
/// Heads, members in each, and signing keys in each, as in `workloads/mass-close.toml`.
const GROUPS: [(u64, usize, u64); 5] =
    [(4, 16, 50_000), (26, 16, 5_000), (70, 10, 5_000), (160, 7, 5_000), (140, 5, 5_000)];

struct Exiting {
    keys: TestHead,
    stale: Certificate,
    fresh: Certificate,
    pages: Vec<Page>,
}

/// For `blocks`, outsiders bid `fee` for all the room of one block in every `one_in`.
#[derive(Clone, Copy)]
struct Trouble {
    fee: u64,
    blocks: u64,
    one_in: u64,
    /// As deep and as often as the promises allow.
    has_rollbacks: bool,
}

const NO_TROUBLE: Trouble = Trouble { fee: 0, blocks: 0, one_in: 1, has_rollbacks: false };

#[derive(Default)]
struct Outcome {
    stale_wins: usize,
    members_paid_block: u64,
    others_paid_block: u64,
    transactions: usize,
    payouts: usize,
    flood_transactions: u64,
}

/// Offers that lose to one already queued are normal: the caller repeats them at every block.
fn offer(ledger: &mut Ledger, head: &TestHead, fee: u64, operation: Operation) -> TransferId {
    let transfer = testkit::funded(ledger, &head.members[0].head, fee, operation);
    let id = transfer.id();
    if let Err(error) = ledger.offer(transfer) {
        assert!(error.is_competition(), "{error}");
    }
    id
}

fn drain(ledger: &mut Ledger) {
    while ledger.queued() > 0 {
        ledger.mine();
    }
}

/// `leaves` gives a head's payouts besides its members', from its number of signing keys.
fn open_heads(ledger: &mut Ledger, leaves: impl Fn(u64) -> u64) -> Vec<Exiting> {
    let terms = Terms { window_blocks: WINDOW, dispute_fee: DISPUTE_FEE, ..Terms::default() };
    let sizes =
        GROUPS.iter().flat_map(|&(count, members, keys)| (0..count).map(move |_| (members, keys)));
    let open = |((members, key_count), seed)| {
        let mut keys = TestHead::new(LEDGER_ID, seed, members, terms);
        offer(ledger, &keys, 1, keys.open());
        let deposit = offer(ledger, &keys, 1, keys.deposit(0, DEPOSIT, u64::MAX));
        drain(ledger);
        let sync = keys.absorb(&[deposit]);
        offer(ledger, &keys, 1, sync);
        drain(ledger);
        keys.credit(0, DEPOSIT);
        let stale = keys.certify();
        (1..members).for_each(|member| keys.pay(0, member, 1_000));
        let owner = |leaf| OwnerTotal::new(PublicKey(hash_of("owner", &(seed, leaf)).0), 1);
        let pages = keys.set_owners(0, &(0..leaves(key_count)).map(owner).collect::<Vec<_>>());
        Exiting { fresh: keys.certify(), keys, stale, pages }
    };
    sizes.zip(0..).map(open).collect()
}

/// What an honest member offers at this tip. False once nothing is left to do.
fn act(ledger: &mut Ledger, head: &Exiting) -> bool {
    let (id, on_ledger) = (head.keys.id, ledger.head(head.keys.id).expect("opened"));
    let is_stale = on_ledger.certificate.number() < head.fresh.number();
    let dispute = match on_ledger.phase {
        Phase::Closed { blocks_left: 0, .. } => Operation::Settle { head: id, last: None },
        Phase::Closed { .. } if is_stale => Operation::Contest { certificate: head.fresh.clone() },
        Phase::Open | Phase::Closed { .. } => return true,
        Phase::Settled { .. } if is_stale => return false,
        Phase::Settled { paid_pages, .. } => {
            let unpaid = head.pages.iter().filter(|page| !paid_pages.contains(&page.index));
            for page in unpaid.take(PAGES_IN_FLIGHT) {
                offer(ledger, &head.keys, 1, Operation::Fanout { head: id, page: page.clone() });
            }
            return paid_pages.len() < head.pages.len();
        }
    };
    offer(ledger, &head.keys, DISPUTE_FEE, dispute);
    true
}

/// Every other head is closed with a stale snapshot. Those closes fill block 1, and the flood
/// begins with block 2, before anyone can contest.
fn exit_all(rules: Rules, trouble: Trouble, leaves: impl Fn(u64) -> u64) -> Outcome {
    let mut ledger = Ledger::under(rules, LEDGER_ID, Config::default()).expect("valid settings");
    let heads = open_heads(&mut ledger, leaves);
    let start = ledger.tip().height;
    for (index, head) in heads.iter().enumerate() {
        let (fee, certificate) = if index % 2 == 0 {
            (DISPUTE_FEE + 1, &head.stale)
        } else {
            (DISPUTE_FEE, &head.fresh)
        };
        offer(&mut ledger, &head.keys, fee, head.keys.close(0, Some(certificate.clone())));
    }
    ledger.mine();
    while heads.iter().filter(|head| act(&mut ledger, head)).count() > 0 {
        let mined = ledger.tip().height - start - 1;
        let is_flooded = mined < trouble.blocks && mined.is_multiple_of(trouble.one_in);
        ledger.set_flood(Flood { fee: trouble.fee, blocks: is_flooded.into() });
        ledger.mine();
        if is_flooded && trouble.has_rollbacks && (mined + 1).is_multiple_of(UNBROKEN_RUN_BLOCKS) {
            ledger.roll_back(&Rollback::new(FINALITY_BLOCKS, Erased::Drop)).expect("not final");
        }
    }
    assert!(ledger.counted_supply(Asset::COIN).adds_up());

    let won =
        |head: &&Exiting| ledger.head(head.keys.id).is_some_and(|h| h.certificate == head.stale);
    let mut outcome =
        Outcome { stale_wins: heads.iter().filter(won).count(), ..Outcome::default() };
    for block in ledger.blocks_from(start + 1) {
        outcome.transactions += block.transactions.len();
        outcome.flood_transactions += u64::from(block.outside_tx);
        for payout in block.transactions.iter().flat_map(|included| &included.payouts) {
            outcome.payouts += 1;
            match payout.reason {
                PayoutReason::Member { .. } => outcome.members_paid_block = block.height - start,
                _ => outcome.others_paid_block = block.height - start,
            }
        }
    }
    outcome
}

fn floods() {
    println!("flood fee  blocks  one in  rollbacks  rules  stale wins  members paid by  cost in D");
    let flood = |fee, blocks| Trouble { fee, blocks, one_in: 1, has_rollbacks: false };
    for trouble in [
        NO_TROUBLE,
        flood(DISPUTE_FEE - 1, 2 * WINDOW),
        flood(DISPUTE_FEE, WINDOW / 2),
        flood(2 * DISPUTE_FEE, 2 * WINDOW),
        Trouble { has_rollbacks: true, ..flood(2 * DISPUTE_FEE, 2 * WINDOW) },
        Trouble { one_in: UNBROKEN_RUN_BLOCKS + 1, ..flood(DISPUTE_FEE, 4 * WINDOW) },
        Trouble { one_in: UNBROKEN_RUN_BLOCKS, ..flood(DISPUTE_FEE, 4 * WINDOW) },
    ] {
        for rules in [Rules::V1, Rules::V2] {
            let Outcome { stale_wins, members_paid_block, flood_transactions, .. } =
                exit_all(rules, trouble, |_| 0);
            let Trouble { fee, blocks, one_in, has_rollbacks } = trouble;
            let cost = flood_transactions * fee / DISPUTE_FEE;
            println!(
                "{fee:9}  {blocks:6}  {one_in:6}  {has_rollbacks:>9}  {rules:?}     \
                 {stale_wins:10}  {members_paid_block:15}  {cost:9}"
            );
        }
    }
}

fn payouts() {
    println!("leaves in each head     payouts  transactions  members paid by  others paid by");
    type Leaves = fn(u64) -> u64;
    let cases: [(&str, Leaves); 6] = [
        ("none", |_| 0),
        ("1% of its keys", |keys| keys / 100),
        ("all its keys", |keys| keys),
        ("2,500 entries", |_| 2_500),
        ("10,000 entries", |_| 10_000),
        ("20,000 entries", |_| 20_000),
    ];
    for (name, leaves) in cases {
        let Outcome { payouts, transactions, members_paid_block, others_paid_block, .. } =
            exit_all(Rules::V2, NO_TROUBLE, leaves);
        println!(
            "{name:20} {payouts:10}  {transactions:12}  {members_paid_block:15}  {others_paid_block:14}"
        );
    }
}

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("floods") => floods(),
        Some("payouts") => payouts(),
        _ => eprintln!("say what to measure: floods or payouts"),
    }
}
