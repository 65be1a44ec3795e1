//! The two other nodes: their seats, their links, and what they have said on them.

use std::collections::BTreeSet;

use headwater_head::{LinkId, NodeRole};
use headwater_mutants::mutant;

use crate::consensus::Seat;
use crate::dispatch::Dispatch;
use crate::health::Health;
use crate::interface::Body;
use crate::pair::NodeId;
use crate::roster::Roster;
use crate::start::Standing;
use crate::timing::{HEALTH_US, TWIN_MEMORY_US};
use crate::{Config, Notice};

/// Counting reports, not time, keeps a node that was itself paused from dropping good links.
const UNANSWERED_REPORTS: u32 = 6;
/// Fewer than fit in the wait of an order to close, after which a mate must have spoken since.
const RECENT_REPORTS: u32 = 3;
const NO_SEAT: &str = "it has no seat in this group";

#[derive(Default)]
struct Mate {
    name: String,
    id: NodeId,
    link: Option<Link>,
    /// Its newest `Hello` since this node started.
    hello: Option<(Roster, Standing)>,
    /// The process that said that, and the one before it. Only a twin comes back after another.
    runs: [Option<u64>; 2],
    is_twin_until_us: u64,
}

#[derive(Default)]
struct Link {
    id: LinkId,
    /// The process at its far end had started by then.
    made_us: u64,
    is_greeted: bool,
    /// The names that the node at its far end has on its disk as retired.
    retired: BTreeSet<String>,
    health: Option<Health>,
    told: Option<Health>,
    unanswered: u32,
}

pub(crate) struct Mates {
    me: String,
    my_id: NodeId,
    run: u64,
    listed: BTreeSet<String>,
    /// What is written down. Seats that only the operator's list gives are added once all agree.
    settled: Roster,
    roster: Roster,
    seats: [Option<Mate>; 2],
    /// A node with no seat, until its `Hello` has come. On an old disk, this node may not know
    /// that both of its own mates have been replaced.
    visitor: Option<LinkId>,
    /// The reports since it came. One that lost power never closes its link, and is not dialled again.
    visitor_reports: u32,
    /// For each mate whose heartbeats arrive: how many times as long its link may be silent.
    stretches: [Option<u32>; 2],
    has_timed_out: bool,
    /// Whose links have gone since the replica last looked.
    lost: Vec<Seat>,
    report_at_us: u64,
}

impl Mates {
    pub fn new(config: Config, run: u64, stored: Roster, out: &mut Dispatch) -> Self {
        let mut mates = Self {
            settled: stored.for_node(&config.name),
            my_id: NodeId::of(&config.name),
            me: config.name,
            run,
            listed: config.nodes,
            roster: Roster::default(),
            seats: [None, None],
            visitor: None,
            visitor_reports: 0,
            stretches: [None; 2],
            has_timed_out: false,
            lost: Vec::new(),
            report_at_us: 0,
        };
        mates.seat_all(out);
        mates
    }

    pub fn me(&self) -> &str {
        &self.me
    }

