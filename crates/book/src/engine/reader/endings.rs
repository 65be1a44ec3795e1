//! Whether the ending that the book shows is an id's first.
//!
//! A thief with the book's key can end an id again. So an ending that follows something which this
//! wallet cannot read, a gap or the last head's settlement, is told only once it is *confirmed*: the id
//! was created after that, or the partner has told it. That holds for a payment of the caller's very
//! order too, as a thief can copy one that was cancelled.
//!
//! If it holds two endings that could each be the firm's, it tells neither. A caller may have been told
//! one of them, which any other status would contradict.

use std::io;

use headwater_mutants::mutant;

use super::Reader;
use super::settlements::FAILED;
use crate::*;

/// What a request or a pending order says of its id.
#[derive(Clone, Copy, Default)]
pub struct Claim<'a> {
    pub order: Option<&'a Order>,
    pub created_at_ms: Option<u64>,
    /// It is no mere look, so later requests are held to its date.
    pub binds: bool,
}

impl Task {
    pub(crate) fn claim(&self) -> Claim<'_> {
        Claim { order: self.order.as_ref(), created_at_ms: self.created_at_ms, binds: true }
    }
}

enum Finding {
    /// The record is the answer. It reads `stopped` while it is in doubt.
    Shown,
    /// The record is a payment under an id that had failed in the head before, for this order.
    Failed(Option<Order>),
    /// Only a date, the partner or the operator can show which ending is the id's.
    Unknown(Refusal),
}

impl<R: Rows> Reader<R> {
    /// The reply for an id that has ended. The book has only its hash, so the cache learns its text,
    /// and all else that the claim shows.
    pub(crate) fn tell(
        &mut self,
        key: IdHash,
        id: &str,
        record: Record,
        claim: Claim,
    ) -> io::Result<Reply> {
        let (mut record, finding) = self.judge(key, record, claim)?;
        // A crash can keep a record, and lose the memory that it is to be followed.
        self.follow_payout(&record);
        if !matches!(finding, Finding::Unknown(_)) {
            record.id.get_or_insert_with(|| id.into());
        }
        // A failure is final, so it must stay although only a look has been told it.
        let is_failure =
            matches!(finding, Finding::Failed(_)) && !mutant("wallet-keeps-no-failure-from-a-look");
        if (claim.binds || is_failure) && !record.is_confirmed {
            if let Finding::Failed(order) = &finding {
                if let (Some(payment), None) = (record.transfer(), self.cache.failure(key)?) {
                    self.note_second_payment(payment);
                }
                self.cache.set_failure(key, order)?;
            } else if let Some(time_ms) = claim.created_at_ms {
                self.cache.set_created_at_ms(key, time_ms)?;
            }
        }
        self.cache.set(key, &record)?;
        Ok(self.reply(record, finding))
    }

    /// The same reply, for a claim that nobody else is to be answered by.
    pub(crate) fn suppose(
        &mut self,
        key: IdHash,
        id: &str,
        record: Record,
        claim: Claim,
    ) -> io::Result<Reply> {
        let kept = if mutant("wallet-believes-any-asker") { claim } else { Claim::default() };
        _ = self.tell(key, id, record.clone(), kept)?;
        self.judge(key, record, claim).map(|(record, finding)| self.reply(record, finding))
    }

    /// A request that is refused as another order must not confirm an ending that is in doubt.
    pub(crate) fn is_other_order(
        &self,
        key: IdHash,
        record: &Record,
        claim: Claim,
        request: &Request,
    ) -> io::Result<bool> {
        let is_sure =
            record.is_confirmed || (record.rivals.is_empty() && self.gone_until_ms().is_none());
        if is_sure || mutant("wallet-confirms-by-a-conflict") {
            return Ok(false);
        }
        let (record, finding) = self.judge(key, record.clone(), claim)?;
        Ok(matches!(request.action.checked(self.reply(record, finding)), Err(Refusal::Conflict(_))))
    }

    /// An ending that is not known to be the first is listed with no id, as it may not be that id's.
    pub(super) fn as_listed(
        &self,
        key: IdHash,
        record: Record,
    ) -> io::Result<(Option<String>, Report)> {
        let (record, finding) = self.judge(key, record, Claim::default())?;
        Ok(match self.reply(record.clone(), finding) {
            Ok(report) => (record.id, report),
            Err(_) => (None, self.report_record(record.confirmed())),
        })
    }

