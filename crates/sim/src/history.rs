//! All that the honest members told their clients, and whether it was true.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use headwater_format::{
    Amounts, Answer, Invalid, Manifest, Refusal, Rejection, Transfer, TransferId, Venue,
    check_shape, decode,
};
use headwater_head::{Failure, ReadValue, Reply, Request, Ticket};

use crate::model::{Model, Snapshot};
use crate::{Paths, Verdict};

pub struct Submission {
    pub node: usize,
    pub bytes: Bytes,
    /// None for bytes that do not decode.
    pub transfer: Option<Transfer>,
    /// The highest saved snapshot when it was sent.
    pub saved_before: u64,
    pub sent_us: u64,
    pub was_pending: bool,
    pub outcome: Option<Answer>,
    /// Its member died before the outcome, or no longer answers for it.
    pub cut_off: bool,
    /// Its member has since lost data, and with it the duty to follow up on `pending`.
    pub forgotten: bool,
}

impl Submission {
    pub fn id(&self) -> Option<TransferId> {
        self.transfer.as_ref().map(Transfer::id)
    }

    pub fn is_open(&self) -> bool {
        self.outcome.is_none() && !self.cut_off
    }
}

pub struct Question {
    pub node: usize,
    pub request: Request,
    pub sent_us: u64,
    pub saved_before: u64,
    /// The highest header that the member had signed when it was asked.
    pub signed_before: u64,
    pub reply: Option<Reply>,
    pub cut_off: bool,
}

/// What an answer is judged against.
pub struct Truth<'a> {
    pub manifest: &'a Manifest,
    pub model: &'a mut Model,
    /// The snapshot that the head ended on, once that is final.
    pub settled: Option<u64>,
    /// Of the member that answers. In the end it must be 1, unless no honest member has the rest.
    pub history_from: u64,
    /// The node that answers may say `unknown` for want of time about a transfer sent before this.
    pub timed_out_before_us: u64,
    pub paths: &'a mut Paths,
}

#[derive(Default)]
pub struct History {
    pub submissions: BTreeMap<Ticket, Submission>,
    pub questions: BTreeMap<Ticket, Question>,
    /// Transfers that liars made for their own lanes. A client can happen to sign the very same.
    pub made_by_liars: BTreeSet<TransferId>,
}

impl History {
    pub fn submit(
        &mut self,
        ticket: Ticket,
        node: usize,
        bytes: Bytes,
        saved_before: u64,
        sent_us: u64,
    ) {
        let submission = Submission {
            node,
            transfer: decode(&bytes).ok(),
            bytes,
            saved_before,
            sent_us,
            was_pending: false,
            outcome: None,
            cut_off: false,
            forgotten: false,
        };
        self.submissions.insert(ticket, submission);
    }

    /// The member's process died, and its connections with it.
    pub fn hang_up(&mut self, node: usize) {
        for submission in self.submissions.values_mut().filter(|sent| sent.node == node) {
            submission.cut_off = submission.outcome.is_none();
        }
        for question in self.questions.values_mut().filter(|asked| asked.node == node) {
            question.cut_off = question.reply.is_none();
        }
    }

    pub fn forget(&mut self, node: usize) {
        for submission in self.submissions.values_mut().filter(|sent| sent.node == node) {
            submission.forgotten = true;
        }
    }

    pub fn unanswered(&self) -> Option<(Ticket, usize)> {
        let submissions = self.submissions.iter().filter(|(_, sent)| sent.is_open());
        let questions =
            self.questions.iter().filter(|(_, asked)| asked.reply.is_none() && !asked.cut_off);
        let questions = questions.map(|(ticket, asked)| (*ticket, asked.node));
        submissions.map(|(ticket, sent)| (*ticket, sent.node)).chain(questions).next()
    }

    /// The transfers answered `pending` that have been in no saved round since.
    pub fn unoffered(&self, model: &Model) -> Vec<(Ticket, &Submission)> {
        let is_dropped = |sent: &Submission, id| {
            let offered = model.offered_in.get(&id).is_some_and(|at| *at > sent.saved_before);
            let is_valid = |transfer: &Transfer| model.last_saved().allows(transfer);
            !offered && sent.transfer.as_ref().is_some_and(is_valid)
        };
        let owed = self.submissions.iter().filter(|(_, sent)| sent.was_pending && sent.cut_off);
        owed.filter(|(_, sent)| !sent.forgotten && sent.id().is_some_and(|id| is_dropped(sent, id)))
            .map(|(ticket, sent)| (*ticket, sent))
            .collect()
    }

