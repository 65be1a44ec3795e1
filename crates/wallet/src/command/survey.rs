//! What history and the account say of some orders, before any of them is paid.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_format::{Output, TransferId, encode};
use headwater_wallet_engine::*;
use tokio::time::sleep;

use super::{Command, PAUSE, Progress, free_ids};
use crate::core::{Core, Handle};

const PAGE: usize = 10_000;
const NOT_CAUGHT_UP: &str =
    "the head is not saving, or the account's history is not read yet: run this again";

pub struct Survey {
    /// For each order. One whose id is free has [`Refusal::NotFound`].
    pub replies: Vec<Reply>,
    /// Orders with a free id, by index, each with a transfer that paid the same under another id.
    pub repeats: Vec<(usize, TransferId)>,
    pub available: u128,
}

impl Command {
    /// Pays nobody. It does sweep, as only that decides what an earlier run left under way.
    ///
    /// What was paid under `own_ids` belongs with these orders, so none of them repeats it.
    pub async fn survey(
        mut self,
        orders: &[Request],
        own_ids: impl Iterator<Item = &str>,
        patience: Duration,
    ) -> Result<Survey> {
        let own_ids = own_ids.map(IdHash::of).collect();
        let keys: Vec<_> = orders.iter().map(|order| IdHash::of(&order.id)).collect();
        // Any earlier payment may be one that an order repeats.
        let contents = self.open_cache(Cache::open)?;
        let (claimed, progress) = (self.claims.look(&keys)?, Progress::new(patience, &self.say));
        let work = async |core: Handle| {
            let core = &core;
            caught_up(core, progress).await?;
            let looks = orders.iter().map(|it| Request { action: Action::Look, ..it.clone() });
            let found = core.request(looks.collect()).await.context("the wallet stopped")?;
            let found = (found.into_iter().zip(&keys))
                .map(|(ticket, key)| claimed.refusal(key).map_or(ticket.reply, Err));
            let replies: Vec<_> = orders
                .iter()
                .zip(found)
                .map(|(order, reply)| order.action.checked(reply))
                .collect();
            let free = orders.iter().enumerate().filter_map(|(index, order)| match &order.action {
                Action::Pay(order) if replies[index] == Err(Refusal::NotFound) => {
                    Some((index, &order.output))
                }
                _ => None,
            });
            let repeats = repeats(core, free, &own_ids).await?;
            let available = core.inspect(|it| it.summary().accounts[0].available).await;
            Ok(Survey { replies, repeats, available: available.context("the wallet stopped")? })
        };
        let keeper = Box::new(|_: &mut _, _: &Effects| Ok(()));
        let core = Core::new(Role::Command, vec![self.signer], contents, keeper)?;
        let survey = core.run(vec![self.client], self.head, work).await?;
        self.claims.release(&free_ids(&keys, &survey.replies, |_| false))?;
        Ok(survey)
    }
}

async fn caught_up(core: &Handle, mut progress: Progress<'_>) -> Result<()> {
    while core.inspect(|it| it.standing()).await == Some(Standing::CatchingUp) {
        if let Some((complaint, false)) = core.members.link.borrow().complaint.clone() {
            bail!(complaint);
        }
        ensure!(progress.goes_on(core).await, NOT_CAUGHT_UP);
        sleep(PAUSE).await;
    }
    Ok(())
}

async fn repeats(
    core: &Handle,
    outputs: impl DoubleEndedIterator<Item = (usize, &Output)>,
    own_ids: &HashSet<IdHash>,
) -> Result<Vec<(usize, TransferId)>> {
    let mut unmatched: HashMap<_, Vec<_>> = HashMap::new();
    for (index, output) in outputs.rev() {
        unmatched.entry(encode(output)).or_default().push(index);
    }
    let mut repeats = Vec::new();
    let mut next = (!unmatched.is_empty()).then_some(Place::FIRST);
    while let Some(first) = next {
        let page = core.inspect(move |wallet| wallet.list(first, PAGE + 1)).await;
        let mut page = page.context("the wallet stopped")??;
        next = page.get(PAGE).map(|(place, ..)| *place);
        page.truncate(PAGE);
        for (place, _, Report { order, state, .. }) in page {
            if let (Some(order), State::Ended { ending: Ending::Saved(transfer), .. }) =
                (order, state)
                && !own_ids.contains(&place.key)
                && let Some(index) = unmatched.get_mut(&encode(&order.output)).and_then(Vec::pop)
            {
                repeats.push((index, transfer));
            }
        }
    }
    repeats.sort_unstable_by_key(|(index, _)| *index);
    Ok(repeats)
}