    /// The partner lists this id, with the ending that `is_told`. It had the order or its date.
    pub fn learn_from_partner(
        &mut self,
        id: &str,
        is_told: impl Fn(Ending) -> bool,
    ) -> io::Result<()> {
        let key = IdHash::of(id);
        if let Some(record) = self.cache.record(key)?.filter(|_| self.knows_all()) {
            let is_sure = is_told(record.ending) && !record.is_stopped();
            let record = if is_sure { record.confirmed() } else { record };
            _ = self.tell(key, id, record, Claim::default())?;
        }
        Ok(())
    }

    fn reply(&self, record: Record, finding: Finding) -> Reply {
        match finding {
            Finding::Shown => Ok(self.report_record(record)),
            Finding::Failed(order) => {
                let rivals = [&record].into_iter().chain(&record.rivals).cloned().collect();
                let failure =
                    Record { order, rivals, ..Record::new(FAILED, None, Origin::Settlement) };
                Ok(self.report_record(failure.confirmed()))
            }
            Finding::Unknown(refusal) => Err(refusal),
        }
    }

    /// Also returns the record as it is to be kept.
    fn judge(&self, key: IdHash, record: Record, claim: Claim) -> io::Result<(Record, Finding)> {
        let record = self.first_ending(record);
        if let Some(unpaid) = claim.order.and_then(|it| self.unpaid_ending_of(it, &record)) {
            let judged = self.judge_first(key, unpaid, claim)?;
            // Until then, the payment's own order can still turn up.
            if judged.0.is_confirmed {
                return Ok(judged);
            }
        }
        self.judge_first(key, record, claim)
    }

    /// Of two books that were joined, both may be honest, and neither ending then stands for the id.
    /// But if a thief has begun the later one, and it pays another order than this, the earlier does.
    fn unpaid_ending_of(&self, order: &Order, payment: &Record) -> Option<Record> {
        let may_be_paid = payment.rivals.iter().chain([payment]).any(|it| it.pays(order))
            || self.pays_unlisted_owner(payment);
        let is_open = payment.is_paid()
            && !payment.is_confirmed
            && (self.is_in_thiefs_book(payment) || mutant("wallet-lets-any-order-undo-a-payment"));
        if !is_open || may_be_paid || mutant("wallet-stops-an-order-for-another-payment") {
            return None;
        }
        let earlier = payment.rivals.iter().filter(|it| self.contests(it, payment)).cloned();
        let first = self.first_ending(earlier.reduce(Record::joined_with)?);
        if first.is_paid() || first.is_stopped() {
            return None;
        }
        let alone = Record { rivals: Vec::new(), ..payment.clone() };
        let others = payment.rivals.iter().filter(|it| it.spot != first.spot).cloned();
        let (id, rivals) = (payment.id.clone(), [alone].into_iter().chain(others).collect());
        // The payment's own order is then a conflict.
        let order = first.order.clone().or(Some(order.clone()));
        Some(Record { id, order, rivals, ..first })
    }

    fn judge_first(
        &self,
        key: IdHash,
        mut record: Record,
        claim: Claim,
    ) -> io::Result<(Record, Finding)> {
        let pays = |it: &Record| claim.order.is_some_and(|order| it.pays(order));
        let rival = record.rivals.iter().position(|it| pays(it) && self.contests(it, &record));
        let rival = rival.map(|at| record.clone().behind_rival(at));
        for payment in rival.iter().chain(pays(&record).then_some(&record)) {
            if !self.may_follow_failure(key, payment, claim.created_at_ms)?
                && !self.may_be_copy(payment, claim.created_at_ms)
            {
                return Ok((payment.clone().confirmed(), Finding::Shown));
            }
        }
        let is_behind_gap = self.gap_before(&record, claim.created_at_ms).is_some();
        record.doubted_until_ms = self.doubt_of(&record, claim.created_at_ms);
        if self.follows_failure(key, &record, claim.created_at_ms)? {
            return self.judge_after_failure(key, record, claim);
        }
        let is_undated = !record.is_confirmed
            && claim.created_at_ms.is_none()
            && self.cache.created_at_ms(key)?.is_none();
        let refusal = match record.doubted_until_ms.and(self.doubt(None)) {
            // Nearly all such endings are the firm's own. Only a cancellation asks for `stopped`.
            Some(gone) => {
                let is_cancellation = claim.binds && claim.order.is_none();
                (!record.is_stopped() && record.id.is_none() && !is_cancellation).then_some(gone)
            }
            None if record.head.is_some() || record.ending == FAILED => None,
            None if record.is_stopped() && record.id.is_some() => None,
            None => self.undated().filter(|_| !mutant("wallet-tells-undated-endings")),
        };
        // Behind a gap it is `stopped` with any rivals, or none.
        let is_stopped = is_behind_gap
            || record.rivals.iter().chain([&record]).all(Record::is_stopped)
            || mutant("wallet-calls-rivals-stopped");
        Ok(match refusal.filter(|_| is_undated) {
            Some(refusal) => (record, Finding::Unknown(refusal)),
            None if self.is_contested(&record) && !is_stopped => {
                let payments = self.report_record(record.clone()).other_payments;
                (record, Finding::Unknown(Refusal::Rivals { payments }))
            }
            None if record.doubted_until_ms.is_some() => (record, Finding::Shown),
            None => (record.confirmed(), Finding::Shown),
        })
    }