    /// A saved transfer of which every copy was refused, which was to mean that it had no effect.
    pub fn refused_yet_saved(&self, model: &Model) -> Option<TransferId> {
        let mut all_refused = BTreeMap::from_iter(self.made_by_liars.iter().map(|id| (*id, false)));
        for sent in self.submissions.values() {
            // The bytes of a skipped transfer went through a lane, from where any peer can copy them.
            let refused = matches!(sent.outcome, Some(Answer::Refused(why)) if !matches!(why, Refusal::Invalid(_)));
            if let Some(id) = sent.id() {
                *all_refused.entry(id).or_insert(true) &= refused;
            }
        }
        all_refused
            .into_iter()
            .find(|(id, all)| *all && model.saved_in.contains_key(id))
            .map(|(id, _)| id)
    }

    pub fn answer(&mut self, ticket: Ticket, answer: Answer, truth: &mut Truth) -> Verdict {
        let Some(sent) = self.submissions.get_mut(&ticket).filter(|sent| sent.outcome.is_none())
        else {
            broken!(P4, "ticket {ticket} got {answer:?} after its outcome");
        };
        truth.paths.reach(path_of(answer));
        if answer == Answer::Pending {
            require!(P4, !sent.was_pending, "ticket {ticket} was pending twice");
            sent.was_pending = true;
            return Ok(());
        }
        sent.outcome = Some(answer);
        let Some(transfer) = &sent.transfer else {
            let fits =
                matches!(answer, Answer::Rejected(Rejection::Malformed(_)) | Answer::Refused(_));
            require!(P4, fits, "bytes that are no transfer got {answer:?}");
            return Ok(());
        };
        let is_dropped = sent.was_pending && matches!(answer, Answer::Refused(_));
        require!(P4, !is_dropped, "ticket {ticket} was pending, then {answer:?}");
        let is_genuine = transfer.claims(transfer.id()).all(|claim| claim.is_valid());
        let is_conclusive = match answer {
            Answer::Unknown => sent.sent_us >= truth.timed_out_before_us,
            _ => matches!(answer, Answer::Forgotten | Answer::Refused(Refusal::Invalid(_))),
        };
        if is_genuine && is_conclusive {
            truth.check_not_missed(transfer.id(), sent.saved_before, answer)?;
        }
        truth.check_answer(transfer.id(), Some(transfer), answer)
    }

    pub fn reply(&mut self, ticket: Ticket, reply: Reply, truth: &mut Truth) -> Verdict {
        let Some(asked) = self.questions.get_mut(&ticket).filter(|asked| asked.reply.is_none())
        else {
            broken!(P4, "ticket {ticket} got a second reply");
        };
        let transfer = |id| {
            let mut sent = self.submissions.values().filter_map(|sent| sent.transfer.as_ref());
            sent.find(|transfer| transfer.id() == id)
        };
        match (&asked.request, &reply) {
            (request, Reply::Read { snapshot, value }) => {
                truth.paths.reach("read answered");
                let signed = truth.settled.unwrap_or(asked.signed_before).min(asked.signed_before);
                let least = asked.saved_before.max(signed);
                require!(P3, *snapshot >= least, "a read saw snapshot {snapshot}, behind {least}");
                let is_true = reads_as(truth.model.snapshot(*snapshot)?, request, value);
                require!(P3, is_true, "{request:?} gave {value:?}, untrue of snapshot {snapshot}");
            }
            (
                Request::SavedSubEntries { account, asset, subs },
                Reply::SavedSubEntries { snapshot, lists },
            ) => {
                let held = truth.model.snapshot(*snapshot)?.by_address();
                for (sub, list) in subs.iter().zip(lists) {
                    let held = held.get(&(account.sub_account(*sub), *asset));
                    let is_true =
                        list.iter().flatten().all(|it| held.is_some_and(|all| all.contains(it)));
                    require!(P3, is_true, "{list:?} has an entry that snapshot {snapshot} lacks");
                }
            }
            (Request::Lookup { id }, Reply::Lookup(answer))
            | (Request::Receipt { id }, Reply::Receipt(Err(answer))) => {
                if matches!(answer, Answer::Unknown | Answer::Forgotten) {
                    truth.check_not_missed(*id, asked.saved_before, *answer)?;
                }
                truth.check_answer(*id, transfer(*id), *answer)?;
            }
            (Request::Receipt { id }, Reply::Receipt(Ok(receipt))) => {
                truth.paths.reach("receipt");
                truth.paths.reach_if(receipt.holds.is_empty(), "receipt backed by the settlement");
                let settled =
                    truth.settled.map(|number| truth.model.snapshot(number)).transpose()?;
                match receipt.verify(truth.manifest, settled.map(|it| &it.header)) {
                    Ok(snapshot) if receipt.id == *id => {
                        truth.check_answer(*id, None, Answer::Saved { snapshot })?;
                    }
                    other => broken!(P1, "the receipt for {id:?} verifies as {other:?}"),
                }
            }
            (_, Reply::Failed(Failure::Stalled { .. })) => {
                truth.paths.reach("read failed in a stall")
            }
            _ => {}
        }
        asked.reply = Some(reply);
        Ok(())
    }
}

