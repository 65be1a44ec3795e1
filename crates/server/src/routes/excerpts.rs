//! The rounds that concern one party, for statements.

use axum::{Json, extract::State, routing::get};
use headwater_api::{ExcerptsQuery, MAX_LIMIT, Mentions, MentionsQuery};
use headwater_store::Party;

use super::snapshots::saved_through;
use crate::addresses::in_head;
use crate::app::{Routes, Shared};
use crate::extract::Query;
use crate::problem::{Problem, Result};

pub fn routes() -> Routes {
    Routes::new().route("/v1/mentions", get(mentions)).route("/v1/excerpts", get(excerpts))
}

async fn mentions(
    State(app): Shared,
    Query(query): Query<MentionsQuery>,
) -> Result<Json<Mentions>> {
    let MentionsQuery { address, owner, sub_accounts, after, last } = query;
    let party = match (address.map(|it| in_head(it, app.head)).transpose()?, owner) {
        (Some(it), None) if sub_accounts && !it.is_sub_account() => Party::Account(it),
        (Some(it), None) => Party::Address(it),
        (None, Some(it)) => Party::Owner(it),
        _ => return Err(Problem::bad_request("give one of `address` and `owner`")),
    };
    saved_through(&app, last).await?;
    let rounds = after.min(last) + 1..last + 1;
    let (snapshots, end) =
        app.read_history(move |db| db.mentions(party, rounds.clone(), MAX_LIMIT)).await?;
    Ok(Json(Mentions { snapshots, next: end - 1 }))
}

async fn excerpts(
    State(app): Shared,
    Query(ExcerptsQuery { snapshots }): Query<ExcerptsQuery>,
) -> Result<Vec<u8>> {
    let is_sound = (1..=MAX_LIMIT).contains(&snapshots.len())
        && snapshots[0] > 0
        && snapshots.is_sorted_by(|a, b| a < b);
    if !is_sound {
        return Err(Problem::bad_request(format!(
            "`snapshots` must be 1 to {MAX_LIMIT} rising numbers above 0"
        )));
    }
    let at = saved_through(&app, snapshots[snapshots.len() - 1]).await?;
    Ok(app.read_page(move |db| db.excerpts(&snapshots, at), Vec::len).await?.page)
}
