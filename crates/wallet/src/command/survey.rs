//! What the book and the account say of some orders, before any of them is paid.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use headwater_book::*;
use headwater_format::{Address, Output, TransferId, encode};
use tokio::time::{sleep, timeout};

use super::{Command, PAUSE, Progress, config, for_next_head, is_over, say_corrections};
use crate::Node;
use crate::config::Remotes;
use crate::core::{Core, Handle};
use crate::journal::Store;

const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const NOT_CAUGHT_UP: &str =
    "the head is not saving, or the account's history is not read yet: run this again";

pub struct Survey {
    /// For each order. One whose id is free has [`Refusal::NotFound`].
    pub replies: Vec<Reply>,
    /// Orders with a free id, by index, each with a transfer that paid the same under another id.
    pub repeats: Vec<(usize, TransferId)>,
    /// Of the first order's asset.
    pub available: u128,
}

impl Command {
    /// Pays nobody.
    ///
    /// What was paid under `own_ids` belongs with these orders, so none of them repeats it. With
    /// None, it looks for no repeats.
    pub async fn survey(
        self,
        (from, orders): (Address, &[Request]),
        own_ids: Option<impl Iterator<Item = &str>>,
        patience: Duration,
    ) -> Result<Survey> {
        let (seeks_repeats, own_ids) = (own_ids.is_some(), own_ids.into_iter().flatten());
        let own_ids = own_ids.map(IdHash::of).collect();
        let keys: Vec<_> = orders.iter().map(|order| IdHash::of(&order.id)).collect();
        let outputs = orders.iter().map(|it| output_of(it).filter(|_| seeks_repeats));
        let ids = Vec::from_iter(keys.iter().copied().zip(outputs));
        let contents = self.open_cache(|rows| Cache::open_for(rows, &ids))?;
        let (claimed, progress) = (self.claims.look(&keys)?, Progress::new(patience, &self.say));
        let work = async |core: Handle| {
            let core = &core;
            caught_up(core, progress).await?;
            // An earlier run's payments may be saved at any time. One that the balance shows and the
            // book did not would count twice, so the book is read on to the balance's snapshot.
            let asset = orders.iter().find_map(output_of).map(|it| it.asset).unwrap_or_default();
            let ask = |it: Node| async move { Ok(it.client.in_asset(asset).balance(&from).await?) };
            let available = core.members.ask(ask).await?.amount.into();
            timeout(patience.max(LEAST_PATIENCE), core.read_book())
                .await
                .ok()
                .flatten()
                .context(NOT_CAUGHT_UP)?;
            let looks = orders.iter().map(Request::to_look);
            let found = core.request(looks.collect()).await.context("the wallet stopped")?;
            let replies: Vec<_> = (found.into_iter().zip(&keys))
                .map(|(ticket, key)| claimed.refusal(key).map_or(ticket.reply, Err))
                .collect();
            let is_free = |(index, _): &(usize, _)| replies[*index] == Err(Refusal::NotFound);
            let free = orders.iter().enumerate().filter(|it| seeks_repeats && is_free(it));
            let free =
                free.filter_map(|(index, it)| Some((index, output_of(it)?.clone()))).collect();
            let repeats = core.inspect(move |it| repeats(it.cache(), free, &own_ids)).await;
            let repeats = repeats.context("the wallet stopped")??;
            Ok(Survey { replies, repeats, available })
        };
        let say = self.say.clone();
        let keeper = Box::new(move |_: Option<&_>, effects: &Effects| {
            say_corrections(&say, effects);
            Ok(false)
        });
        let core = Core::new(config(self.signer, self.disowned), contents, keeper)?;
        let survey = core.run(Remotes::of_command(self.nodes), self.verifier, work).await?;
        let over = keys.iter().zip(&survey.replies).filter(|it| is_over(it.1));
        self.claims.claim(&Vec::from_iter(over.map(|it| *it.0)))?;
        self.claims.release(&for_next_head(orders, &survey.replies).collect())?;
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

fn output_of(request: &Request) -> Option<&Output> {
    request.action.order().map(|order| &order.output)
}

/// Each earlier payment stands for one of `outputs` at most.
fn repeats(
    cache: &Cache<Store>,
    outputs: Vec<(usize, Output)>,
    own_ids: &HashSet<IdHash>,
) -> io::Result<Vec<(usize, TransferId)>> {
    let mut alike = HashMap::new();
    for (index, output) in outputs {
        alike.entry(encode(&output)).or_insert((output, Vec::new())).1.push(index);
    }
    let mut repeats = Vec::new();
    for (output, indexes) in alike.into_values() {
        let paid = cache.payments_of(&output, |key| !own_ids.contains(key), indexes.len())?;
        repeats.extend(indexes.into_iter().zip(paid));
    }
    repeats.sort_unstable_by_key(|(index, _)| *index);
    Ok(repeats)
}