impl Truth<'_> {
    /// A transfer saved before the member was asked must be found, unless the answer says why not.
    fn check_not_missed(&self, id: TransferId, saved_before: u64, answer: Answer) -> Verdict {
        let missed = self.model.saved_in.get(&id).filter(|snapshot| **snapshot <= saved_before);
        let missed = missed.filter(|it| answer != Answer::Forgotten || **it >= self.history_from);
        require!(P3, missed.is_none(), "{id:?} got {answer:?}, though saved in {missed:?}");
        Ok(())
    }

    fn check_answer(&mut self, id: TransferId, sent: Option<&Transfer>, answer: Answer) -> Verdict {
        let saved_in = self.model.saved_in.get(&id).copied();
        match answer {
            Answer::Saved { snapshot } => {
                let is_there = saved_in == Some(snapshot);
                require!(P1, is_there, "{id:?} got {answer:?}, but is in {saved_in:?}");
            }
            Answer::Rejected(why) => {
                require!(P4, saved_in.is_none(), "{id:?} got {answer:?}, but is in {saved_in:?}");
                let is_proven = sent.is_none_or(|transfer| self.proves(transfer, why));
                require!(P4, is_proven, "{id:?} got {answer:?} with no proof");
                self.model.rejected.insert(id);
            }
            Answer::Forgotten => {
                let from = self.history_from;
                require!(P3, from > 1, "{id:?} got {answer:?}, though no history is gone");
            }
            Answer::Refused(_) | Answer::Pending | Answer::Unknown => {}
        }
        Ok(())
    }

    /// Its own client may have gone before it was told.
    fn can_never_be_saved(&self, transfer: &Transfer) -> bool {
        let rivals = transfer.body.inputs.iter().filter_map(|it| self.model.spent_by.get(it));
        let others = [Rejection::Unbalanced, Rejection::Expired, Rejection::InputNeverMade];
        let mut reasons = rivals.map(|&by| Rejection::Spent { by }).chain(others);
        !self.model.saved_in.contains_key(&transfer.id())
            && (self.model.rejected.contains(&transfer.id())
                || reasons.any(|why| self.proves(transfer, why)))
    }

    fn proves(&self, transfer: &Transfer, why: Rejection) -> bool {
        let (body, model) = (&transfer.body, &*self.model);
        match why {
            Rejection::Malformed(flaw) => {
                check_shape(transfer, Venue::Head) == Err(Invalid::Malformed(flaw))
            }
            Rejection::Unbalanced => {
                let taken: Option<Amounts> =
                    body.money_inputs().iter().map(|id| model.amounts.get(id).copied()).collect();
                taken.is_some_and(|taken| {
                    taken != body.outputs.iter().map(|it| it.entry().value()).collect()
                })
            }
            Rejection::Spent { by } => {
                body.inputs.iter().any(|input| model.spent_by.get(input) == Some(&by))
            }
            Rejection::Expired => {
                body.valid_until.is_some_and(|last| last < model.last_saved().header.ledger_height)
            }
            Rejection::InputNeverMade => {
                let mut makers = body.inputs.iter().filter_map(|input| model.makers.get(input));
                makers.any(|maker| self.can_never_be_saved(maker))
            }
            Rejection::Settled => self.settled.is_some(),
            // No head stays in this world.
            Rejection::PayeeLeft | Rejection::OwnerLeft => false,
        }
    }
}

