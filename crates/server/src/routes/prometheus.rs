//! `/metrics`: the status as gauges, and the server's own counts.

use std::sync::atomic::AtomicU64;

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use headwater_api::{
    Condition, ErrorCode, GroupStatus, HistoryStatus, LaneRoom, LedgerStatus, NodeRole, NodeStatus,
    Situation, Status,
};
use headwater_files::fingerprint;
use headwater_http::Expiries;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::{encoding::text::encode, registry::Registry};

use super::status::node_status;
use crate::app::{Routes, Shared};
use crate::problem::{Problem, Result};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const CONDITIONS: [(&str, Condition); 8] = [
    ("recovering", Condition::Recovering),
    ("opening", Condition::Opening),
    ("saving", Condition::Saving),
    ("stalled", Condition::Stalled),
    ("halted", Condition::Halted),
    ("closing", Condition::Closing),
    ("settled", Condition::Settled),
    ("paid_out", Condition::PaidOut),
];

pub fn routes() -> Routes {
    Routes::new().route("/metrics", get(metrics))
}

async fn metrics(app: Shared) -> Result<impl IntoResponse> {
    let status = node_status(&app).await?;
    let names: Vec<_> = (0..status.member.members).map(|it| status.name_of(it)).collect();
    let head = [("head".into(), fingerprint(app.head).into())];
    let mut gauges = Gauges(Registry::with_prefix_and_labels("headwater", head.into_iter()));
    let NodeStatus { member, link_bytes_sent, disk, history, shares_fuel_key, .. } = &status;
    gauges.of_member(member);
    gauges.of_summary(&status);
    gauges.of_names(names);
    member.ledger.iter().for_each(|ledger| gauges.of_ledger(ledger));
    member.group.iter().for_each(|group| gauges.of_group(group));
    gauges.0.register(
        "link_sent_bytes",
        "To peers and its group",
        ConstCounter::new(*link_bytes_sent),
    );
    gauges.add("shares_fuel_key", "1 if another head has the same fuel key", *shares_fuel_key);
    gauges.of_history(history);
    if let Some(disk) = disk {
        gauges.add("disk_free_bytes", "Free space for the data folder", disk.free_bytes);
        gauges.add("disk_size_bytes", "Size of the data folder's file system", disk.total_bytes);
    }
    gauges.of_certificates(&app.expiries.borrow());
    app.metrics.register(&mut gauges.0);
    let mut text = String::new();
    encode(&mut text, &gauges.0).map_err(|why| Problem::new(ErrorCode::Other, why.to_string()))?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text))
}

struct Gauges(Registry);

impl Gauges {
    fn of_summary(&mut self, node: &NodeStatus) {
        let situation = node.situation();
        self.add("ready", "1 while /readyz is 200", situation.is_ready());
        self.add(
            "refusing",
            "1 while the head saves, but it takes no transfers",
            situation == Situation::Refusing,
        );
        self.add("slow", "1 while the head is slow", situation.is_slow());
        let is_slow = |member| situation.is_slow() && node.awaited().contains(&member);
        let members = (0..node.member.members).map(|one| (one.to_string(), is_slow(one)));
        self.labelled("slow_member", "1 for a member that makes it slow", "member", members);
        self.add(
            "released",
            "1 once this firm has left, and may stop its node",
            situation == Situation::Left,
        );
        let (is_wanted, missing) = (node.stay_to_order().is_some(), node.stay_waits_for().len());
        self.add("stay_needs_order", "1 while others' stay waits for this operator", is_wanted);
        self.add("stay_orders_missing", "Stayers that have yet to order its stay", missing as u64);
        self.add(
            "stays",
            "How many the head has had",
            node.member.life.as_ref().map_or(0, |it| it.stays),
        );
        if let Some(ms) = node.wait_ms() {
            let help = "The wait that the status page shows";
            self.0.register("wait_seconds", help, ConstGauge::new(ms / 1000.0));
        }
        if let Some((_, blocks)) = node.soonest_close() {
            self.add("closes_in_blocks", "Until some member closes the stalled head", blocks);
        }
        if let Some(blocks) = node.window_blocks_left() {
            self.add("window_blocks_left", "What is left of the contest window", blocks);
        }
    }

    fn of_member(&mut self, status: &Status) {
        let conditions = CONDITIONS.map(|(name, one)| (name.to_owned(), one == status.condition));
        self.labelled("condition", "1 for the member's condition", "condition", conditions);
        for (name, help, listed) in [
            ("waiting_for", "1 for a member that the head waits for", &status.waiting_for),
            ("unreachable", "1 for a peer with no link", &status.unreachable),
        ] {
            let members = (0..status.members).map(|one| (one.to_string(), listed.contains(&one)));
            self.labelled(name, help, "member", members);
        }
        let needs_order = status.close_held_by == Some(headwater_api::CloseHold::Unvouched);
        self.add("close_needs_order", "1 until it has heard every peer", needs_order);
        let has_left = status.membership == headwater_api::Membership::Left;
        self.add("has_left", "1 once this firm has left the head", has_left);
        self.of_lateness(status);
        self.seconds("stall", "Age of the oldest work", status.stall_ms);
        self.add("signed_snapshot", "The newest snapshot that it signed", status.signed);
        self.add("saved_snapshot", "The newest saved snapshot", status.saved);
        self.add("history_from_snapshot", "The oldest snapshot in history", status.history_from);
        self.add("entries", "Unspent entries in the head", status.entries);
        let lanes = |of: fn(&LaneRoom) -> u64| {
            status.lanes.iter().map(move |lane| (lane.member.to_string(), of(lane) as i64))
        };
        self.labelled("lane_entries", "Entries that it added", "member", lanes(|it| it.entries));
        let (unpaid, full) = (lanes(|it| it.withdrawals), lanes(|it| (!it.can_add_entry).into()));
        self.labelled("lane_withdrawals", "Its withdrawals that are not final", "member", unpaid);
        self.labelled("lane_out_of_entries", "1 if it can add no entry", "member", full);
        let records = lanes(|it| it.records_left);
        self.labelled("lane_records_left", "Account records that it may make", "member", records);
        self.add("open_transfers", "Transfers with no outcome", status.open_transfers as u64);
        if let Some(amount) = status.known_exit_amount() {
            self.add("exit_amount", "What its funds key would be paid now", amount);
        }
        self.add("fanout_pages", "Transactions that pay other owners", status.fanout_pages);
        let in_transit = status.withdrawals_in_transit;
        self.add("withdrawals_in_transit", "Amount withdrawn and not yet final", in_transit);
    }

