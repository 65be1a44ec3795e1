mod heads;
mod row;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::{Json, Router, routing::get};
use futures_util::future::join_all;
use headwater_http::{Scope, Server, problem};
use tokio::sync::watch;

use self::heads::{Head, HeadList};
use self::row::Row;
use crate::output::Output;

const POLL_GAP: Duration = Duration::from_secs(2);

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
            return serve(list, &args, out).await;
        }
        let rows = row::worst_first(join_all(list.heads.iter().map(Head::ask)).await);
        out.result(&rows, row::table(&rows));
        Ok(())
    })
}

async fn serve(list: HeadList, args: &Args, out: Output) -> Result<()> {
    let stop = super::stop_signal()?;
    let api = list.api.context("--serve needs an `[api]` table, with `listen` and `tokens`")?;
    let server = Server::bind(&api).await.context("`api`")?;
    server.reload_tokens_from(&args.file)?;
    // Each head is asked by a task of its own, so that a silent one delays no other.
    let newest: Arc<[_]> = join_all(list.heads.into_iter().map(follow)).await.into();
    let rows = move || async move {
        Json(row::worst_first(newest.iter().map(|row| row.borrow().clone()).collect()))
    };
    let data = server.access().guard(Scope::Read, Router::new().route("/v1/heads", get(rows)));
    let router = problem::with_fallbacks(headwater_server::overview_page().merge(data));
    let url = server.url();
    out.result(&serde_json::json!({ "url": url }), format_args!("The overview is at {url}"));
    server.serve(router, stop).await;
    Ok(())
}

async fn follow(head: Head) -> watch::Receiver<Row> {
    let (newest, receiver) = watch::channel(head.ask().await);
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(POLL_GAP).await;
            newest.send_replace(head.ask().await);
        }
    });
    receiver
}