    pub fn my_id(&self) -> NodeId {
        self.my_id
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn is_retired(&self) -> bool {
        self.roster.retired().contains(&self.me)
    }

    /// The roster to write down.
    pub fn settle(&mut self, has_started: bool) -> &Roster {
        if has_started && self.settled != self.roster {
            self.settled = self.roster.clone();
        }
        &self.settled
    }

    pub fn set_listed(&mut self, listed: BTreeSet<String>, out: &mut Dispatch) {
        self.listed = listed;
        self.seat_all(out);
    }

    pub fn retire(&mut self, name: &str, out: &mut Dispatch) {
        if !self.settled.retired().contains(name) {
            out.notify(Notice::Retired(name.to_owned()));
            self.settled.retire(name);
            self.seat_all(out);
        }
    }

    fn seat_all(&mut self, out: &mut Dispatch) {
        let mut roster = self.settled.clone();
        roster.fill([&self.me].into_iter().chain(&self.listed));
        if let Some(name) = self.listed.difference(roster.seated()).find(|it| **it != self.me) {
            out.notify(match roster.retired().contains(name) {
                true => Notice::ListsRetired(name.clone()),
                false => Notice::ListsUnseated(name.clone()),
            });
        }
        if roster == self.roster {
            return;
        }
        self.roster = roster;
        let mut wanted = self.roster.seated().clone();
        wanted.retain(|name| *name != self.me && !self.is_retired());
        for seat in Seat::BOTH {
            if self.name(seat).is_some_and(|name| !wanted.remove(name)) {
                self.disconnect(seat, NO_SEAT, out);
                self.seats[seat.index()] = None;
            }
        }
        for place in &mut self.seats {
            let vacant = || {
                wanted.pop_first().map(|name| Mate {
                    id: NodeId::of(&name),
                    name,
                    ..Mate::default()
                })
            };
            *place = place.take().or_else(vacant);
        }
        self.links_mut().for_each(|link| link.is_greeted = false);
    }

    pub fn on_link_up(&mut self, id: LinkId, name: &str, standing: Standing, out: &mut Dispatch) {
        let Some(seat) = Seat::BOTH.into_iter().find(|&seat| self.name(seat) == Some(name)) else {
            let roster = self.roster.clone();
            out.send(id, Body::Hello { run: self.run, roster, standing, is_synced: false });
            let is_retired = self.roster.retired().contains(name);
            let sent_away = if is_retired {
                Some(id)
            } else {
                self.visitor_reports = 0;
                self.visitor.replace(id)
            };
            return sent_away.into_iter().for_each(|id| out.disconnect(id, NO_SEAT));
        };
        if self.link(seat) > Some(id) {
            return out.disconnect(id, "a newer link exists");
        }
        self.disconnect(seat, "a newer link replaces it", out);
        if let Some(mate) = &mut self.seats[seat.index()] {
            mate.link = Some(Link { id, made_us: out.now_us(), ..Link::default() });
        }
    }

    pub fn on_link_down(&mut self, id: LinkId) {
        if let Some(seat) = self.seat_on(id) {
            self.forget_link(seat);
        }
    }

    /// The seat that has spoken on this link.
    pub fn hear(&mut self, id: LinkId) -> Option<Seat> {
        self.links_mut().filter(|link| link.id == id).for_each(|link| link.unanswered = 0);
        self.seat_on(id)
    }

    pub fn on_hello(&mut self, seat: Seat, roster: Roster, standing: Standing, out: &mut Dispatch) {
        let retired = roster.retired().clone();
        if let Some(mate) = &mut self.seats[seat.index()] {
            mate.hello = Some((roster, standing));
        }
        retired.iter().for_each(|name| self.retire(name, out));
    }

    pub fn on_roster_synced(&mut self, seat: Seat, roster: &Roster) {
        self.link_mut(seat).into_iter().for_each(|link| link.retired = roster.retired().clone());
    }

    /// How many of the linked nodes have synced that `name` is retired.
    pub fn disks_that_retire(&self, name: &str) -> usize {
        let links = self.seats.iter().flatten().filter_map(|mate| mate.link.as_ref());
        links.filter(|link| link.retired.contains(name)).count()
    }

    pub fn on_run(&mut self, seat: Seat, run: u64, out: &mut Dispatch) {
        let mate = self.seats[seat.index()].as_mut();
        let Some(mate) = mate.filter(|mate| mate.runs[0] != Some(run)) else { return };
        if mate.runs[1] == Some(run) && !mutant("hide-twins") {
            if mate.is_twin_until_us <= out.now_us() {
                out.notify(Notice::Twins(mate.name.clone()));
            }
            mate.is_twin_until_us = out.now_us() + TWIN_MEMORY_US;
        }
        mate.runs = [Some(run), mate.runs[0]];
    }

    /// As in [`Health::twins`].
    pub fn twins(&self, now_us: u64) -> u8 {
        let twins = self.seats.iter().flatten().filter(|mate| now_us < mate.is_twin_until_us);
        let place = |mate: &Mate| self.roster.seated().iter().position(|it| *it == mate.name);
        twins.filter_map(place).fold(0, |all, place| all | 1 << place)
    }

    pub fn on_visitor_hello(&mut self, id: LinkId, roster: &Roster, out: &mut Dispatch) {
        if self.visitor.take_if(|visitor| *visitor == id).is_some() {
            roster.retired().iter().for_each(|name| self.retire(name, out));
            out.disconnect(id, NO_SEAT);
        }
    }

    pub fn on_health(&mut self, seat: Seat, health: Health) {
        self.link_mut(seat).into_iter().for_each(|link| link.health = Some(health));
    }

    /// For each seated node, its answer, if that names the same nodes as this one does.
    pub fn standings(&self) -> Vec<(NodeId, Option<Standing>)> {
        let agrees = |roster: &Roster| {
            roster.seated() == self.roster.seated() || mutant("start-among-other-nodes")
        };
        let standing = |mate: &Mate| mate.hello.as_ref().filter(|it| agrees(&it.0)).map(|it| it.1);
        self.seats.iter().flatten().map(|mate| (mate.id, standing(mate))).collect()
    }

    /// Forgets all that the others have said, as a restart would.
    pub fn start_again(&mut self, out: &mut Dispatch) {
        Seat::BOTH.into_iter().for_each(|seat| self.disconnect(seat, "it starts again", out));
        self.seats.iter_mut().flatten().for_each(|mate| mate.hello = None);
    }

    /// Call it after the roster was handed to the log: a node that has said `Hello` with one must
    /// never come back with an earlier one.
    pub fn report(
        &mut self,
        standing: Standing,
        health: Health,
        can_sync: bool,
        out: &mut Dispatch,
    ) {
        let is_due = out.is_due(self.report_at_us);
        if is_due {
            self.report_at_us = (out.now_us() + 1).next_multiple_of(HEALTH_US);
            out.wake_by(self.report_at_us);
            self.drop_silent_visitor(out);
        }
        for seat in Seat::BOTH {
            let mate = self.seats[seat.index()].as_mut();
            let Some(link) = mate.and_then(|mate| mate.link.as_mut()) else { continue };
            if !std::mem::replace(&mut link.is_greeted, true) {
                let roster = self.roster.clone();
                let hello = Body::Hello { run: self.run, roster, standing, is_synced: can_sync };
                if can_sync && !mutant("hello-before-sync") {
                    out.send_after_sync(link.id, hello)
                } else {
                    out.send(link.id, hello)
                }
            }
            if is_due || link.told.is_none_or(|told| health.is_news_after(&told)) {
                link.told = Some(health);
                out.send(link.id, Body::Health(health));
            }
            link.unanswered += u32::from(is_due);
            let stretch = self.stretches[seat.index()];
            if link.unanswered > UNANSWERED_REPORTS * stretch.unwrap_or(1) {
                self.has_timed_out |= stretch.is_some();
                self.disconnect(seat, "it has gone silent", out);
                out.wake_by(0);
            }
        }
    }

    pub fn set_stretches(&mut self, stretches: [Option<u32>; 2]) {
        self.stretches = stretches;
    }

    /// Whether it has dropped such a mate's link since the last call.
    pub fn take_time_out(&mut self) -> bool {
        std::mem::take(&mut self.has_timed_out)
    }

    fn drop_silent_visitor(&mut self, out: &mut Dispatch) {
        self.visitor_reports += u32::from(self.visitor.is_some());
        if let Some(id) = self.visitor.take_if(|_| self.visitor_reports > UNANSWERED_REPORTS) {
            out.disconnect(id, "it has gone silent");
        }
    }

    pub fn take_lost(&mut self) -> Vec<Seat> {
        std::mem::take(&mut self.lost)
    }

    pub fn name(&self, seat: Seat) -> Option<&str> {
        self.seats[seat.index()].as_ref().map(|mate| mate.name.as_str())
    }

    pub fn id(&self, seat: Seat) -> Option<NodeId> {
        self.seats[seat.index()].as_ref().map(|mate| mate.id)
    }

    /// Whether it has a link, and says that it has started.
    pub fn is_present(&self, seat: Seat) -> bool {
        self.health(seat)
            .is_some_and(|it| !matches!(it.role, NodeRole::Starting | NodeRole::Retired))
    }

    pub fn link(&self, seat: Seat) -> Option<LinkId> {
        Some(self.seats[seat.index()].as_ref()?.link.as_ref()?.id)
    }

    pub fn linked_since_us(&self, seat: Seat) -> Option<u64> {
        Some(self.seats[seat.index()].as_ref()?.link.as_ref()?.made_us)
    }

    pub fn health(&self, seat: Seat) -> Option<Health> {
        self.seats[seat.index()].as_ref()?.link.as_ref()?.health
    }

    /// A link that is cut stays for some seconds, with the last that came on it.
    pub fn has_spoken_lately(&self, seat: Seat) -> bool {
        let link = self.seats[seat.index()].as_ref().and_then(|mate| mate.link.as_ref());
        link.is_some_and(|it| it.unanswered <= RECENT_REPORTS || mutant("trust-a-silent-witness"))
    }

    /// The node that says that it leads, in the highest term.
    pub fn leader(&self) -> Option<(u64, Seat)> {
        Seat::BOTH.into_iter().filter_map(|seat| Some((self.health(seat)?.leads()?, seat))).max()
    }

    pub fn send(&self, seat: Seat, body: Body, out: &mut Dispatch) {
        if let Some(link) = self.link(seat) {
            out.send(link, body);
        }
    }

    pub fn seat_on(&self, id: LinkId) -> Option<Seat> {
        Seat::BOTH.into_iter().find(|&seat| self.link(seat) == Some(id))
    }

    fn link_mut(&mut self, seat: Seat) -> Option<&mut Link> {
        self.seats[seat.index()].as_mut()?.link.as_mut()
    }

    fn links_mut(&mut self) -> impl Iterator<Item = &mut Link> {
        self.seats.iter_mut().flatten().filter_map(|mate| mate.link.as_mut())
    }

    fn disconnect(&mut self, seat: Seat, why: &str, out: &mut Dispatch) {
        if let Some(link) = self.link(seat) {
            out.disconnect(link, why);
            self.forget_link(seat);
        }
    }

    fn forget_link(&mut self, seat: Seat) {
        self.seats[seat.index()].iter_mut().for_each(|mate| mate.link = None);
        self.lost.push(seat);
    }
}

#[cfg(test)]
mod tests {
    use headwater_mutants::with_mutant;
    use headwater_store::Record;

