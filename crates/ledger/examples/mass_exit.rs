//! Counts the blocks that 400 heads take to leave the real ledger core.
//!
//! `cargo run --release -p headwater-ledger --example mass_exit -- floods` (or `payouts`)

use headwater_format::{
    Certificate, Operation, OwnerTotal, Page, Phase, PublicKey, Terms, TransferId, hash_of,
};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{Config, Flood, Ledger, PayoutReason};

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
        let owner =
            |leaf| OwnerTotal { owner: PublicKey(hash_of("owner", &(seed, leaf)).0), total: 1 };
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
fn exit_all(flood: Flood, leaves: impl Fn(u64) -> u64) -> Outcome {
    let mut ledger = testkit::ledger(Config::default());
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
    ledger.set_flood(flood);
    while heads.iter().filter(|head| act(&mut ledger, head)).count() > 0 {
        ledger.mine();
    }
    assert!(ledger.supply().adds_up());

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
    println!("flood fee  flood blocks  stale wins  members paid by  flood's cost in dispute fees");
    let half = WINDOW / 2;
    for (fee, blocks) in [
        (0, 0),
        (DISPUTE_FEE - 1, 2 * WINDOW),
        (DISPUTE_FEE, half),
        (DISPUTE_FEE, WINDOW - 1),
        (DISPUTE_FEE, WINDOW),
        (2 * DISPUTE_FEE, 2 * WINDOW),
    ] {
        let Outcome { stale_wins, members_paid_block, flood_transactions, .. } =
            exit_all(Flood { fee, blocks }, |_| 0);
        let cost = flood_transactions * fee / DISPUTE_FEE;
        println!("{fee:9}  {blocks:12}  {stale_wins:10}  {members_paid_block:15}  {cost:28}");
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
            exit_all(Flood::default(), leaves);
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
