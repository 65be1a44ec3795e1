//! A party's opening balance, movements and closing balance between two snapshots.

use std::collections::HashMap;
use std::io::Write;
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use headwater_client::Client;
use headwater_client::api::PaymentKind;
use headwater_format::{HeadId, Header, Manifest, Unit};
use headwater_store::Party;
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde::Serialize;
use serde_with::{DisplayFromStr, serde_as};

use crate::anchor::Anchor;
use crate::edge::{Edge, member_of};
use crate::ending::{Ending, PaidOut, UNKNOWN_MS, undated_settlement};
use crate::holder::{Holder, Holding};
use crate::lines::{Line, lines_at_end};
use crate::period::{Cover, Stamp, Timeline};
use crate::reach::reach;
use crate::render::Sheet;
use crate::returns::Returns;
use crate::saved::require_saved;
use crate::source::{Backing, Pace, Source};
use crate::stays::{Stay, Stays};
use crate::trust::settled_header;
use crate::walk::pages_of_feed;

/// Summing this many snapshots takes no longer than asking for a balance.
const FEW_SNAPSHOTS: u64 = 256;

/// One end of a statement: the state just after a snapshot, or just before a time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bound {
    Snapshot(u64),
    Time(Timestamp),
}

impl Bound {
    pub(crate) fn time(self) -> Option<Timestamp> {
        match self {
            Self::Snapshot(_) => None,
            Self::Time(time) => Some(time),
        }
    }
}

impl FromStr for Bound {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        // The date parser would drop a time of day that has no offset.
        let day = text.parse::<Date>().ok().filter(|day| day.to_string() == text);
        let midnight = day.and_then(|day| TimeZone::UTC.to_timestamp(day.into()).ok());
        let time = midnight.or(text.parse().ok()).map(Self::Time);
        text.parse().ok().map(Self::Snapshot).or(time).ok_or(
            "give a snapshot number, a UTC date such as 2027-01-31, \
             or a time with its offset such as 2027-01-31T17:00:00+01:00",
        )
    }
}

/// Where the opening balance comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// The opening header states that there is nothing.
    Certificate,
    /// All movements since the empty head.
    History,
    /// A later balance that the member has kept, less the movements up to it.
    Member,
    Given,
}

/// Opening balances, for when the source cannot tell them.
#[derive(Debug, Clone, Copy, Default)]
pub struct Given {
    pub own: Option<u64>,
    pub others: Option<u64>,
}

/// The two ends of a period, for which it writes any party's statement.
pub struct Statement {
    source: Arc<Source>,
    manifest: Manifest,
    stays: Arc<Stays>,
    anchor: Arc<Anchor>,
    unit: Unit,
    doubtful_times: Option<RangeInclusive<u64>>,
    opening: (Header, Option<Backing>),
    /// If it opens at the start of a head whose time never falls.
    first_snapshot: Option<Backing>,
    closing: (Header, Option<Backing>),
    /// If the head has settled on the closing snapshot: the part of the time since that it covers.
    aftermath_ms: Option<Range<u64>>,
    /// The stay that has settled it there, if one has.
    ended_by: Option<Stay>,
    /// The same period, cut at each stay within it. Empty if there is none.
    parts: Vec<Self>,
    times: [Option<Timestamp>; 2],
    /// It opens wherever another firm's member says that its history starts.
    member_chose_start: bool,
}

#[serde_as]
#[derive(Serialize)]
pub struct Totals {
    pub from: u64,
    pub to: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub opening: i128,
    #[serde_as(as = "DisplayFromStr")]
    pub closing: i128,
    #[serde_as(as = "DisplayFromStr")]
    pub others_closing: i128,
    pub movements: u64,
    /// None for the coin.
    #[serde(flatten)]
    pub unit: Option<Unit>,
}