    use super::*;
    use crate::{Effect, Message};

    const HEALTH: Health = Health {
        tip: None,
        role: NodeRole::Follower,
        term: 1,
        trouble: None,
        peers: 0,
        certified: 0,
        paths: 0,
        synced: 0,
        best: None,
        is_adrift: false,
        history_from: 1,
        is_filling_in: false,
        lacks_single_copy: false,
        waited: None,
        close_hold: None,
        closes_because: None,
        has_heard_peers: false,
        seating: 0,
        vouches_for: [None; 2],
        is_disk_hung: false,
        has_both_mates: false,
        is_tower_out: false,
        predates_stays: false,
        twins: 0,
    };

    fn roster(names: [&str; 3]) -> Roster {
        let mut roster = Roster::default();
        roster.fill(&names.map(String::from));
        roster
    }

    /// Whether node d has all its answers, while b still names the node that d replaces.
    fn starts_too_early() -> bool {
        let out = &mut Dispatch::default();
        let config = Config { name: "d".into(), nodes: roster(["a", "b", "d"]).seated().clone() };
        let (mut mates, [a, b]) = (Mates::new(config, 0, Roster::default(), out), Seat::BOTH);
        mates.on_hello(a, roster(["a", "b", "d"]), Standing::default(), out);
        mates.on_hello(b, roster(["a", "b", "c"]), Standing::default(), out);
        mates.standings().iter().all(|(_, standing)| standing.is_some())
    }