    fn of_lateness(&mut self, status: &Status) {
        let [share, by] = [(); 2].map(|()| Family::<_, Gauge<f64, AtomicU64>>::default());
        for member in 0..status.members {
            let own = status.lateness.iter().find(|it| it.member == member);
            let (percent, by_us) = own.map_or((0, 0), |it| (it.last_percent, it.by_us));
            let label = [("member", member.to_string())];
            share.get_or_create(&label).set(percent as f64 / 100.0);
            by.get_or_create(&label).set(by_us as f64 / 1e6);
        }
        self.0.register(
            "signs_last_ratio",
            "The share of recent rounds that it signed last",
            share,
        );
        self.0.register("signs_last_by_seconds", "Its mean lag behind all others in those", by);
    }

    fn of_names(&mut self, names: Vec<String>) {
        let family = Family::<_, Gauge>::default();
        for (member, name) in names.into_iter().enumerate() {
            family.get_or_create(&[("member", member.to_string()), ("name", name)]).set(1);
        }
        self.0.register("member_name", "Always 1, to be joined by member", family);
    }

    fn of_group(&mut self, group: &GroupStatus) {
        let roles = NodeRole::ALL.map(|role| (role.name(), role == group.role));
        self.labelled("group_role", "1 for this node's role", "role", roles);
        self.add("group_term", "Rises with each election", group.term);
        self.add("group_slack", "1 if the group would survive losing any node", group.has_slack);
        self.add("group_pair", "1 while two nodes go on as a pair", !group.pair.is_empty());
        self.add("group_tower_out", "1 if its watchtower is silent or unready", group.is_tower_out);
        let lags =
            group.nodes.iter().filter_map(|it| Some((it.name.clone(), it.lag_rounds? as i64)));
        self.labelled("group_lag_rounds", "How far a reachable node is behind", "node", lags);
        let troubled = (group.nodes.iter())
            .map(|it| (it.name.clone(), it.trouble.is_some() || it.role == NodeRole::Unreachable));
        self.labelled("group_trouble", "1 for a node that would lead badly", "node", troubled);
    }

    fn of_history(&mut self, history: &HistoryStatus) {
        self.add("history_bytes", "History on this disk, with its index", history.bytes);
        self.add("history_missing_snapshots", "Still to be filled in", history.missing_snapshots);
        self.add("history_troubles", "Its tasks that fail", history.troubles.len() as u64);
        if let Some(bytes) = history.stored_bytes {
            self.add("history_stored_bytes", "History in the object store", bytes);
            self.add("history_unerased_bytes", "Deleted there, and kept", history.unerased_bytes);
        }
        if let Some(since_ms) = history.since_ms {
            self.seconds("history_start_time", "Unix time of the oldest history", since_ms);
        }
        if let Some(days) = history.days_until_full {
            self.0.register("disk_full_in_days", "At history's rate", ConstGauge::new(days));
        }
    }

    fn of_ledger(&mut self, ledger: &LedgerStatus) {
        self.add("ledger_height", "The main ledger's tip", ledger.height);
        self.add("ledger_final_height", "Its newest final block", ledger.final_height);
        self.seconds("ledger_block", "Its block interval", ledger.block_ms);
        self.seconds("ledger_lag", "Age of the member's newest view of it", ledger.lag_ms);
        self.add("fuel", "What the fuel key owns", ledger.fuel);
        self.add("dispute_reserve", "1 if the fuel covers a dispute", ledger.has_dispute_reserve);
        self.add(
            "ledger_offers_fail",
            "1 if nothing can be sent to the ledger",
            ledger.offers_fail,
        );
        self.add("needs_fuel", "1 if the fuel key must be paid", ledger.needs_fuel);
        self.add("deposits_waiting", "Amount locked and not absorbed", ledger.deposits_waiting);
        self.add("deposits_uncredited", "Absorbed, not credited", ledger.deposits_uncredited);
    }

    fn of_certificates(&mut self, expiries: &Expiries) {
        let family = Family::<_, Gauge>::default();
        for (name, expiry) in expiries {
            family.get_or_create(&[("certificate", name.clone())]).set(expiry.0);
        }
        let help = "When a TLS certificate expires, in Unix time";
        self.0.register("certificate_expiry_timestamp_seconds", help, family);
    }

    fn add(&mut self, name: &str, help: &str, value: impl Into<u128>) {
        self.0.register(name, help, ConstGauge::new(value.into() as f64));
    }

    fn seconds(&mut self, name: &str, help: &str, ms: u64) {
        self.0.register(format!("{name}_seconds"), help, ConstGauge::new(ms as f64 / 1000.0));
    }

    fn labelled(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        numbers: impl IntoIterator<Item = (String, impl Into<i64>)>,
    ) {
        let family = Family::<_, Gauge>::default();
        for (value, number) in numbers {
            family.get_or_create(&[(label, value)]).set(number.into());
        }
        self.0.register(name, help, family);
    }
}
