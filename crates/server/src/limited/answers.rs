//! Keeps answers about transfers from telling a limited token of other accounts.
//!
//! Anyone can work out the ids of a transfer's entries, and name them as inputs. The true answer
//! would say which transfer spent each, or whether a guess at its amount is right.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use headwater_api::ErrorCode;
use headwater_format::{
    Address, Answer, Body, EntryId, Invalid, Receipt, Refusal, Rejection, SecretKey, Transfer,
    TransferId, Venue, all_valid, check_shape, decode, encode,
};
use headwater_head::{ReadValue, Request};
use tokio::time::timeout;

use crate::access::Grant;
use crate::app::App;
use crate::problem::{Problem, Result};
use crate::submit_one::await_answer;

/// Past this the token is told `unknown`, and asks again.
const PATIENCE: Duration = Duration::from_secs(5);

type Accounts = BTreeSet<Address>;

/// The answer as it would be if other accounts' entries had never existed.
pub async fn mask_answer(app: &Arc<App>, grant: &Grant, transfer: &[u8], answer: Answer) -> Answer {
    let (Some(accounts), true) = (grant.accounts(), may_rest_on_entries(answer)) else {
        return answer;
    };
    let Ok(transfer) = decode::<Transfer>(transfer) else { return answer };
    let masking = async {
        match rests_on_others(app, accounts, transfer.body.inputs.clone(), answer).await? {
            true => with_inputs_missing(app, transfer).await.map(|it| no_surer_than(answer, it)),
            false => Ok(answer),
        }
    };
    timeout(PATIENCE, masking).await.ok().and_then(Result::ok).unwrap_or(Answer::Unknown)
}

/// That is not always `input_missing`: its signatures may be false, it may have expired, history
/// may be gone, or the head may be ending. So the member is given such a transfer, and asked.
async fn with_inputs_missing(app: &Arc<App>, mut transfer: Transfer) -> Result<Answer> {
    let stand_in = app.off_thread(move || {
        let is_sound = all_valid(&transfer.claims(transfer.id()).collect::<Vec<_>>())
            && check_shape(&transfer, Venue::Head).is_ok();
        transfer.body.inputs.fill_with(|| EntryId(rand::random()));
        Ok(if is_sound { transfer.body.sign([&SecretKey::generate()]) } else { transfer })
    });
    let nowhere = Some(Arc::default());
    await_answer(app, encode(&stand_in.await?).into(), nowhere, PATIENCE).await
}

/// An id does not show whose entries its transfer names. So one that is known to have failed looks
/// up as one that was never seen, and only sending it again gives the reason.
pub async fn mask_lookup(app: &App, grant: &Grant, answer: Answer) -> Result<Answer> {
    match answer {
        _ if grant.accounts().is_none() => Ok(answer),
        Answer::Saved { .. } | Answer::Pending => Ok(answer),
        // It may be saved, in history that is not at hand.
        Answer::Forgotten | Answer::Refused(Refusal::NotHereYet) => Ok(answer),
        _ => Ok(no_surer_than(answer, app.lookup(TransferId(rand::random())).await?)),
    }
}

/// What is proven of a stand-in holds for the transfer only if that has failed for good too.
fn no_surer_than(truth: Answer, stand_ins: Answer) -> Answer {
    if stand_ins.is_final() && !truth.is_final() { Answer::Unknown } else { stand_ins }
}

pub async fn require_own_receipt(app: &App, grant: &Grant, receipt: &Receipt) -> Result<()> {
    let Some(accounts) = grant.accounts() else { return Ok(()) };
    let is_paid = receipt.transfer.as_ref().is_some_and(|body| pays(body, accounts));
    if !is_paid && own_transfer(app, accounts, receipt.id).await?.is_none() {
        return Err(Problem::beyond_accounts());
    }
    if receipt.salt.is_none() {
        let message = "a receipt of that age shows every firm's total, so it needs a token with \
                       no `accounts`";
        return Err(Problem::new(ErrorCode::Forbidden, message));
    }
    Ok(())
}

fn may_rest_on_entries(answer: Answer) -> bool {
    match answer {
        Answer::Rejected(why) => !matches!(why, Rejection::Malformed(_)),
        Answer::Refused(Refusal::Invalid(why)) => {
            !matches!(why, Invalid::InputMissing | Invalid::TooLarge)
        }
        _ => false,
    }
}

async fn rests_on_others(
    app: &App,
    accounts: &Accounts,
    mut entries: Vec<EntryId>,
    answer: Answer,
) -> Result<bool> {
    if let Answer::Rejected(Rejection::Spent { by }) = answer {
        let Some(rival) = own_transfer(app, accounts, by).await? else { return Ok(true) };
        // The answer is about the first spent input, so it says that those before it are not.
        entries.truncate(entries.iter().take_while(|it| !rival.inputs.contains(it)).count());
        if entries.is_empty() {
            return Ok(false);
        }
    }
    app.read(Request::Holders { entries }, |_, value| {
        let ReadValue::Holders(holders) = value else { return None };
        Some(holders.iter().flatten().any(|holder| !accounts.contains(holder)))
    })
    .await
}

/// A saved transfer's body, if it pays one of the accounts or spends from one.
async fn own_transfer(app: &App, accounts: &Accounts, id: TransferId) -> Result<Option<Body>> {
    let Answer::Saved { snapshot } = app.lookup(id).await? else {
        let message = "the history that shows whose that transfer is is not here: ask again";
        return Err(Problem::new(ErrorCode::NotHereYet, message));
    };
    let found = app.read_history(move |db| {
        Ok(db.applied_round(snapshot)?.transfers.into_iter().find(|it| it.transfer.id() == id))
    });
    let own = found.await?.filter(|it| {
        pays(&it.transfer.body, accounts)
            || it.debits.iter().any(|it| accounts.contains(&it.address))
    });
    Ok(own.map(|it| it.transfer.body))
}

fn pays(body: &Body, accounts: &Accounts) -> bool {
    body.outputs.iter().any(|output| accounts.contains(&output.address))
}