    /// The failure takes the place of an unpaid ending. A payment is kept, and shown beside it.
    fn judge_after_failure(
        &self,
        key: IdHash,
        record: Record,
        claim: Claim,
    ) -> io::Result<(Record, Finding)> {
        if !record.is_paid() {
            let failure = Record { ending: FAILED, origin: Origin::Settlement, ..record };
            return Ok((failure.confirmed(), Finding::Shown));
        }
        let finding = match self.cache.failure(key)? {
            _ if record.is_confirmed => Finding::Shown,
            failure => Finding::Failed(failure.flatten().or(claim.order.cloned())),
        };
        Ok((record, finding))
    }

    /// Until all is read, an ending may give way to an earlier one. One that was told with no doubt stays.
    fn can_tell(&self, record: &Record) -> bool {
        let is_old_payment = record.is_paid()
            && record.doubted_until_ms.is_none()
            && matches!(record.origin, Origin::Memo { rank: 0, .. } | Origin::Journal);
        let is_sure = (record.id.is_some()
            && (record.doubted_until_ms.is_none() || mutant("wallet-tells-doubted-endings-early")))
            || (self.knows_all() && !self.may_lack_earlier_ending(record))
            || (is_old_payment && self.has_caught_up())
            || mutant("wallet-tells-endings-early");
        is_sure && self.knows_account_of(record.order.as_ref())
    }

    /// A failure in the head before may also give way, to an ending there.
    pub(crate) fn can_judge(
        &self,
        key: IdHash,
        record: &Record,
        created_at_ms: Option<u64>,
    ) -> io::Result<bool> {
        Ok(self.can_tell(record)
            && !self.may_yet_be_paid(key, record)
            && (self.knows_all() || !self.follows_failure(key, record, created_at_ms)?))
    }

    /// An address may turn out to be a former one.
    pub(crate) fn knows_account_of(&self, order: Option<&Order>) -> bool {
        self.has_caught_up() || order.is_none_or(|it| self.owns(self.present(it.from)))
    }

    /// A later `created_at` does not get a refused order past history that is gone, or a settlement.
    pub(crate) fn first_date(&self, key: IdHash, request: &Request) -> io::Result<Option<u64>> {
        let needs_none = self.gone_until_ms().is_none() && self.memory.earlier_settled_ms == 0;
        if needs_none || mutant("wallet-takes-a-new-date") {
            return Ok(request.created_at_ms);
        }
        let first = self.cache.created_at_ms(key)?.unwrap_or(u64::MAX);
        Ok(request.created_at_ms.map(|given| given.min(first)))
    }

    pub(crate) fn note_date(&mut self, task: &Task) -> io::Result<()> {
        task.created_at_ms.map_or(Ok(()), |time_ms| self.cache.set_created_at_ms(task.key, time_ms))
    }

    /// Why there is no answer yet.
    pub(crate) fn refusal_to_wait(&self) -> Refusal {
        match self.standing() {
            Standing::StandingBy => Refusal::StandingBy,
            Standing::Barred(bar) => Refusal::Barred(bar),
            // A command asks again until it has read all, as the book may show the id paid.
            _ if self.needs_ledger() && (!self.is_command || self.has_caught_up()) => {
                Refusal::NeedsLedger
            }
            _ if self.reading.is_far_behind => Refusal::LongRead,
            _ => Refusal::CatchingUp,
        }
    }
}