    /// What node a reports at once and much later, and how many notices it gives, after these
    /// processes have greeted it as node c.
    fn twins_after(runs: &[u64]) -> ([u8; 2], usize) {
        let out = &mut Dispatch::default();
        let config = Config { name: "a".into(), nodes: roster(["a", "b", "c"]).seated().clone() };
        let (mut mates, [_, c]) = (Mates::new(config, 0, Roster::default(), out), Seat::BOTH);
        runs.iter().for_each(|&run| mates.on_run(c, run, out));
        ([0, TWIN_MEMORY_US].map(|at_us| mates.twins(at_us)), out.take().len())
    }

    #[test]
    fn a_process_that_comes_back_after_another_is_a_twin_and_a_restart_is_not() {
        let runs = [1, 1, 2, 2, 3, 2, 3, 2];
        assert_eq!(twins_after(&runs[..5]), ([0, 0], 0));
        assert_eq!(twins_after(&runs), ([0b100, 0], 1));
        assert_eq!(with_mutant("hide-twins", || twins_after(&runs)), Some(([0, 0], 0)));
    }

    /// Whether node a seats c again, which it has retired, as its file still lists it.
    fn takes_back() -> bool {
        let out = &mut Dispatch::default();
        let config = Config { name: "a".into(), nodes: roster(["a", "b", "c"]).seated().clone() };
        let mut mates = Mates::new(config, 0, Roster::default(), out);
        mates.retire("c", out);
        Seat::BOTH.into_iter().any(|seat| mates.name(seat) == Some("c"))
    }