impl Statement {
    /// A missing bound is that end of the source's history.
    pub async fn new(source: Source, from: Option<Bound>, to: Option<Bound>) -> Result<Self> {
        let (manifest, source) = (source.manifest().await?, Arc::new(source));
        let stays = Arc::new(Stays::at(&source, &manifest).await?);
        let (kept, whole_until_ms) = reach(&source, (&manifest, &stays), from, to).await?;
        ensure!(!kept.is_empty(), "the member has no history yet: ask another, or use an archive");
        let (first, last, doubtful_times) =
            locate(&source, (&manifest, &stays), &kept, whole_until_ms, from, to).await?;
        ensure!(first <= last, "it would end at snapshot {last}, before its start at {first}");
        let between = |ends| Self::between(source.clone(), &manifest, stays.clone(), ends);
        let mut whole = between((first, last)).await?;
        let closing = whole.closing.0.reference();
        if let Source::Member(client, trust) = &*source {
            let settled = settled_header((&manifest, trust.ledger.as_ref())).await?;
            require_saved(client, &manifest, settled.as_ref(), closing).await?;
        }
        let ms = |bound: Option<Bound>| bound.and_then(Bound::time).map(ceiling_ms);
        whole.ended_by = stays.stop.clone().filter(|it| it.last.number == last);
        ensure!(
            whole.ended_by.as_ref().is_none_or(|it| it.last == closing),
            "a stay has settled the head on another snapshot {last} than this history has"
        );
        let goes_on = !matches!(to, Some(Bound::Snapshot(_)));
        whole.aftermath_ms = (goes_on
            && (whole.ended_by.is_some() || source.has_settled_on(last).await?))
            .then(|| ms(from).unwrap_or(0)..ms(to).unwrap_or(u64::MAX));
        whole.member_chose_start = from.is_none() && first > 0 && source.is_other_firms();
        whole.times = [from, to].map(|it| it.and_then(Bound::time));
        whole.doubtful_times = doubtful_times;

        let (mut start, mut start_time) = (first, whole.times[0]);
        for stay in stays.passed.iter().filter(|it| (first..last).contains(&it.last.number)) {
            whole.parts.push(Self {
                ended_by: Some(stay.clone()),
                aftermath_ms: Some(0..u64::MAX),
                times: [start_time, None],
                member_chose_start: whole.member_chose_start && start == first,
                ..between((start, stay.last.number)).await?
            });
            start = stay.first_signed.min(last);
            start_time = stay.time_ms.and_then(|it| Timestamp::from_millisecond(it as i64).ok());
        }
        if !whole.parts.is_empty() {
            whole.parts.push(Self {
                ended_by: whole.ended_by.clone(),
                aftermath_ms: whole.aftermath_ms.clone(),
                times: [start_time, whole.times[1]],
                ..between((start, last)).await?
            });
        }
        Ok(whole)
    }

    async fn between(
        source: Arc<Source>,
        manifest: &Manifest,
        stays: Arc<Stays>,
        (first, last): (u64, u64),
    ) -> Result<Self> {
        let opening = source.proven_header(manifest, first).await?;
        let closing = source.proven_header(manifest, last).await?;
        let mut first_snapshot = None;
        if first == 0 && last > 0 && source.header(manifest, 1).await?.0.version_number() >= 3 {
            first_snapshot = source.proven_header(manifest, 1).await?.1;
        }
        Ok(Self {
            anchor: Arc::new(Anchor::new(&source, manifest, [&opening, &closing]).await?),
            source,
            manifest: manifest.clone(),
            stays,
            unit: Unit::coin(),
            doubtful_times: None,
            opening,
            first_snapshot,
            closing,
            aftermath_ms: None,
            ended_by: None,
            parts: Vec::new(),
            times: [None; 2],
            member_chose_start: false,
        })
    }

    /// Whether it ends with a stay, past which the reader's manifest does not lead.
    pub fn ends_with_stay(&self) -> bool {
        self.ended_by.is_some() && self.aftermath_ms.is_some()
    }

    /// The head's assets.
    pub fn units(&self) -> Vec<Unit> {
        self.manifest.units()
    }

