//! A firm's end of its webhook, which takes its time over each post.

use std::sync::Arc;
use std::time::Duration;

use axum::{Json, Router, extract::DefaultBodyLimit};
use parking_lot::Mutex;
use serde::Deserialize;

use super::Firms;
use crate::run::Clock;

#[derive(Deserialize)]
struct Post {
    data: Option<Item>,
    #[serde(default)]
    events: Vec<Post>,
}

#[derive(Deserialize)]
struct Item {
    sub: Option<u32>,
    reference: Option<String>,
    snapshot: u64,
}

pub async fn serve(firms: Arc<Firms>, firm: usize, clock: Clock) {
    let listener = firms.all[firm].listener.lock().take();
    let Some((listener, webhook)) = listener.zip(firms.settings.webhook.clone()) else { return };
    // The account's own posts and its sub-accounts' each have an order.
    let newest = Arc::new(Mutex::new([0; 2]));
    let receive = async move |Json(Post { data, events }): Json<Post>| {
        tokio::time::sleep(Duration::from_secs_f64(webhook.takes_ms / 1e3)).await;
        for item in data.into_iter().chain(events.into_iter().filter_map(|it| it.data)) {
            let number = item.reference.and_then(|it| it.parse::<usize>().ok());
            let Some(number) = number.filter(|it| firms.orders.all[*it].firm_of(1) == firm) else {
                continue;
            };
            let newest = &mut newest.lock()[usize::from(item.sub.is_some())];
            let posted_us = &mut firms.outcomes[number].lock().posted_us;
            if posted_us.is_none() && std::mem::replace(newest, item.snapshot) > item.snapshot {
                firms.breach(format!("order {number} was posted after a later one"));
            }
            posted_us.get_or_insert(clock.now_us());
        }
    };
    let router = Router::new().fallback(receive).layer(DefaultBodyLimit::disable());
    let _ = axum::serve(listener, router).await;
}