    #[test]
    fn a_retired_name_is_never_taken_back() {
        assert!(!takes_back());
        assert_eq!(with_mutant("seat-a-retired-name", takes_back), Some(true));
    }

    #[test]
    fn a_node_with_no_seat_that_never_speaks_loses_its_link() {
        let out = &mut Dispatch::default();
        let config = Config { name: "a".into(), nodes: roster(["a", "b", "c"]).seated().clone() };
        let mut mates = Mates::new(config, 0, Roster::default(), out);
        mates.on_link_up(7, "d", Standing::default(), out);
        let drops_it = |&report: &u32| {
            out.set_time(u64::from(report) * HEALTH_US);
            mates.report(Standing::default(), HEALTH, true, out);
            out.take().iter().any(|it| matches!(it, Effect::Disconnect { link: 7, .. }))
        };
        assert_eq!((0..20).filter(drops_it).collect::<Vec<_>>(), [UNANSWERED_REPORTS]);
    }

    #[test]
    fn a_node_on_an_old_disk_learns_that_both_of_its_mates_were_replaced() {
        let (out, mut present) = (&mut Dispatch::default(), roster(["a", "d", "e"]));
        let config = Config { name: "a".into(), nodes: present.seated().clone() };
        let mut mates = Mates::new(config, 0, roster(["a", "b", "c"]), out);
        ["b", "c"].into_iter().for_each(|name| present.retire(name));
        mates.on_link_up(7, "d", Standing::default(), out);
        assert_ne!(mates.roster().seated(), present.seated());
        mates.on_visitor_hello(7, &present, out);
        assert_eq!(mates.roster().seated(), present.seated());
    }

    /// Whether node a greets b before its last write is synced, and whether it does so after.
    fn greets() -> [bool; 2] {
        let out = &mut Dispatch::default();
        let config = Config { name: "a".into(), nodes: roster(["a", "b", "c"]).seated().clone() };
        let mut mates = Mates::new(config, 0, Roster::default(), out);
        mates.on_link_up(7, "b", Standing::default(), out);
        out.append(Record::Group(Vec::new()));
        mates.report(Standing::default(), HEALTH, true, out);
        [0, 1].map(|durable| {
            out.on_durable(durable);
            let is_hello =
                |it| matches!(it, Effect::Send { message: Message(Body::Hello { .. }), .. });
            out.take().into_iter().any(is_hello)
        })
    }

    #[test]
    fn a_node_names_its_nodes_only_once_its_disk_has_them() {
        assert_eq!(greets(), [false, true]);
        assert_eq!(with_mutant("hello-before-sync", greets), Some([true, false]));
    }

    #[test]
    fn a_new_node_waits_until_both_others_have_given_up_the_old_one() {
        assert!(!starts_too_early());
        assert_eq!(with_mutant("start-among-other-nodes", starts_too_early), Some(true));
    }
}
