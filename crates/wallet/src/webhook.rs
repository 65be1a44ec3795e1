//! Posts each incoming payment to the firm's own service, in order and at least once. Requests are
//! signed as the Standard Webhooks specification says.

mod batch_size;
mod delivered;
mod post;
mod postings;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::future::join_all;
use headwater_book::Standing;
use headwater_client::api::MAX_LIMIT;
use headwater_files::read_secret;
use headwater_http::{Endpoints, ServiceUrl, read_reply, retry::Retry};
use headwater_store::{Cursor, Lens};
use hmac::{Hmac, KeyInit, Mac};
use parking_lot::Mutex;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, StatusCode};
use sha2::Sha256;
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, warn};

use crate::incoming::{Feed, Incoming, Part, Places, first_kept};
use crate::report::LONG_READ;
use crate::state::ServiceState;
use crate::{Node, Time};

use batch_size::BatchSize;
pub use delivered::Delivered;
use post::Post;
use postings::Posting;

const LEAST_SECRET_BYTES: usize = 24;
const TIMEOUT: Duration = Duration::from_secs(15);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const MAX_REPLY_BYTES: usize = 1 << 20;
/// A reply's body is read only to keep its connection. After one that takes longer than this, none is
/// waited for until the pause is over.
const BODY_PATIENCE: Duration = Duration::from_secs(1);
const BODY_PAUSE: Duration = Duration::from_secs(600);
const FEED_WAIT: Duration = Duration::from_secs(5);
/// Between savings of the cursors, and between looks at whether this wallet is the one that pays.
const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Webhook {
    endpoints: Endpoints,
    url: ServiceUrl,
    signer: Hmac<Sha256>,
    pub has_sub_accounts: bool,
    pub lens: Lens,
    has_batches: bool,
    reads_bodies_from: Arc<Mutex<Instant>>,
}

#[derive(Debug, thiserror::Error)]
#[error("it answers 413 Payload Too Large")]
struct TooLarge;

/// Ends when the core does.
pub async fn deliver_all(service: &ServiceState) {
    let accounts = join_all(service.accounts.keys().map(|name| deliver(service, name)));
    tokio::select! {
        _ = accounts => {}
        () = service.delivered.keep_saving() => {}
    }
}

/// As [`Retry::check`], and the status shows an error until the next page or post gets through.
async fn check<T>(
    (service, name): (&ServiceState, &str),
    retry: &mut Retry,
    result: Result<T>,
) -> Option<T> {
    if let Err(why) = &result {
        service.delivered.postings.note_trouble(name, format!("{why:#}"));
    }
    retry.check(result).await
}

/// Only the wallet that pays posts. The status says why this one does not.
async fn is_paying((service, name): (&ServiceState, &str)) -> Option<bool> {
    let postings = &service.delivered.postings;
    let standing = service.core.inspect(|it| it.standing()).await?;
    match standing {
        Standing::Current => postings.change(name, |_| {}),
        Standing::StandingBy => postings.leave_to_partner(name),
        Standing::CatchingUp | Standing::Barred(_) => postings.change(name, Posting::lose_sight),
    }
    Some(standing == Standing::Current)
}

