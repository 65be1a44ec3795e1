//! The connection to one member at a time: transfers out; answers and status in.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use headwater_client::api::{Condition, ServerFrame};
use headwater_client::wallet::valid_heights;
use headwater_format::Answer;
use headwater_http::retry::Backoff;
use headwater_wallet_engine::{Event, HeadStatus};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::core::Handle;

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// A member that is not saving is kept this long if there are others.
const SHORTEST_TURN: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Default)]
pub struct LinkState {
    /// The index of the member in use.
    pub member: Option<usize>,
    pub condition: Option<Condition>,
    pub saved: u64,
    /// Why the last member was left, and whether waiting could help.
    pub complaint: Option<(String, bool)>,
}

type Outgoing = mpsc::UnboundedReceiver<Vec<(u64, Bytes)>>;

/// Takes the members in turn, for ever.
pub async fn keep_linked(core: Handle, mut outgoing: Outgoing, state: watch::Sender<LinkState>) {
    let mut complaints = vec![String::new(); core.members.count()];
    let mut backoff = Backoff::new(LONGEST_PAUSE);
    for index in (0..complaints.len()).cycle() {
        let Err(error) =
            use_member(&core, index, &mut outgoing, &state, &mut complaints[index]).await;
        let why = format!("{error:#}");
        if complaints[index] != why {
            let member = core.members.client(index).url();
            warn!(member, why, "cannot use this member now; payments are kept");
            complaints[index] = why.clone();
        }
        let may_pass = error.downcast_ref().is_none_or(headwater_client::Error::is_transient);
        state.send_replace(LinkState { complaint: Some((why, may_pass)), ..Default::default() });
        backoff.wait().await;
    }
}

async fn use_member(
    core: &Handle,
    index: usize,
    outgoing: &mut Outgoing,
    state: &watch::Sender<LinkState>,
    complaint: &mut String,
) -> Result<Infallible> {
    let (client, began) = (core.members.client(index), Instant::now());
    core.members.status_of(index).await?;
    let carrying = async {
        let (mut sender, mut receiver) = client.stream().await?;
        // The engine sends all that is still open again.
        while outgoing.try_recv().is_ok() {}
        core.tell(Event::Linked).await;
        if complaint.is_empty() {
            info!(member = client.url(), "connected");
        }
        let sending = async {
            loop {
                sender.submit(&outgoing.recv().await.context("stopping")?).await?;
            }
        };
        let receiving = async {
            // The engine resends what it hears was refused, so it hears that when the member advises.
            let mut put_off = FuturesUnordered::new();
            loop {
                let answers = tokio::select! {
                    Some(refusals) = put_off.next() => refusals,
                    frame = receiver.next() => {
                        let ServerFrame::Answers(mut answers) = frame? else { continue };
                        complaint.clear();
                        if let Some(wait) = receiver.retry_after() {
                            let refusals = answers.extract_if(.., |it| matches!(it.1, Answer::Refused(_)));
                            let refusals: Vec<_> = refusals.collect();
                            put_off.push(sleep(wait).map(|()| refusals));
                        }
                        answers
                    }
                };
                core.tell(Event::Answers(answers)).await;
            }
        };
        tokio::select! { ended = sending => ended, ended = receiving => ended }
    };
    let watching = async {
        loop {
            let status = core.members.status_of(index).await?;
            let (condition, (valid_from, valid_until)) = (status.condition, valid_heights(&status));
            let is_sound = matches!(condition, Condition::Saving | Condition::Settled);
            let may_stay = is_sound || core.members.count() == 1 || began.elapsed() < SHORTEST_TURN;
            ensure!(may_stay, "its condition is {condition:?}");
            state.send_replace(LinkState {
                member: Some(index),
                condition: Some(condition),
                saved: status.saved,
                complaint: None,
            });
            let is_settled = condition == Condition::Settled;
            core.tell(Event::Status(HeadStatus { is_settled, valid_from, valid_until })).await;
            sleep(STATUS_INTERVAL).await;
        }
    };
    tokio::select! { ended = carrying => ended, ended = watching => ended }
}
