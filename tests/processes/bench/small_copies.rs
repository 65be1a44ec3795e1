//! Runs the faults of every workload in `workloads/`, with few members, little traffic and no limits.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use headwater_bench::workload::{Ending, Fault, FaultKind, Workload};
use serde_json::json;
use toml::{Table, Value, toml};

use super::{report, start};

const RUNS_AT_ONCE: usize = 3;
const BLOCK_S: f64 = 0.2;
/// Of a workload that needs few blocks.
const OPEN_RUN_S: f64 = 25.0;
const LEAST_MEMBERS: usize = 3;
const TRANSFERS_PER_S: i64 = 20;

/// Which members of a head a copy has.
struct Cast {
    head: usize,
    kept: Vec<usize>,
    /// For each member of the original, the place in `kept` of one that plays its part.
    places: Vec<usize>,
}

impl Cast {
    /// Members are alike if they have the same machines, wallet and end. One of each kind is kept.
    fn new(workload: &Workload, head: usize) -> Self {
        let group = workload.group(head);
        let is_lasting = |it: &&Fault| {
            it.kind.is_for_good()
                || it.kind.asks_to_close()
                || it.kind.is_change()
                || it.kind == FaultKind::Stay
        };
        let kind_of = |member: usize| {
            let lasting = workload.faults_of(head).filter(is_lasting);
            let hits: Vec<_> = lasting.map(|it| it.hits_member(member)).collect();
            let has_wallet = workload.wallets.iter().any(|it| it.members.contains(&member));
            (group.machines_of(member), has_wallet, hits)
        };
        let alike = |member| (0..group.members).filter(move |it| kind_of(*it) == kind_of(member));
        let mut kept: BTreeSet<_> = (0..group.members).flat_map(|it| alike(it).next()).collect();
        let spares: Vec<_> = (0..group.members).filter(|it| !kept.contains(it)).collect();
        kept.extend(spares.into_iter().take(LEAST_MEMBERS.saturating_sub(kept.len())));
        let kept = Vec::from_iter(kept);
        let place = |member: usize| {
            let stand_ins: Vec<_> = alike(member).flat_map(|it| kept.binary_search(&it)).collect();
            kept.binary_search(&member).unwrap_or(stand_ins[member % stand_ins.len()])
        };
        Self { head, places: (0..group.members).map(place).collect(), kept }
    }

    fn places_of(&self, members: &[usize]) -> Vec<i64> {
        let places: BTreeSet<_> = members.iter().flat_map(|it| self.places.get(*it)).collect();
        places.into_iter().map(|it| *it as i64).collect()
    }

    fn table(&self, workload: &Workload) -> Table {
        let (group, count) = (workload.group(self.head), self.kept.len());
        let groups = self.places_of(&Vec::from_iter(group.grouped()));
        toml! {
            count = 1
            members = (count as i64)
            groups = (groups)
            weights = (vec![1; count])
            owners = (vec![20; count])
            self_custody_share = (group.self_custody_share)
            assets = (group.assets as i64)
            entries = 1000
            entry_skew = 0.5
            rate_scale = 1
        }
    }
}

fn tables<'a>(file: &'a mut Table, name: &str) -> impl Iterator<Item = &'a mut Table> + use<'a> {
    file[name].as_array_mut().unwrap().iter_mut().map(|it| it.as_table_mut().unwrap())
}