    /// For one of those, in place of the coin.
    pub fn in_unit(self, unit: Unit) -> Self {
        let parts = self.parts.into_iter().map(|it| it.in_unit(unit.clone())).collect();
        Self { unit, parts, ..self }
    }

    pub fn head(&self) -> HeadId {
        self.manifest.head_id()
    }

    /// Those whose movements it shows.
    pub fn snapshots(&self) -> RangeInclusive<u64> {
        self.opening.0.number + 1..=self.closing.0.number
    }

    /// Snapshots that may not belong to the period, as the members' clocks were wrong.
    pub fn doubtful_times(&self) -> Option<&RangeInclusive<u64>> {
        self.doubtful_times.as_ref()
    }

    /// Streams it, in constant memory. After an error, what was written has no closing balance.
    ///
    /// A holder whom a stay has paid out within the period gets a statement for each life.
    pub async fn write(
        &self,
        holder: &Holder,
        mut given: Given,
        sheet: &mut Sheet<impl Write + Send>,
    ) -> Result<Vec<Totals>> {
        let (party, ends) = (holder.party(), [&self.opening, &self.closing].map(|it| it.0.number));
        for stay in self.stays.passed.iter().filter(|it| it.pays_out(party)) {
            let is_near = |at: usize| self.times[at].is_some() && ends[at] == stay.first_signed;
            ensure!(
                stay.time_ms.is_some() || !(is_near(0) || is_near(1)),
                "only the main ledger shows whether a stay paid this owner out within the period: set \
                 --ledger or HEADWATER_LEDGER_URL, or give snapshot numbers"
            );
        }
        if let Some((stay, period_ms)) = self.ended_by.as_ref().zip(self.aftermath_ms.as_ref()) {
            ensure!(
                stay.pays_out(party) || Some(period_ms.end) <= stay.time_ms,
                "the head has gone on after a stay, with this owner in it: give the manifest that \
                 `headwater amend fetch` writes, and a history that goes on too"
            );
        }
        let mut within = self.parts.iter().rev().skip(1).flat_map(|it| &it.ended_by);
        let is_cut = within.any(|it| it.pays_out(party));
        let mut all = Vec::new();
        for part in if is_cut { &self.parts[..] } else { std::slice::from_ref(self) } {
            all.push(part.write_whole(holder, given, sheet).await?);
            // One who stayed goes on from there, even where history cannot tell the balance.
            given = match all.last().zip(part.ended_by.as_ref().filter(|it| !it.pays_out(party))) {
                Some((it, _)) => Given {
                    own: it.closing.try_into().ok(),
                    others: it.others_closing.try_into().ok(),
                },
                None => Given::default(),
            };
        }
        Ok(all)
    }

    /// See `aftermath_ms`. None for a party that has stayed.
    fn aftermath_for(&self, party: Party) -> Option<&Range<u64>> {
        let is_paid_out = self.ended_by.as_ref().is_none_or(|it| it.pays_out(party));
        self.aftermath_ms.as_ref().filter(|_| is_paid_out)
    }

