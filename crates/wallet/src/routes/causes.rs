//! Why an order was refused or waits, as far as its caller may know.

use std::collections::HashMap;
use std::num::NonZeroU32;

use headwater_book::{Bar, Refusal, Request, Shortfall};
use headwater_client::api::{ApiError, Condition, ErrorCode, InBatch, Short};
use headwater_http::access::Grant;
use headwater_http::problem::Problem;

use super::ServiceState;
use crate::explain_refusal;
use crate::report::{NOT_SAVING, explain_missing_date};

pub const BARRED: &str =
    "the wallet cannot pay until its operator has acted, whom its log tells how";

/// Whether the bar names nothing that is another's.
pub fn may_know(grant: &Grant, bar: Bar) -> bool {
    grant.accounts().is_none_or(|own| own.iter().any(|it| bar == Bar::Key(it.account())))
}

/// For an error that refuses a whole request because of one order in it.
pub fn at(index: usize) -> impl Fn(Problem) -> Problem {
    move |Problem(error)| {
        let message = format!("at `payments[{index}]`: {}", error.message);
        Problem(ApiError { message, ..error }.about(index))
    }
}

impl ServiceState {
    pub(super) fn explain(
        &self,
        grant: &Grant,
        id: &str,
        requests: &[Request],
        refusal: &Refusal,
    ) -> Problem {
        let lacks_date = requests.iter().any(|it| it.created_at_ms.is_none());
        Problem(match refusal {
            Refusal::Settled if lacks_date => {
                explain_missing_date(id, self.core.members.verifier.settled_ms())
            }
            Refusal::CatchingUp => self.explain_catching_up(),
            Refusal::Barred(bar) if !may_know(grant, *bar) => {
                ApiError::new(ErrorCode::NotReady, BARRED)
            }
            // They may be another account's.
            Refusal::Rivals { .. } if grant.accounts().is_some() => {
                explain_refusal(id, &Refusal::Rivals { payments: Vec::new() })
            }
            refusal => explain_refusal(id, refusal),
        })
    }

    /// The engine says the same if it waits for the head.
    pub(super) fn explain_catching_up(&self) -> ApiError {
        if self.core.members.link.borrow().condition == Some(Condition::Saving) {
            return explain_refusal("", &Refusal::CatchingUp);
        }
        let message =
            format!("the wallet cannot answer this while {NOT_SAVING}: send it again later");
        ApiError::new(ErrorCode::NotReady, message)
    }

    /// Names those that are short in the order of the batch, all of whose payers are its caller's.
    pub(super) fn explain_shortfalls(&self, batch: &[Request], all: &[Shortfall]) -> Problem {
        let mut left = HashMap::<_, _>::from_iter(all.iter().map(|it| (it.pocket, it)));
        let mut found = batch.iter().enumerate().filter_map(|(index, request)| {
            Some((index, left.remove(&request.action.order()?.pocket())?))
        });
        let (index, first) = found.next().expect("only the batch's own pockets can be short");
        let manifest = self.manifest();
        let show = |&Shortfall { pocket, has, needs }| Short {
            account: self.name_of(pocket.address).cloned().unwrap_or_default(),
            sub: NonZeroU32::new(pocket.address.number),
            unit: (!pocket.asset.is_coin()).then(|| manifest.unit(pocket.asset)),
            has,
            needs,
        };
        let short = Vec::from_iter([first].into_iter().chain(found.map(|it| it.1)).map(show));
        let [has, needs] =
            [first.has, first.needs].map(|it| manifest.unit(first.pocket.asset).show(it));
        let payer = match &short[0] {
            Short { account, sub: Some(sub), .. } => format!("sub-account {sub} of {account}"),
            Short { account, .. } => format!("the account {account}"),
        };
        let message = format!(
            "at `payments[{index}]`: this request took no id, as {payer} needs {needs} for its part \
             of the batch, and has only {has} that other orders do not take. `short` lists all \
             that have too little"
        );
        let in_batch = Some(InBatch { index, short }.into());
        Problem(ApiError { in_batch, ..ApiError::new(ErrorCode::InsufficientFunds, message) })
    }
}