async fn deliver(service: &ServiceState, name: &str) -> Option<()> {
    let (of, mut size) = ((service, name), BatchSize::new());
    let (mut reading, mut complaint) = (Retry::new("the feed", INTERVAL), String::new());
    let (delivered, postings) = (&service.delivered, &service.delivered.postings);
    'pages: loop {
        if !is_paying(of).await? {
            sleep(INTERVAL).await;
            continue;
        }
        let webhook = service.webhook()?;
        let (lens, parts) = (webhook.lens, webhook.parts());
        let part = if webhook.has_sub_accounts { Part::All } else { Part::Own };
        let Some(feed) = check(of, &mut reading, Feed::of(service, name, part, lens).await).await
        else {
            continue;
        };
        let listed = feed.sources.iter().map(|it| it.0).chain(feed.left_out.iter().copied());
        let least =
            |address| parts.iter().map(|part| delivered.least((address, *part), lens)).min();
        let known = listed.filter_map(|it| Some((it, least(it)??)));
        let mut places = Places::new(Cursor::default(), known);
        feed.meet(&mut places);
        let page = feed.read(&mut places, MAX_LIMIT, FEED_WAIT).await;
        let from = places.least(&feed.sources);
        if let Some(kept @ Cursor { snapshot: first, .. }) =
            page.as_ref().err().and_then(first_kept)
            && kept > from
        {
            // It also proves that the head has got so far.
            let members = &service.core.members;
            let date =
                |it: Node| async move { members.verifier.time_before(&it.client, first).await };
            let Some(until_ms) = check(of, &mut reading, members.ask(date).await).await else {
                continue;
            };
            error!(
                account = name,
                first, "what came in before this snapshot is not posted: that history is gone"
            );
            let account = (name, service.accounts[name].address);
            let gap = Incoming::gap(account, from, (first, Time(until_ms)), members.head);
            if post_first(of, lens, &[gap], &mut size).await.is_some() {
                delivered.advance(&feed.sources, parts, lens, kept);
            }
            continue;
        }
        let Some(page) = check(of, &mut reading, page).await else { continue };
        let why = match feed.left_out.first() {
            _ if page.is_far_behind => LONG_READ.into(),
            Some(former) => format!(
                "the wallet cannot tell which payments to {former} were the firm's, so it leaves some out: credit them from a statement"
            ),
            None => String::new(),
        };
        if std::mem::replace(&mut complaint, why) != complaint && !complaint.is_empty() {
            warn!(account = name, "{complaint}");
        }
        let trouble = Some(complaint.clone()).filter(|it| !it.is_empty());
        postings.change(name, |it| it.trouble.clone_from(&trouble));
        if !is_paying(of).await? {
            continue;
        }
        // The partner may have posted some meanwhile.
        let mut payments = page.payments;
        payments.retain(|item| !delivered.has(item));
        let mut rest = &payments[..];
        while let Some(first) = rest.first() {
            postings
                .change(name, |it| (it.through_ms, it.trouble) = (first.time.0, trouble.clone()));
            let Some(count) = post_first(of, lens, rest, &mut size).await else { continue 'pages };
            let posted = rest.split_off(..count)?;
            delivered.advance(&feed.sources, parts, lens, posted.last()?.at.after());
        }
        delivered.advance(&feed.sources, parts, lens, page.next);
        postings.change(name, |it| {
            it.trouble = trouble;
            match page.caught_up {
                true => it.through_ms = Time::now().0 + FEED_WAIT.as_millis() as u64,
                false => it.lose_sight(),
            }
        });
    }
}

/// Until the receiver has taken one post. Returns how many of the payments it had, or None once
/// the webhook asks for other items than the `lens` that they were read through.
async fn post_first(
    of @ (service, name): (&ServiceState, &str),
    lens: Lens,
    payments: &[Incoming],
    size: &mut BatchSize,
) -> Option<usize> {
    let mut retry = Retry::new("the webhook", LONGEST_PAUSE);
    loop {
        let webhook = service.webhook().filter(|it| it.lens == lens)?;
        let most = if webhook.has_batches { size.most() } else { 1 };
        service.delivered.postings.change(name, |it| it.batch_size = Some(most));
        let payments = &payments[..payments.len().min(most)];
        let post = if webhook.has_batches { Post::batch(payments) } else { Post::of(&payments[0]) };
        let (count, start) = (post.count, Instant::now());
        let posted = webhook.post(post, &service.delivered).await;
        if count > 1 && posted.as_ref().is_err_and(|error| error.is::<TooLarge>()) {
            size.note_too_large(count);
            continue;
        }
        match posted {
            Ok(()) => size.note_taken(),
            Err(_) => size.note_failed(count, start.elapsed()),
        }
        if check(of, &mut retry, posted).await.is_some() {
            return Some(count);
        }
    }
}

impl Webhook {
    pub fn new(
        url: &ServiceUrl,
        secret_file: &Path,
        ca_file: Option<&Path>,
        (has_sub_accounts, lens, has_batches): (bool, Lens, bool),
    ) -> Result<Self> {
        let text = read_secret(secret_file)?;
        // `openssl` and `base64` break long lines.
        let text: String = text.split_whitespace().collect();
        let secret = BASE64_STANDARD.decode(text.trim_start_matches("whsec_")).unwrap_or_default();
        ensure!(
            secret.len() >= LEAST_SECRET_BYTES,
            "{} needs at least {LEAST_SECRET_BYTES} bytes in Base64, as from `openssl rand -base64 32`",
            secret_file.display()
        );
        let endpoints = Endpoints::new(url.origin()?, ca_file)?;
        Ok(Self {
            endpoints,
            url: url.into(),
            signer: Hmac::new_from_slice(&secret)?,
            has_sub_accounts,
            lens,
            has_batches,
            reads_bodies_from: Arc::new(Instant::now().into()),
        })
    }