    async fn write_whole(
        &self,
        holder: &Holder,
        given: Given,
        sheet: &mut Sheet<impl Write + Send>,
    ) -> Result<Totals> {
        let (party, (mut opening, basis)) = (holder.party(), self.opening(holder, given).await?);
        let (settlement, mut returns) = self.returns(party).await?;
        let paid_out = match self.aftermath_for(party) {
            Some(period) if settlement.time_ms < period.start => PaidOut::BeforePeriod,
            Some(period) if settlement.time_ms < period.end => PaidOut::InPeriod(&settlement),
            _ => PaidOut::NotYet,
        };
        if let PaidOut::BeforePeriod = paid_out {
            let uncounted = returns.drain(..).filter(|_| basis != Basis::Given);
            uncounted.for_each(|line| opening.add(holder.can_spend(&line), line.amount));
        }
        for (found, given) in [(opening.own, given.own), (opening.others, given.others)] {
            let given = given.map_or(found, i128::from);
            ensure!(found == given, "the opening balance is {found}, not {given}");
        }
        let ((first, first_backing), (last, last_backing)) = (&self.opening, &self.closing);
        let check = |balance: Holding| {
            let is_sound = balance.own >= 0 && balance.others >= 0;
            ensure!(is_sound, "a balance falls below zero: the opening balance is wrong");
            Ok(())
        };
        let edge = |header: &Header, backing: &Option<Backing>, balance: Holding| {
            let member = member_of(party, self.manifest.at(header.edition()));
            check(balance)?;
            ensure!(
                self.stated_in(party, header).is_none_or(|stated| stated == balance.total()),
                "the movements do not add up to the total in snapshot {}",
                header.number
            );
            Ok(Edge::new(header, backing.as_ref(), member, self.unit.asset, balance))
        };
        sheet.open(
            party,
            basis,
            &self.doubtful_times,
            first,
            edge(first, first_backing, opening)?.before(self.first_snapshot.as_ref()),
        )?;
        let (mut balance, mut count) = (opening, 0);
        let mut add = |header: &Header, lines: Vec<Line>| {
            for line in lines {
                let is_own = holder.can_spend(&line);
                balance.add(is_own, line.amount);
                count += 1;
                sheet.line(header, &line, is_own, balance)?;
            }
            check(balance)
        };
        let of = (party, self.unit.asset);
        self.source.walk(&self.anchor, of, first, last.number, &mut add).await?;
        add(&settlement, returns)?;
        let members = self.manifest.at(last.edition());
        let is_of_member = holder.own().all(|it| members.member_funded_by(&it.owner).is_some());
        sheet.close(
            Ending { holder, times: self.times, paid_out, is_of_member, life: members.life() },
            last,
            edge(last, last_backing, balance)?,
        )?;
        Ok(Totals {
            from: first.number,
            to: last.number,
            opening: opening.own,
            closing: balance.own,
            others_closing: balance.others,
            movements: count,
            unit: self.unit.unless_coin(),
        })
    }

    /// The lines of the settlement, unless that is after the period. The header has its time.
    async fn returns(&self, party: Party) -> Result<(Header, Vec<Line>)> {
        let mut header = self.closing.0.clone();
        let Some(period_ms) = self.aftermath_for(party) else { return Ok((header, Vec::new())) };
        let of = (party, self.stays.empty_at(party, header.number));
        let Returns { mut offers, time_ms } = match &self.ended_by {
            Some(stay) => self.source.returns_by(stay, &self.anchor, of).await?,
            None => self.source.returns(&self.anchor, of).await?,
        };
        offers.retain(|it| it.asset == self.unit.asset && time_ms < Some(period_ms.end));
        // With no time, only a period that runs from the last snapshot on for ever is sure to have it.
        ensure!(
            time_ms.is_some() || (period_ms.start <= header.time_ms && period_ms.end == u64::MAX),
            undated_settlement(&header)
        );
        header.time_ms = time_ms.map_or(UNKNOWN_MS, |it| it.max(header.time_ms));
        Ok((header, offers.iter().flat_map(|it| lines_at_end(it, party)).collect()))
    }

