//! Whole batches, which take no id unless their addresses cover them all.

use std::collections::{BTreeMap, HashMap};
use std::io;

use headwater_mutants::mutant;

use super::Payer;
use super::tasks::Outcome;
use crate::engine::Engine;
use crate::purse::Purse;
use crate::*;

/// By then its caller has given up.
const PATIENCE_MS: u64 = 10_000;

pub struct Batch {
    ticket: u64,
    requests: Vec<Request>,
    name: u64,
    rest: Option<Rest>,
    deadline_ms: u64,
    /// It goes by decisive listings of this number or later.
    first_listing: u64,
    /// The pockets that it waits for, each with the listing that it needs.
    unlisted: Vec<(Pocket, u64)>,
    /// Another wallet may have paid the batch, so money is too little only after this read of the book,
    /// which was asked for after the pocket got the listing of that number.
    read: Option<(u64, Pocket, u64)>,
}

impl Payer {
    /// Its outcome comes in [`Effects::batches`], with `ticket`. A `rest` is taken whatever the
    /// addresses have, as its ids are pending already. It then stands in line for money like any batch.
    pub fn request_whole(&mut self, ticket: u64, requests: Vec<Request>, rest: Option<Rest>) {
        let (deadline_ms, first_listing) = (self.now_ms + PATIENCE_MS, self.lines.listings + 1);
        self.batches.push(Batch {
            ticket,
            name: BatchId::name_of(requests.iter().map(|it| IdHash::of(&it.id))),
            requests,
            rest,
            deadline_ms,
            first_listing,
            unlisted: Vec::new(),
            read: None,
        });
    }
}

impl<R: Rows> Engine<R> {
    pub(crate) fn decide_batches(&mut self) -> io::Result<()> {
        for mut batch in std::mem::take(&mut self.payer.batches) {
            let outcome = match self.payer.now_ms < batch.deadline_ms {
                true => self.decide_batch(&mut batch)?,
                false => Some(Err(self.reader.refusal_to_wait())),
            };
            match outcome {
                Some(outcome) => self.payer.effects.batches.push((batch.ticket, outcome)),
                None => self.payer.batches.push(batch),
            }
        }
        Ok(())
    }

    /// None if it must wait.
    fn decide_batch(
        &mut self,
        batch: &mut Batch,
    ) -> io::Result<Option<Result<Vec<Reply>, Refusal>>> {
        while let Some(&(pocket, listing)) = batch.unlisted.last() {
            if self.payer.purse(pocket).fresh < listing {
                self.payer.want_listing(pocket, listing);
                return Ok(None);
            }
            batch.unlisted.pop();
        }
        if batch.read.is_some_and(|it| !self.reader.has_read_all(it.0)) {
            return Ok(None);
        }
        let (mut tasks, mut rest) = (Vec::new(), batch.rest);
        let mut is_begun = rest == Some(Rest::Begun);
        for request in &batch.requests {
            let key = IdHash::of(&request.id);
            // Another wallet has begun to fail it.
            if self.reader.cache.failed_batch(key)? == Some(batch.name)
                && !mutant("wallet-revives-a-batch")
            {
                rest = Some(Rest::Failed);
            }
            match self.consider(key, request)? {
                Outcome::Reply(Err(refusal)) => return Ok(Some(Err(refusal))),
                Outcome::Reply(Ok(Report { state, .. })) => {
                    is_begun |= matches!(state, State::Ended { ending: Ending::Saved(_), .. })
                }
                Outcome::Takes(task) => tasks.push(task),
            }
        }
        let (mut new, mut places, mut needs) =
            (Vec::<Task>::new(), HashMap::new(), BTreeMap::new());
        let due_ms = tasks.iter().filter_map(|task| task.created_at_ms).max();
        for task in tasks {
            let place = *places.entry(task.key).or_insert(new.len());
            if let Some(first) = new.get(place) {
                match first.order.clone().filter(|_| first.order != task.order) {
                    Some(order) => return Ok(Some(Err(Refusal::Conflict(order.into())))),
                    None => continue,
                }
            }
            if let Some(order) = task
                .order
                .as_ref()
                .filter(|_| task.verdict.is_none() && rest.is_none() && !self.reader.has_ended())
            {
                *needs.entry(order.pocket()).or_insert(0) += u128::from(order.cost());
            }
            let verdict =
                task.verdict.or((rest == Some(Rest::Failed)).then_some(Unpaid::TooLittle));
            let batch = Some(BatchId { name: batch.name, due_ms });
            new.push(Task { is_funded: true, batch, is_begun, verdict, ..task });
        }
        if !new.is_empty() && self.reader.standing() != Standing::Current {
            return Ok(Some(Err(self.reader.refusal_to_wait())));
        } else if new.iter().any(|task| self.payer.is_full_for(task, new.len(), false))
            && !self.reader.has_ended()
        {
            return Ok(Some(Err(Refusal::Busy)));
        }
        let has_left = |purse: &Purse| purse.worth().saturating_sub(purse.owed);
        for (&pocket, &need) in &needs {
            let purse = self.payer.purse(pocket);
            let listing = if has_left(purse) < need { purse.decided } else { purse.fresh };
            if listing < batch.first_listing {
                purse.also_needed = purse.also_needed.max(need);
                let next = batch.first_listing.max(purse.fresh + 1);
                batch.unlisted.push((pocket, next));
                self.payer.want_listing(pocket, next);
            }
        }
        if !batch.unlisted.is_empty() {
            return Ok(None);
        }
        for (&pocket, &need) in &needs {
            let has = has_left(self.payer.purse(pocket));
            if has < need && !mutant("wallet-takes-any-batch") {
                let listing = self.payer.purse(pocket).fresh;
                let is_sure = batch.read.is_some_and(|it| (it.1, it.2) == (pocket, listing))
                    || mutant("wallet-refuses-with-no-read");
                // A refusal would tell the caller that none of it is paid.
                if is_sure
                    && is_begun
                    && !self.reader.is_command
                    && !mutant("wallet-refuses-a-begun-batch")
                {
                    batch.rest = Some(Rest::Failed);
                    return self.decide_batch(batch);
                }
                batch.read = Some((self.reader.want_all_read(), pocket, listing));
                let short = needs.iter().filter_map(|(&pocket, &needs)| {
                    let has = has_left(&self.payer.lines.purses[pocket]);
                    (has < needs).then_some(Shortfall { pocket, has, needs })
                });
                return Ok(is_sure.then(|| Err(Refusal::Uncovered(short.collect()))));
            }
        }
        let mut is_proven = true;
        for (pocket, need) in
            needs.into_iter().filter(|it| it.1 > 0 && !mutant("wallet-takes-any-batch"))
        {
            let sum = self.payer.purse(pocket).owed + need;
            is_proven &= self.prove_money(pocket, sum);
        }
        if !is_proven {
            return Ok(None);
        }
        new.into_iter().try_for_each(|task| self.take(task.clone(), task, false).map(drop))?;
        let replies = std::mem::take(&mut batch.requests).into_iter().map(|it| self.request(it));
        Ok(Some(Ok(replies.collect::<io::Result<_>>()?)))
    }
}