fn reads_as(snapshot: &Snapshot, request: &Request, value: &ReadValue) -> bool {
    let at = |address, asset| snapshot.by_address().remove(&(address, asset)).into_iter().flatten();
    match (request, value) {
        (Request::Barrier, ReadValue::Barrier) => true,
        (Request::Offers { address, limit, .. }, ReadValue::Offers { offers, .. }) => {
            let all = snapshot
                .oldest_first()
                .filter_map(|(id, it)| Some((*id, *it, *snapshot.offers.get(id)?)));
            let own = all.filter(|(_, it, offer)| {
                address.covers(&it.address) || address.covers(&offer.taker)
            });
            own.take(*limit).eq(offers.iter().map(|it| (it.id, it.entry, it.offer)))
        }
        (Request::Balance { address, asset }, ReadValue::Balance { amount, entries }) => {
            let held: Vec<u64> = at(*address, *asset).map(|(_, amount)| amount).collect();
            (held.iter().sum(), held.len() as u64) == (*amount, *entries)
        }
        (Request::OwnerTotal { owner, asset }, ReadValue::OwnerTotal(total)) => {
            snapshot.owner_total(*owner, *asset) == *total
        }
        (Request::Entries { address, asset, limit, .. }, ReadValue::Entries { entries, next }) => {
            let held: BTreeSet<_> = at(*address, *asset).collect();
            let listed: BTreeSet<_> = entries.iter().copied().collect();
            listed.len() == entries.len()
                && if next.is_some() {
                    listed.len() == *limit && listed.is_subset(&held)
                } else {
                    listed == held
                }
        }
        (Request::Page { owner, asset }, ReadValue::Page(Some(page))) => {
            let total = snapshot.owner_total(*owner, *asset);
            page.belongs_to(&snapshot.header.other_owners)
                && page
                    .owners
                    .iter()
                    .any(|leaf| (leaf.owner, leaf.asset, leaf.total) == (*owner, *asset, total))
        }
        (Request::Page { owner, asset }, ReadValue::Page(None)) => {
            snapshot.owner_total(*owner, *asset) == 0
        }
        _ => false,
    }
}

fn path_of(answer: Answer) -> &'static str {
    match answer {
        Answer::Saved { .. } => "answer: saved",
        Answer::Pending => "answer: pending",
        Answer::Refused(Refusal::Invalid(Invalid::WrongPrice)) => "answer: refused, wrong price",
        Answer::Unknown => "answer: unknown",
        Answer::Forgotten => "answer: history is gone",
        Answer::Refused(Refusal::NotHereYet) => "answer: history is not here yet",
        Answer::Rejected(Rejection::Malformed(_)) => "answer: rejected, malformed",
        Answer::Rejected(Rejection::Unbalanced) => "answer: rejected, unbalanced",
        Answer::Rejected(Rejection::Spent { .. }) => "answer: rejected, spent",
        Answer::Rejected(Rejection::Expired) => "answer: rejected, expired",
        Answer::Rejected(Rejection::InputNeverMade) => "answer: rejected, input never made",
        Answer::Rejected(Rejection::Settled) => "answer: rejected, settled",
        Answer::Rejected(Rejection::PayeeLeft | Rejection::OwnerLeft) => "answer: rejected, left",
        Answer::Refused(Refusal::Busy) => "answer: refused, busy",
        Answer::Refused(Refusal::Stalled) => "answer: refused, stalled",
        Answer::Refused(Refusal::CatchingUp) => "answer: refused, catching up",
        Answer::Refused(Refusal::Closing) => "answer: refused, closing",
        Answer::Refused(Refusal::Amending) => "answer: refused, amending",
        Answer::Refused(Refusal::Upgrading) => "answer: refused, upgrading",
        Answer::Refused(Refusal::Invalid(Invalid::OtherBook)) => "answer: refused, other book",
        Answer::Refused(Refusal::Invalid(_)) => "answer: refused, invalid",
    }
}