    async fn opening(&self, holder: &Holder, given: Given) -> Result<(Holding, Basis)> {
        let (party, opening) = (holder.party(), &self.opening.0);
        let (stated, mut sum) = (self.stated_in(party, opening), Holding::default());
        let empty_at = self.stays.empty_at(party, opening.number);
        if stated == Some(0) || empty_at == opening.number {
            return Ok((sum, Basis::Certificate));
        }
        let first = *self.source.snapshots().await?.start();
        let (has_all, since_empty) = (first <= empty_at, opening.number - empty_at);
        if let Source::Member(client, trust) = &*self.source
            && trust.is_own_member
            && if has_all { since_empty > FEW_SNAPSHOTS } else { given.own.is_none() }
        {
            // The empty head may be nearer than any balance.
            let farthest = if has_all { opening.number + since_empty } else { u64::MAX };
            let farthest = farthest.min(self.stays.kept_through(party, opening.number));
            match self.count_back(client, holder, farthest).await {
                Ok(Some(counted)) => return Ok((counted, Basis::Member)),
                Err(error) if !has_all => return Err(error),
                // A member that can give no balance may still have all its history.
                _ => {}
            }
        }
        if has_all {
            let first = self.source.header(&self.manifest, empty_at).await?.0;
            let of = (party, self.unit.asset);
            let walking = self.source.walk(&self.anchor, of, &first, opening.number, |_, lines| {
                lines.iter().for_each(|line| sum.add(holder.can_spend(line), line.amount));
                Ok(())
            });
            walking.await?;
            return Ok((sum, Basis::History));
        }
        let or_else = match self.source.is_other_firms() {
            true => ", or use an archive, or add --own-member if the member is your own",
            false => "",
        };
        ensure!(
            !self.member_chose_start,
            "the member's history starts at snapshot {}: give --from, and the balance there with \
             --opening-balance{or_else}",
            opening.number
        );
        let lacks = |option| {
            format!(
                "the history at hand does not start at snapshot 1, so it cannot tell the balance \
                 at snapshot {}: give it with {option}, from the statement before{or_else}",
                opening.number
            )
        };
        let own = given.own.with_context(|| lacks("--opening-balance"))?.into();
        let others = match (party, stated) {
            (Party::Address(_) | Party::Account(_), _) => 0,
            (_, Some(total)) => total - own,
            _ => given.others.with_context(|| lacks("--opening-others-balance"))?.into(),
        };
        Ok((Holding { own, others }, Basis::Given))
    }

    /// The next balances that the member has kept, each less the movements up to its own snapshot.
    /// None if that is past the `farthest`.
    async fn count_back(
        &self,
        member: &Client,
        holder: &Holder,
        farthest: u64,
    ) -> Result<Option<Holding>> {
        let (client, opening) = (member.in_asset(self.unit.asset), self.opening.0.number);
        let (mut own, mut read_at) = (0, HashMap::new());
        for address in holder.own() {
            let now =
                client.kept_balance(address, holder.counts_sub_accounts(), Some(opening)).await?;
            own += i128::from(now.amount);
            read_at.insert(address, now.snapshot);
        }
        let last = read_at.values().copied().max().unwrap_or(0);
        let (mut total, total_at) = match holder.party() {
            Party::Owner(owner) => client
                .kept_owner_balance(&owner, Some(opening))
                .await
                .map(|now| (now.amount.into(), now.snapshot))?,
            _ => (own, last),
        };
        if last.max(total_at) > farthest {
            return Ok(None);
        }
        let is_past = read_at.values().chain([&total_at]).all(|at| *at >= opening);
        ensure!(is_past, "the member's balances are from before snapshot {opening}: try again");
        let mut pages = pages_of_feed(member, holder.party(), opening, last.max(total_at));
        while let Some(page) = pages.try_next().await? {
            for payment in page.iter().filter(|it| it.unit == self.unit.unless_coin()) {
                let (change, number) = (payment.change(), payment.snapshot);
                let at = holder.own_entry(&payment.address).and_then(|own| read_at.get(own));
                own -= if at.is_some_and(|at| number <= *at) { change } else { 0 };
                // Only an owner's total counts its open offers.
                let is_owner = matches!(holder.party(), Party::Owner(_));
                let counts = |maker| is_owner && maker == payment.address;
                let in_offers = match payment.kind {
                    PaymentKind::Offered { maker, .. } if counts(maker) => payment.amount.into(),
                    PaymentKind::OfferEnded { maker, .. } if counts(maker) => {
                        -i128::from(payment.amount)
                    }
                    _ => 0,
                };
                total -= if number <= total_at { change + in_offers } else { 0 };
            }
        }
        Ok(Some(Holding { own, others: total - own }))
    }

    /// Headers state each member's total, and that the head starts empty.
    fn stated_in(&self, party: Party, header: &Header) -> Option<i128> {
        let total = member_of(party, self.manifest.at(header.edition()));
        let total = total
            .and_then(|member| header.totals(self.unit.asset).member_totals.get(member).copied());
        total.or((header.number == 0).then_some(0)).map(i128::from)
    }
}

