//! Keeps answers about transfers from telling a limited token of other accounts.
//!
//! Anyone can work out the ids of a transfer's entries, and name them as inputs. The true answer
//! would say which transfer spent each, or whether a guess at its amount is right.

use std::sync::Arc;
use std::time::Duration;

use headwater_api::ErrorCode;
use headwater_format::{
    Address, Answer, Body, EntryId, Receipt, Refusal, Rejection, SecretKey, Transfer, TransferId,
    Venue, all_valid, check_shape, decode, encode,
};
use headwater_head::{ReadValue, Request};
use tokio::time::timeout;

use crate::access::Grant;
use crate::app::App;
use crate::problem::{Problem, Result};
use crate::submit_one::await_answer;

/// Past this the token is told `unknown`, and asks again.
const PATIENCE: Duration = Duration::from_secs(5);

/// The answer as it would be if other accounts' entries had never existed. The member has judged
/// the transfer without the unspent ones, but history and a final state still show them.
pub async fn mask_answer(app: &Arc<App>, grant: &Grant, transfer: &[u8], truth: Answer) -> Answer {
    let (Some(_), Answer::Rejected(_)) = (grant.accounts(), truth) else { return truth };
    let Ok(mut transfer) = decode::<Transfer>(transfer) else { return truth };
    let masking = async {
        let mut answer = truth;
        loop {
            let others = others_entries(app, grant, &transfer.body.inputs, answer).await?;
            if others.is_empty() {
                return Ok::<_, Problem>(answer);
            }
            transfer = app.off_thread(move || Ok(without(&others, transfer))).await?;
            let nowhere = Some(Arc::default());
            answer = await_answer(app, encode(&transfer).into(), nowhere, PATIENCE).await?;
        }
    };
    timeout(PATIENCE, masking).await.ok().and_then(Result::ok).unwrap_or(Answer::Unknown)
}

/// A stand-in that names entries which never existed in place of `others`, and is as soundly or
/// falsely signed. Its answer is not always `input_missing`: it may have expired, history may be
/// gone, or the head may be ending. So the member is asked.
fn without(others: &[EntryId], mut transfer: Transfer) -> Transfer {
    let is_sound = all_valid(&transfer.claims(transfer.id()).collect::<Vec<_>>())
        && check_shape(&transfer, Venue::Head).is_ok();
    for input in transfer.body.inputs.iter_mut().filter(|input| others.contains(input)) {
        *input = EntryId(rand::random());
    }
    if is_sound { transfer.body.sign([&SecretKey::generate()]) } else { transfer }
}

/// An id does not show whose entries its transfer names. So one that is known to have failed looks
/// up as one that was never seen, and only sending it again gives the reason.
pub async fn mask_lookup(app: &App, grant: &Grant, answer: Answer) -> Result<Answer> {
    match answer {
        _ if grant.accounts().is_none() => Ok(answer),
        Answer::Saved { .. } | Answer::Pending => Ok(answer),
        // It may be saved, in history that is not at hand.
        Answer::Forgotten | Answer::Refused(Refusal::NotHereYet) => Ok(answer),
        _ => match app.lookup(TransferId(rand::random())).await? {
            // The head has settled since, perhaps with this transfer.
            unseen if unseen.is_final() && !answer.is_final() => Ok(Answer::Unknown),
            unseen => Ok(unseen),
        },
    }
}

pub async fn require_own_receipt(app: &App, grant: &Grant, receipt: &Receipt) -> Result<()> {
    if grant.accounts().is_none() {
        return Ok(());
    }
    let is_named = receipt.transfer.as_ref().is_some_and(|body| names_own(body, grant));
    if !is_named && !saved_transfer(app, grant, receipt.id).await?.1 {
        return Err(Problem::beyond_accounts());
    }
    if receipt.salt.is_none() {
        let message = "a receipt of that age shows every firm's total, so it needs a token with \
                       no `accounts`";
        return Err(Problem::new(ErrorCode::Forbidden, message));
    }
    Ok(())
}

/// Those of `inputs` that are another account's, and that `answer` rests on.
async fn others_entries(
    app: &App,
    grant: &Grant,
    inputs: &[EntryId],
    answer: Answer,
) -> Result<Vec<EntryId>> {
    match answer {
        Answer::Rejected(Rejection::Spent { by }) => {
            let (rival, is_own) = saved_transfer(app, grant, by).await?;
            Ok(rival.inputs.into_iter().filter(|it| !is_own && inputs.contains(it)).collect())
        }
        // Where history is gone, only an unspent input proves this.
        Answer::Rejected(Rejection::Settled) => {
            app.read(Request::Holders { entries: inputs.into() }, |_, value| {
                let ReadValue::Holders(holders) = value else { return None };
                let is_others =
                    |holder: &Option<Address>| holder.is_some_and(|it| !grant.covers(&it));
                Some(
                    inputs
                        .iter()
                        .zip(holders)
                        .filter(|it| is_others(&it.1))
                        .map(|it| *it.0)
                        .collect(),
                )
            })
            .await
        }
        _ => Ok(Vec::new()),
    }
}

/// A saved transfer's body, and whether it names one of the accounts or spends from one.
async fn saved_transfer(app: &App, grant: &Grant, id: TransferId) -> Result<(Body, bool)> {
    let lacking = || {
        let message = "the history that shows whose that transfer is is not here: ask again";
        Problem::new(ErrorCode::NotHereYet, message)
    };
    let Answer::Saved { snapshot } = app.lookup(id).await? else { return Err(lacking()) };
    let found = app.read_history(move |db| {
        Ok(db.proven_round(snapshot)?.transfers.into_iter().find(|it| it.transfer.id() == id))
    });
    let found = found.await?.ok_or_else(lacking)?;
    let is_own = names_own(&found.transfer.body, grant)
        || super::sets_nonce(&found.transfer.body)
        || found.debits.iter().any(|it| grant.covers(&it.address));
    Ok((found.transfer.body, is_own))
}

/// A link's book does not count, as it may have other accounts' payments.
fn names_own(body: &Body, grant: &Grant) -> bool {
    let payees = body.outputs.iter().map(|output| output.address);
    let subject = body.link().map(|link| link.from).or(body.rekey().map(|rekey| rekey.account));
    let takers = body.outputs.iter().filter_map(|output| Some(output.offer.as_ref()?.taker));
    payees.chain(takers).chain(subject).any(|address| grant.covers(&address))
}
