use std::time::UNIX_EPOCH;

use anyhow::Result;
use headwater_client::api::{
    AssetStatus, Debt, GroupNode, GroupStatus, HistoryStatus, LaneRoom, LedgerStatus, Membership,
    NodeStatus, PeerReport, Recent, Situation, Status, Tone, blocks_and_time, duration, wait,
};
use headwater_files::fingerprint;
use headwater_format::Sum;

use super::client::NodeArgs;
use crate::output::Output;

const GIB: f64 = (1 << 30) as f64;

/// Show whether the head is saving, whom it waits for, and what this member would get if it left.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
}

type Row = (&'static str, String);

pub fn run(args: Args, out: Output) -> Result<()> {
    let client = args.node.client()?;
    let status = super::block_on(async { Ok(client.status().await?) })?;
    // A store's or a peer's words must not reach the terminal as control codes.
    let line = |(name, text): &Row| format!("{name:<12}{}", text.replace(char::is_control, " "));
    let lines: Vec<_> = rows(&status).iter().map(line).collect();
    out.result(&status, lines.join("\n"));
    Ok(())
}

fn rows(node: &NodeStatus) -> Vec<Row> {
    let NodeStatus { member: status, recent, disk, history, .. } = node;
    let (member, members) = (node.name_of(status.member), status.members);
    let place = match status.membership {
        Membership::Left => "a former member".to_owned(),
        _ => format!("{member}, one of {members}"),
    };
    let mut rows = vec![
        ("head", format!("{} ({place})", fingerprint(status.head))),
        ("condition", condition(node)),
    ];
    rows.extend(node.who_closed().into_iter().map(|sentence| ("", sentence)));
    rows.extend(node.close_in_words().map(|sentence| ("", sentence)));
    rows.extend(node.stay_in_words().into_iter().map(|sentence| ("stay", sentence)));
    let alarms = node.alarms().into_iter().filter(|alarm| alarm.tone == Tone::Bad);
    rows.extend(alarms.map(|it| ("ALARM", format!("{}. {}", it.brief, it.advice))));
    rows.extend(status.obstacle.clone().map(|obstacle| ("obstacle", obstacle)));
    rows.extend(status.why_no_close().map(|why| ("no close", why)));
    rows.extend(list(node.awaited(), node).map(|members| ("waiting for", members)));
    if !node.is_moving() {
        rows.extend(status.owed.iter().map(|debt| ("", owes(debt, node))));
        rows.extend(
            status.peer_reports.iter().map(|report| ("peer says", peer_report(report, node))),
        );
    }
    rows.extend(status.group.iter().flat_map(group_rows));
    rows.extend(list(&status.unreachable, node).map(|members| ("no link to", members)));
    rows.extend(node.amendment_in_words().map(|text| ("amendment", text)));
    rows.extend(node.life_in_words().map(|text| ("life", text)));
    rows.extend(node.upgrade_in_words().map(|text| ("upgrade", text)));
    rows.extend(node.upgrade_advice().map(|text| ("upgrade", text)));
    if status.proposes_end {
        rows.push(("ending", "this member has proposed it; all must".into()));
    }
    rows.extend(node.who_else_proposes_end().map(|sentence| ("ending", sentence)));
    let Status { saved, signed, history_from, open_transfers, .. } = status;
    rows.push(("snapshot", format!("{saved} saved, {signed} signed")));
    rows.extend(status.ledger.iter().flat_map(|ledger| ledger_rows(node, ledger)));
    if node.is_limited {
        rows.push(("", "this token is limited to some accounts, and sees no other figures".into()));
        return rows;
    }
    rows.push(("history", extent(*history_from, history)));
    if node.situation() == Situation::Left {
        rows.extend(status.ledger.iter().map(|it| ("fuel", format!("{} left", it.fuel))));
    } else {
        rows.push(("traffic", format!("{}; {open_transfers} open", traffic(recent))));
        rows.extend(node.wait_ms().map(|ms| ("wait", format!("{}{}", wait(ms), wait_parts(node)))));
        let last = node.who_is_last().filter(|_| !node.situation().is_slow());
        rows.extend(last.map(|sentence| ("slowest", sentence)));
        rows.extend(node.spells.iter().map(|spell| ("last hour", spell.in_words())));
        rows.extend(room_rows(node));
        rows.extend(status.ledger.iter().flat_map(|ledger| money_rows(status, ledger)));
    }
    rows.extend(disk.map(|disk| {
        let (free, size) = (disk.free_bytes as f64 / GIB, disk.total_bytes as f64 / GIB);
        let full = history.days_until_full.map(|days| format!(", full in {days:.1} days"));
        ("disk", format!("{free:.1} GiB free of {size:.1}{}", full.unwrap_or_default()))
    }));
    rows.push(payout(status));
    rows
}

fn payout(status: &Status) -> Row {
    let amount = status.known_exit_amount().map(|it| Sum::list(it, &status.other_exit_amounts()));
    let basis = status.exit_snapshot.map(|it| format!(", by snapshot {it}")).unwrap_or_default();
    if status.is_outside_owner() {
        let amount = amount.map_or("not known".into(), |it| format!("{it} on leaving{basis}"));
        return ("owned", format!("{amount}; it is an outside owner now, so ask a member"));
    }
    let pages = status.fanout_pages;
    let text = amount.map_or("not known: it has no certificate yet".into(), |amount| {
        format!("{amount} to this member's funds key{basis}; pages for other owners: {pages}")
    });
    (if status.has_paid() { "paid out" } else { "on exit" }, text)
}

fn condition(node: &NodeStatus) -> String {
    let (status, situation) = (&node.member, node.situation());
    match situation {
        Situation::Joining
        | Situation::Leaving
        | Situation::Left
        | Situation::Staying
        | Situation::LeftOut => {
            format!("{}. {}", situation.title().to_lowercase(), node.meaning())
        }
        Situation::Slow | Situation::Refusing => {
            format!("{}. {}", situation.title().to_uppercase(), node.meaning())
        }
        Situation::Stopped => "STOPPED: nothing is saved".into(),
        Situation::Recovering => "recovering: it must hear from every peer, and catch up".into(),
        Situation::Opening => "opening: waiting for the main ledger".into(),
        Situation::Saving => "saving".into(),
        Situation::HeldUp | Situation::OutOfReach => "STALLED: a transfer would wait".into(),
        Situation::Stalled => format!("STALLED for {}", duration(status.stall_ms)),
        Situation::Halted => {
            format!("HALTED: {}", status.halted.as_deref().unwrap_or("see its log"))
        }
        Situation::PaidOut => "paid out: the node has yet to settle".into(),
        Situation::Closing => "closing".into(),
        Situation::Settled => "settled: the head has ended".into(),
    }
}

fn group_rows(group: &GroupStatus) -> Vec<Row> {
    let slack = match group.has_slack {
        true => "it would survive the loss of any one node",
        false => "NO SLACK: losing another node can stop the head",
    };
    let node = |GroupNode { name, role, lag_rounds, trouble }: &GroupNode| {
        let facts = [
            Some(role.name()),
            (*name == group.node).then(|| "this node".to_owned()),
            group.pair.contains(name).then(|| "in a pair".to_owned()),
            lag_rounds.filter(|&lag| lag > 0).map(|lag| format!("{lag} rounds behind")),
            trouble.map(|trouble| trouble.to_string()),
        ];
        ("", format!("{name}: {}", facts.into_iter().flatten().collect::<Vec<_>>().join(", ")))
    };
    let tower =
        group.is_tower_out.then(|| ("watchtower", "NOT ANSWERING, or not ready".to_owned()));
    let nodes = group.nodes.iter().map(node);
    [("group", slack.to_owned())].into_iter().chain(nodes).chain(tower).collect()
}

fn owes(debt: &Debt, node: &NodeStatus) -> String {
    format!("{} owes {}", node.name_of(debt.member), debt.what.in_words())
}

fn peer_report(PeerReport { member, standing }: &PeerReport, node: &NodeStatus) -> String {
    let cannot_vote = (!standing.can_vote).then(|| "it cannot sign or hold now".to_owned());
    let closes = standing.closes_in_blocks.map(|blocks| format!("it closes in {blocks} blocks"));
    let debts = standing.owed.iter().map(|debt| owes(debt, node));
    let said: Vec<_> = cannot_vote.into_iter().chain(debts).chain(closes).collect();
    format!("{}: {}", node.name_of(*member), said.join("; "))
}

fn extent(first: u64, history: &HistoryStatus) -> String {
    let now_ms = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
    let missing = Some(history.missing_snapshots).filter(|count| *count > 0);
    let facts = [
        Some(format!("from snapshot {first}")),
        history.since_ms.map(|ms| format!("{} old", duration(now_ms.saturating_sub(ms)))),
        Some(format!("{:.1} GiB here", history.bytes as f64 / GIB)),
        history.stored_bytes.map(|bytes| format!("{:.1} GiB stored", bytes as f64 / GIB)),
        (history.unerased_bytes > 0).then(|| {
            format!("{:.1} GiB deleted that the store keeps", history.unerased_bytes as f64 / GIB)
        }),
        missing.map(|count| format!("FILLING IN {count} snapshots")),
    ];
    facts.into_iter().flatten().collect::<Vec<_>>().join(", ")
}

fn traffic(recent: &Recent) -> String {
    recent.p50_ms.map_or("idle".into(), |_| format!("{:.1} saved/s", recent.saved_per_s))
}

fn wait_parts(node: &NodeStatus) -> String {
    if node.situation() == Situation::Stalled {
        return " so far".into();
    }
    let recent = &node.recent;
    let part = |name, p50_ms: Option<f64>, p99_ms: Option<f64>| {
        Some(format!("{name} {} (p99 {})", wait(p50_ms?), wait(p99_ms?)))
    };
    let reads = part("a read", recent.read_p50_ms, recent.read_p99_ms);
    let parts = reads.into_iter().chain(part("a transfer", recent.p50_ms, recent.p99_ms));
    match Vec::from_iter(parts).join(", and ") {
        parts if parts.is_empty() => " in the head, as this node has had no callers".into(),
        parts => format!(": {parts}"),
    }
}

fn room_rows(node: &NodeStatus) -> Vec<Row> {
    let status = &node.member;
    let mut entries = status.entries.to_string();
    if let Some(most) = status.lanes.iter().filter(|it| it.entries > 0).max_by_key(|it| it.entries)
    {
        entries += &format!("; {} added the most, {}", node.name_of(most.member), most.entries);
    }
    let mut rows = vec![("entries", entries)];
    for &LaneRoom { member, entries, withdrawals, can_add_entry, can_withdraw, records_left } in
        &status.lanes
    {
        if records_left == 0 {
            rows.push(("no room", format!("for more accounts through {}", node.name_of(member))));
        }
        let full =
            [(can_add_entry, entries, "entries"), (can_withdraw, withdrawals, "withdrawals")];
        rows.extend(full.into_iter().filter(|(has_room, ..)| !has_room).map(|(_, used, what)| {
            (
                "no room",
                format!("for more {what} through {}, which has {used}", node.name_of(member)),
            )
        }));
    }
    rows
}

fn ledger_rows(node: &NodeStatus, ledger: &LedgerStatus) -> Vec<Row> {
    let LedgerStatus { height, final_height, .. } = ledger;
    let (lag, blocks) = (duration(ledger.lag_ms), |count| blocks_and_time(count, ledger.block_ms));
    let mut rows =
        vec![("ledger", format!("height {height}, final {final_height}, as of {lag} ago"))];
    rows.extend(node.window_blocks_left().map(|left| ("window", format!("{} left", blocks(left)))));
    rows.extend(node.soonest_close().map(|(member, left)| {
        let unless = match member == node.member.member {
            true => "you run `headwater close --postpone`".to_owned(),
            false => format!("{} postpones its own close", node.name_of(member)),
        };
        ("closes in", format!("{}, unless {unless}", blocks(left)))
    }));
    rows
}

fn money_rows(status: &Status, ledger: &LedgerStatus) -> [Row; 2] {
    let LedgerStatus { fuel, deposits_waiting, deposits_uncredited, .. } = ledger;
    let reserve = if ledger.has_dispute_reserve { "enough" } else { "NO FINAL RESERVE" };
    let with_assets = |coins, of: fn(&AssetStatus) -> u128| {
        let others = status.assets.iter().filter(|it| of(it) > 0).map(|it| it.unit.sum(of(it)));
        Sum::list(coins, &others.collect::<Vec<_>>())
    };
    let deposits_waiting = with_assets(*deposits_waiting, |it| it.deposits_waiting);
    let in_transit = format!(
        "{deposits_waiting} in deposits not yet taken, {deposits_uncredited} deposits taken and \
         not yet final, {} in withdrawals",
        with_assets(status.withdrawals_in_transit, |it| it.withdrawals_in_transit)
    );
    let is_known = !status.has_no_snapshot || status.has_paid();
    let in_transit = if is_known { in_transit } else { "not known: it has no snapshot yet".into() };
    [("fuel", format!("{fuel}: {reserve} for a dispute")), ("in transit", in_transit)]
}

fn list(members: &[usize], node: &NodeStatus) -> Option<String> {
    let names: Vec<_> = members.iter().map(|&member| node.name_of(member)).collect();
    (!names.is_empty()).then(|| names.join(", "))
}