pub(crate) async fn timeline(
    source: &Source,
    (manifest, stays): (&Manifest, &Stays),
    kept: RangeInclusive<u64>,
) -> Result<Timeline<impl AsyncFn(u64) -> Result<Stamp>>> {
    let anchor = Anchor::with_no_ends(manifest);
    let stamp = async move |number| {
        let (mut header, backing) = source.header(manifest, number).await?;
        if let Some(backing) = &backing {
            anchor.require_true(source, &header, backing).await?;
        }
        stays.date(&mut header);
        Ok(Stamp::from(&header))
    };
    Timeline::new(
        *kept.start().max(&1)..kept.end().saturating_add(1),
        ceiling_ms(Timestamp::now()),
        stamp,
    )
    .await
}

/// The opening and closing snapshots, and those with doubtful times. It never narrows a period: that
/// would pass for a statement of all of it.
async fn locate(
    source: &Source,
    known: (&Manifest, &Stays),
    kept: &RangeInclusive<u64>,
    whole_until_ms: u64,
    from: Option<Bound>,
    to: Option<Bound>,
) -> Result<(u64, u64, Option<RangeInclusive<u64>>)> {
    let (first, last) = (*kept.start(), *kept.end());
    let outside = || format!("the history at hand runs only from snapshot {first} to {last}");
    let number = |bound, default| match bound {
        Some(Bound::Snapshot(number)) => {
            kept.contains(&number).then_some(number).with_context(outside)
        }
        _ => Ok(default),
    };
    let (opening, closing) = (number(from, first)?, number(to, last)?);
    let (from, to) = (from.and_then(Bound::time), to.and_then(Bound::time));
    let Some(latest) = to.or(from) else { return Ok((opening, closing, None)) };
    ensure!(from <= Some(latest), "it would end at {latest}, before its start");

    let mut timeline = timeline(source, known, kept.clone()).await?;
    let now_ms = ceiling_ms(Timestamp::now());
    if let Some(Pace { final_height, block_ms }) = source.ledger_pace().await? {
        timeline.present = Some(Stamp::present(now_ms, final_height));
        timeline.block_ms = Some(block_ms);
    }
    // An idle head makes no snapshot that would show it.
    let latest_ms = ceiling_ms(latest);
    let is_over = latest_ms <= whole_until_ms || timeline.has_passed(latest_ms).await?;
    ensure!(is_over, "{}, which ends before {latest}: leave out --to to end there", outside());
    let period_ms = from.map_or(0, ceiling_ms)..to.map_or(u64::MAX, ceiling_ms);
    let Cover { snapshots, doubtful } = timeline.cover(period_ms).await?;
    let edge = |time: Option<Timestamp>, next: u64, default| {
        let Some(time) = time else { return Ok(default) };
        ensure!(next > first, "{}, which starts after {time}: use an older archive", outside());
        Ok(next - 1)
    };
    Ok((edge(from, snapshots.start, opening)?, edge(to, snapshots.end, closing)?, doubtful))
}

pub(crate) fn ceiling_ms(time: Timestamp) -> u64 {
    u128::try_from(time.as_nanosecond()).unwrap_or(0).div_ceil(1_000_000) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_is_a_number_a_utc_date_or_a_time_with_its_offset() {
        let time = |text: &str| Ok(Bound::Time(text.parse().unwrap()));
        assert_eq!("20270131".parse(), Ok(Bound::Snapshot(20_270_131)));
        assert_eq!("2027-01-31".parse(), time("2027-01-31T00:00:00Z"));
        assert_eq!("2027-01-31T17:00+01:00".parse(), time("2027-01-31T16:00:00Z"));
        for unclear in ["2027-01-31T17:00", "2027-02-30", "-1", ""] {
            assert!(unclear.parse::<Bound>().is_err(), "{unclear}");
        }
    }
}