/// A head that settles or stays keeps its number of blocks. All times are then multiplied by `slowness`.
fn small_copy(text: &str, slowness: f64) -> Table {
    let (workload, mut file) =
        (Workload::parse(text, 1.0).unwrap(), text.parse::<Table>().unwrap());
    let has_stay = workload.faults.iter().any(|it| it.kind == FaultKind::Stay);
    let pace = slowness
        * match workload.expect.ending {
            Ending::Open if !has_stay => OPEN_RUN_S / workload.duration_s,
            _ => BLOCK_S / workload.ledger.block_s,
        };
    let hurry = |table: &mut Table, name: &str| {
        if let Some(value) = table.get_mut(name) {
            *value = (value.clone().try_into::<f64>().unwrap() * pace).into();
        }
    };
    hurry(&mut file, "duration_s");
    file["ledger"]["block_s"] = (workload.ledger.block_s * pace).max(BLOCK_S).into();
    file["expect"].as_table_mut().unwrap().extend(toml! {
        saved_until_s = 0
        max_funding_blocks = 100_000
        max_exit_blocks = 100_000
        max_stay_blocks = 100_000
    });
    for phase in tables(&mut file, "phases") {
        hurry(phase, "for_s");
        let rate = phase["rate"][1].clone().try_into::<f64>().unwrap().min(TRANSFERS_PER_S as f64);
        phase.extend(toml! { rate = [rate, rate] p99_ms = 0 });
        for name in ["deposits", "withdrawals"] {
            phase[name] = phase[name].as_integer().unwrap().min(3).into();
        }
        if let Some(Value::Table(orders)) = phase.get_mut("orders") {
            orders
                .extend(toml! { rate = TRANSFERS_PER_S sub_accounts = 20 p99_ms = 0 p9999_ms = 0 });
        }
    }

    let heads: BTreeSet<_> = workload.faults.iter().map(|it| it.heads[0]).chain([0]).collect();
    let casts: Vec<_> = heads.into_iter().map(|head| Cast::new(&workload, head)).collect();
    file["heads"] = Vec::from_iter(casts.iter().map(|it| it.table(&workload))).into();
    if let Some(wallets) = &workload.wallets {
        let members = casts[0].places_of(&wallets.members);
        let weights = vec![1; members.len()];
        let small = toml! { members = members weights = weights sub_accounts = 20 };
        file["wallets"].as_table_mut().unwrap().extend(small);
    }

    let (mut faults, mut lost_disks) = (Vec::new(), Vec::new());
    for (table, fault) in tables(&mut file, "faults").zip(&workload.faults) {
        ["at_s", "for_s"].into_iter().for_each(|name| hurry(table, name));
        table.remove("recover_ms");
        if matches!(fault.kind, FaultKind::OldDisk | FaultKind::StaleClose) {
            hurry(table, "value");
        }
        // More could take the data of all the few members before any has caught up.
        if matches!(fault.kind, FaultKind::OldDisk | FaultKind::EmptyDisk) {
            if lost_disks.contains(&fault.kind) {
                continue;
            }
            lost_disks.push(fault.kind);
        }
        let struck = (0..).zip(&casts).filter(|(_, cast)| fault.hits_head(cast.head));
        for (head, cast) in struck.take(if fault.kind.is_on_ledger() { 1 } else { usize::MAX }) {
            let members = cast.places_of(&fault.members);
            table.extend(toml! { heads = [head, head, 1] members = members });
            faults.push(table.clone());
        }
    }
    file["faults"] = faults.into();
    file
}

/// A machine that was too slow to finish gets more time. Every trial must have a clean audit.
fn run_small_copy(path: &Path) {
    let text = std::fs::read_to_string(path).unwrap();
    for slowness in [1.0, 2.0, 4.0] {
        let folder = tempfile::tempdir().unwrap();
        let copy = small_copy(&text, slowness).to_string();
        std::fs::write(folder.path().join("copy.toml"), copy).unwrap();
        let report = report(start(folder.path(), &["bench", "copy.toml"]));
        assert_eq!(report["violations"], json!([]), "{path:?}");
        let missed = report["missed"].as_array().unwrap();
        if missed.is_empty() {
            return;
        }
        let says = |words| missed.iter().any(|it| it.as_str().unwrap().contains(words));
        let was_late = ["was not done by the end", "it has not settled", "did not go on"]
            .into_iter()
            .any(says);
        assert!(was_late && !says("ended by itself"), "{path:?}: {missed:#?}");
        println!("{path:?} ran out of time: {missed:#?}");
    }
    panic!("{path:?} never finished");
}

fn run_small_copies(is_wanted: impl Fn(&Workload) -> bool) {
    let (mut paths, mut wanted) =
        (vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("workloads")], Vec::<PathBuf>::new());
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|file| file.unwrap().path()));
        } else if path.extension().is_some_and(|it| it == "toml") {
            let workload = Workload::parse(&std::fs::read_to_string(&path).unwrap(), 1.0).unwrap();
            wanted.extend((!workload.faults.is_empty() && is_wanted(&workload)).then_some(path));
        }
    }
    assert!(!wanted.is_empty());
    let wanted = Mutex::new(wanted);
    let next = || wanted.lock().unwrap().pop();
    std::thread::scope(|scope| {
        for _ in 0..RUNS_AT_ONCE {
            scope.spawn(|| std::iter::from_fn(next).for_each(|path| run_small_copy(&path)));
        }
    });
}

#[test]
fn every_fault_is_made_in_the_workloads_with_wallets() {
    run_small_copies(|it| it.wallets.is_some());
}

#[test]
fn every_fault_is_made_in_the_other_workloads_of_one_head() {
    run_small_copies(|it| it.wallets.is_none() && it.head_count() == 1);
}

#[test]
fn every_fault_is_made_in_the_workloads_of_many_heads() {
    run_small_copies(|it| it.wallets.is_none() && it.head_count() > 1);
}