    /// Each has a place of its own, so that sub-accounts that are added later start at their first payment.
    pub fn parts(&self) -> &'static [Part] {
        &[Part::Own, Part::SubAccounts][..1 + usize::from(self.has_sub_accounts)]
    }

    async fn post(&self, Post { id, body, count }: Post, delivered: &Delivered) -> Result<()> {
        // One address at a time, so that posts stay in order.
        let endpoint = self.endpoints.current().await;
        let seconds = Time::now().0 / 1000;
        let signature = self
            .signer
            .clone()
            .chain_update(format!("{id}.{seconds}."))
            .chain_update(&body)
            .finalize();
        let request = (self
            .url
            .request(&endpoint.http(), Method::POST)
            .timeout(TIMEOUT)
            .header(CONTENT_TYPE, "application/json"))
        .header("webhook-id", id)
        .header("webhook-timestamp", seconds)
        .header(
            "webhook-signature",
            format!("v1,{}", BASE64_STANDARD.encode(signature.into_bytes())),
        );
        // The URL may hold a secret, and errors are logged.
        let request = &request.body(body).build().map_err(reqwest::Error::without_url)?;
        let send = |to: Arc<headwater_http::Endpoint>| async move {
            let request = request.try_clone().expect("its body is in memory");
            let reply = to.http().execute(request).await.map_err(reqwest::Error::without_url)?;
            let status = reply.status();
            if Instant::now() >= *self.reads_bodies_from.lock()
                && timeout(BODY_PATIENCE, read_reply(reply, MAX_REPLY_BYTES)).await.is_err()
            {
                *self.reads_bodies_from.lock() = Instant::now() + BODY_PAUSE;
            }
            reqwest::Result::Ok(status)
        };
        let status =
            endpoint.ask(TIMEOUT, send, |it| it.as_ref().is_ok_and(|it| it.is_success())).await;
        let is_taken = status.as_ref().is_ok_and(|status| status.is_success());
        if is_taken {
            delivered.posted.fetch_add(count as u64, Relaxed);
        } else {
            delivered.failures.fetch_add(1, Relaxed);
            self.endpoints.leave(&endpoint);
        }
        let status = status?;
        ensure!(status != StatusCode::PAYLOAD_TOO_LARGE, TooLarge);
        ensure!(is_taken, "it answers {status}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use headwater_files::{Readers, replace};

    use super::*;

    #[test]
    fn a_secret_is_the_same_however_its_lines_are_broken() {
        let (folder, text) = (tempfile::tempdir().unwrap(), BASE64_STANDARD.encode([7; 64]));
        let file = folder.path().join("secret");
        let [whole, broken, windows] = ["", "\n", "\r\n"].map(|end| {
            let lines = format!("{}{end}{}{end}", &text[..64], &text[64..]);
            replace(&file, lines, Readers::OwnerOnly).unwrap();
            Webhook::new(&"http://127.0.0.1:1".into(), &file, None, (false, Lens::ALL, false))
                .unwrap()
                .signer
                .finalize()
                .into_bytes()
        });
        assert_eq!([broken, windows], [whole; 2]);
    }

    #[tokio::test]
    async fn replies_whose_bodies_never_end_are_waited_for_only_once() {
        let (folder, (seen, mut bodies)) =
            (tempfile::tempdir().unwrap(), tokio::sync::mpsc::unbounded_channel());
        let reply = async move || {
            let (body, chunks) = tokio::sync::oneshot::channel::<Vec<u8>>();
            seen.send(body).unwrap();
            axum::body::Body::from_stream(futures_util::stream::once(chunks))
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        let router = axum::Router::new().route("/", axum::routing::post(reply));
        tokio::spawn(axum::serve(listener, router).into_future());
        let file = folder.path().join("secret");
        replace(&file, BASE64_STANDARD.encode([7; 32]), Readers::OwnerOnly).unwrap();
        let webhook = Webhook::new(&url.as_str().into(), &file, None, (false, Lens::ALL, false));
        let (webhook, delivered) =
            (webhook.unwrap(), Delivered::read(folder.path(), &mut Vec::new()).unwrap());
        let posting = async {
            for _ in 0..100 {
                let post = Post { id: "a".into(), body: Vec::new(), count: 1 };
                webhook.post(post, &delivered).await.unwrap();
            }
        };
        // With even a second's wait for each, they could not all be posted.
        tokio::time::timeout(Duration::from_secs(90), posting).await.expect("the posts go on");
        assert!(bodies.recv().await.is_some());
    }
}
