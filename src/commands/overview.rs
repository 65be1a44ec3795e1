mod heads;
mod row;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::{Path, State};
use axum::{Json, Router, routing::get};
use futures_util::future::join_all;
use headwater_client::api::{ApiError, ErrorCode, LastHour, SummarizedStatus};
use headwater_http::problem::{self, Problem};
use headwater_http::{Scope, Server};
use serde::Serialize;
use tokio::sync::watch;

use self::heads::{Head, HeadList, News};
use crate::output::Output;

const POLL_GAP: Duration = Duration::from_secs(2);

type Followed = (Arc<Head>, watch::Receiver<News>);
type Newest = Arc<[Followed]>;

/// Show all the heads that you list, the worst first: in a table, or on a page.
#[derive(clap::Args)]
pub struct Args {
    /// Lists the heads.
    #[arg(default_value = "heads.toml")]
    file: PathBuf,
    /// Keep asking, and serve a page at the address in the file's `[api]` table.
    #[arg(long)]
    serve: bool,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let list = HeadList::read(&args.file)?;
    super::block_on(async {
        if args.serve {
            return serve(list, out).await;
        }
        let rows = row::worst_first(join_all(list.heads.iter().map(Head::ask)).await.iter());
        out.result(&rows, row::table(&rows));
        Ok(())
    })
}

async fn serve(list: HeadList, out: Output) -> Result<()> {
    let stop = super::stop_signal()?;
    let api = list.api.context("--serve needs an `[api]` table, with `listen` and `tokens`")?;
    let server = Server::bind(&api).await.context("`api`")?;
    server.reload_from(list.settings, &[])?;
    // Each head is asked by a task of its own, so that a silent one delays no other.
    let newest: Newest = join_all(list.heads.into_iter().map(follow)).await.into();
    let data = Router::new()
        .route("/v1/heads", get(rows))
        .route("/v1/heads/{place}", get(details))
        .route("/v1/heads/{place}/last-hour", get(last_hour));
    let data = server.access().guard(Scope::Read, data.with_state(newest));
    let router = problem::with_fallbacks(headwater_server::overview_page().merge(data));
    let url = server.url();
    out.result(&serde_json::json!({ "url": url }), format_args!("The overview is at {url}"));
    server.serve(router, stop).await;
    Ok(())
}

async fn rows(State(newest): State<Newest>) -> Json<Vec<row::Row>> {
    Json(row::worst_first(newest.iter().map(|(_, news)| news.borrow())))
}

#[derive(Serialize)]
struct Details {
    listed_as: String,
    #[serde(flatten)]
    status: SummarizedStatus,
}

async fn details(
    State(newest): State<Newest>,
    Path(place): Path<String>,
) -> Result<Json<Details>, Problem> {
    let News { name, status } = &*listed_at(&newest, &place)?.1.borrow();
    let named = |error: &_| ApiError { message: format!("{name}: {error}"), ..Clone::clone(error) };
    let status = status.as_ref().map_err(|error| Problem(named(error)))?.clone().into();
    Ok(Json(Details { listed_as: name.clone(), status }))
}

/// It is asked for only while someone looks at that head's page.
async fn last_hour(
    State(newest): State<Newest>,
    Path(place): Path<String>,
) -> Result<Json<LastHour>, Problem> {
    listed_at(&newest, &place)?.0.last_hour().await.map(Json).map_err(Problem)
}

fn listed_at<'a>(newest: &'a Newest, place: &str) -> Result<&'a Followed, Problem> {
    let head = place.parse().ok().and_then(|place: usize| newest.get(place));
    head.ok_or_else(|| Problem::new(ErrorCode::NotFound, "no such head is listed"))
}

async fn follow(head: Head) -> Followed {
    let (newest, receiver) = watch::channel(head.ask().await);
    let head = Arc::new(head);
    let followed = (head.clone(), receiver);
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(POLL_GAP).await;
            newest.send_replace(head.ask().await);
        }
    });
    followed
}
