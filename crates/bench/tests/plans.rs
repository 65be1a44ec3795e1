//! Workload files, and the traffic that is planned from them.

use std::collections::BTreeSet;

use headwater_bench::plan::{Kind, Plan};
use headwater_bench::workload::Workload;
use headwater_format::encode;

const SMOKE: &str = include_str!("../../../workloads/smoke.toml");

fn smoke_with(changes: &[(&str, &str)]) -> anyhow::Result<Workload> {
    let text = changes.iter().fold(SMOKE.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "{old}");
        text.replace(old, new)
    });
    Workload::parse(&text, 1.0)
}

fn busy_plan() -> Plan {
    let changes = [
        ("rate = [500, 500]", "rate = [2000, 10000]"),
        ("entries = 10000", "entries = 100000"),
        ("chain_share = 0.05", "chain_share = 0.4"),
        ("double_spend_share = 0.001", "double_spend_share = 0.05"),
        ("duplicate_share = 0.005", "duplicate_share = 0.1"),
        ("invalid_share = 0.001", "invalid_share = 0.08"),
    ];
    Plan::new(&smoke_with(&changes).unwrap(), 0).unwrap()
}

#[test]
fn every_example_parses_and_plans() {
    let mut paths = vec![std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")];
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|file| file.unwrap().path()));
        }
        if path.is_dir() || path.ends_with("README.md") {
            continue;
        }
        let text = std::fs::read_to_string(path).unwrap();
        Workload::parse(&text, 1.0).unwrap();
        let small = Workload::parse(&text, 0.001).unwrap();
        assert!(Plan::new(&small, 0).unwrap().is_whole(small.group(0).members));
    }
}

#[test]
fn a_mistake_is_named() {
    for (old, new, words) in [
        ("burst = 3", "burst = 3\nbursts = 4", "bursts"),
        ("burst = 3", "burst = nan", "burst is NaN"),
        ("members = 5", "members = 4", "weights needs one value"),
        ("members = [1]", "members = [5]", "[[faults]] number 0"),
        ("heads = [0, 0, 1]", "heads = [0, 0, 0]", "step above 0"),
        ("kind = \"stale_close\"", "kind = \"melt\"", "melt"),
        ("[3, 2, 0.05]", "[3, 250, 0.05]", "a shape's outputs"),
        ("rtt_ms = [[0.3]]", "rtt_ms = [[0.3, 1]]", "network.rtt_ms"),
        ("duration_s = 40", "duration_s = 4", "longer than duration_s"),
    ] {
        let error = format!("{:#}", smoke_with(&[(old, new)]).unwrap_err());
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn the_seed_fixes_the_plan_and_head_h_adds_h() {
    let plan = |changes, head| encode(&Plan::new(&smoke_with(changes).unwrap(), head).unwrap());
    let second_head = plan(&[("count = 1", "count = 2")], 1);
    assert!(second_head == plan(&[("seed = 11", "seed = 12")], 0));
    assert!(second_head != plan(&[], 0));
}

#[test]
fn rates_and_shares_are_the_workloads() {
    let plan = busy_plan();
    let count = |kind| plan.steps_of(kind).count() as f64;
    let offered = || plan.steps.iter().filter(|step| step.kind.is_offered());
    let total = offered().count() as f64;
    for (what, got, wanted) in [
        ("all", total, 15.0 * 6000.0),
        ("early", offered().filter(|step| step.due_us < 7_500_000).count() as f64, 7.5 * 4000.0),
        ("member 0", offered().filter(|step| step.line == 0).count() as f64, total * 30.0 / 69.0),
        ("chained", count(Kind::Chained), 0.4 * total),
        ("rivals", count(Kind::Rival), 0.05 * total),
        ("duplicates", plan.duplicates.len() as f64, 0.1 * total),
        ("wrong keys", count(Kind::WrongKey), 0.02 * total),
        ("deposits", count(Kind::Deposit), 4.0),
        ("withdrawals", count(Kind::Withdrawal), 3.0),
    ] {
        assert!((got / wanted - 1.0).abs() < 0.05, "{what}: {got}, not {wanted}");
    }
    let chains = plan.steps.split(|step| step.kind != Kind::Chained);
    assert_eq!(chains.map(|links| links.len() + 1).max(), Some(5));
}

#[test]
fn valid_transfers_balance_and_spend_each_ripe_entry_once() {
    let (plan, mut spent) = (busy_plan(), BTreeSet::new());
    assert_eq!(plan.unfunded, 0);
    for (index, step) in plan.steps.iter().enumerate().filter(|(_, s)| s.kind != Kind::Deposit) {
        let inputs = plan.inputs(index).iter().map(|&coin| plan.coins[coin as usize].amount);
        let outputs = plan.coins[plan.outputs(index)].iter().map(|coin| coin.amount);
        assert!(outputs.clone().all(|amount| amount > 0));
        assert_eq!(
            inputs.sum::<u64>() + u64::from(step.kind == Kind::Overspend),
            outputs.sum::<u64>()
        );
        if step.kind == Kind::Rival {
            assert_eq!(plan.inputs(index), plan.inputs(index - 1));
            assert_ne!(plan.member(index), plan.member(index - 1));
        } else if !step.kind.is_bad() {
            assert!(plan.inputs(index).iter().all(|&coin| spent.insert(coin)));
        }
        for parent in plan.parents(index).map(|parent| plan.steps[parent]) {
            match parent.kind {
                Kind::Deposit | Kind::Load => {}
                Kind::Payment | Kind::Chained if step.kind == Kind::Chained => {
                    assert_eq!((parent.line, parent.due_us + 1000), (step.line, step.due_us));
                }
                Kind::Payment | Kind::Chained => assert!(parent.due_us + 1_000_000 <= step.due_us),
                other => panic!("an output of {other:?} is spent"),
            }
        }
    }
}

#[test]
fn a_head_with_too_few_entries_says_so() {
    let workload = smoke_with(&[("entries = 10000", "entries = 3"), ("[1, 2, ", "[1, 1, ")]);
    assert!(Plan::new(&workload.unwrap(), 0).unwrap().unfunded > 0);
}
