//! Stores that speak S3, and the gateways in front of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::IntoResponse;
use headwater_client::api::SnapshotsQuery;
use headwater_devnet::Signal;

use super::versions::Versions;
use super::*;

/// The least of S3: it has no bulk delete, and checks only the access key's id. As with Object Lock, an
/// upload needs a checksum.
#[derive(Default)]
pub struct PlainS3 {
    key_id: &'static str,
    pub objects: BTreeMap<String, Bytes>,
    outage: Option<Outage>,
    /// This object is listed, and cannot be read.
    cold: Option<String>,
    /// Nor can any object of the index.
    is_index_cold: bool,
    /// It happens once, just before a part with that key is written.
    on_next_part: Option<fn(&mut Self, &str)>,
    /// If set, the later page of each listing is refused once. Has the prefixes that are due one.
    refused: Option<BTreeSet<String>>,
    /// Each page of a listing names a next one.
    is_endless: bool,
    pub versions: Option<Versions>,
}

/// A gateway's own reply to each request whose path ends in `suffix`.
#[derive(Clone, Copy, Debug)]
struct Outage {
    suffix: &'static str,
    status: StatusCode,
    page: &'static str,
}

async fn answer_as_s3(
    State(s3): State<Arc<Mutex<PlainS3>>>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    Query(query): Query<BTreeMap<String, String>>,
    body: Bytes,
) -> impl IntoResponse {
    let (mut s3, path) = (s3.lock().unwrap(), uri.path().trim_start_matches("/books/"));
    let stamp = [("etag", "\"1\""), ("last-modified", "Wed, 01 Jan 2020 00:00:00 GMT")];
    if let Some(outage) = s3.outage.filter(|it| path.ends_with(it.suffix)) {
        return (outage.status, stamp, outage.page).into_response();
    }
    if let Some((refused, prefix)) = s3.refused.as_mut().zip(query.get("prefix"))
        && !refused.remove(prefix)
        && query.contains_key("continuation-token")
    {
        refused.insert(prefix.clone());
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    }
    if s3.cold.as_deref() == Some(path) || (s3.is_index_cold && path.contains("/index/")) {
        return StatusCode::FORBIDDEN.into_response();
    }
    if let Some(event) =
        s3.on_next_part.take_if(|_| method == Method::PUT && path.ends_with(".part"))
    {
        event(&mut s3, path);
    }
    let PlainS3 { versions, objects, is_endless, .. } = &mut *s3;
    if let Some(reply) = versions.as_mut().and_then(|it| it.answer(objects, &method, path, &query))
    {
        return reply;
    }
    if *is_endless && query.contains_key("prefix") {
        let page = "<NextContinuationToken>a b+c</NextContinuationToken>";
        return format!("<ListBucketResult>{page}</ListBucketResult>").into_response();
    }
    let is_allowed = headers["authorization"].to_str().unwrap().contains(s3.key_id);
    let found = match (method, query.get("prefix")) {
        _ if !is_allowed => Err(StatusCode::FORBIDDEN),
        (Method::PUT, _) if !headers.contains_key("x-amz-checksum-sha256") => {
            Err(StatusCode::BAD_REQUEST)
        }
        (Method::GET, Some(prefix)) => {
            let row = |(key, bytes): (&String, &Bytes)| {
                let (size, time) =
                    (bytes.len(), "<LastModified>2020-01-01T00:00:00Z</LastModified>");
                format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}</Contents>")
            };
            let page = match query.get("continuation-token") {
                // The first page has only what a stranger's script has left.
                None => {
                    let strays = ["/note.txt", "../x", "%01"].map(|it| format!("{prefix}{it}"));
                    let rows = strays.map(|key| row((&key, &Bytes::new()))).concat();
                    format!("{rows}<NextContinuationToken>a b+c</NextContinuationToken>")
                }
                Some(token) => {
                    assert_eq!(token, "a b+c");
                    s3.objects.iter().filter(|(key, _)| key.starts_with(prefix)).map(row).collect()
                }
            };
            Ok(format!("<ListBucketResult>{page}</ListBucketResult>").into())
        }
        (Method::GET, None) => s3.objects.get(path).cloned().ok_or(StatusCode::NOT_FOUND),
        (Method::PUT, _) => Ok(s3.objects.insert(path.into(), body)).map(|_| Bytes::new()),
        (Method::DELETE, _) => Ok(s3.objects.remove(path)).map(|_| Bytes::new()),
        _ => Err(StatusCode::NOT_IMPLEMENTED),
    };
    let range = headers.get("range").and_then(|it| it.to_str().ok()?[6..].split_once('-'));
    if let (Ok(bytes), Some((first, last))) = (&found, range) {
        let extent = [("content-range", format!("bytes {first}-{last}/{}", bytes.len()))];
        let bytes = bytes.slice(first.parse::<usize>().unwrap()..=last.parse().unwrap());
        return (StatusCode::PARTIAL_CONTENT, stamp, extent, bytes).into_response();
    }
    (stamp, found).into_response()
}

pub async fn start_s3(key_id: &'static str) -> (Arc<Mutex<PlainS3>>, u16) {
    let s3 = Arc::new(Mutex::new(PlainS3 { key_id, ..Default::default() }));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    let routes = axum::Router::new().fallback(answer_as_s3).layer(DefaultBodyLimit::disable());
    tokio::spawn(axum::serve(listener, routes.with_state(s3.clone())).into_future());
    (s3, port)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_key_is_taken_at_a_hangup_and_objects_are_deleted_one_by_one() {
    let (s3, port) = start_s3("renewed").await;
    let mut pair =
        Pair::start(|at| format!("[history]\nkeep_days = 1e-8\n{}", s3_at(port, at))).await;
    let has_first = || s3.lock().unwrap().objects.keys().any(|key| starts_at_1(Path::new(key)));

    pair.wait_for_trouble("403").await;
    for (key, trouble) in [("renewed", "old key stays"), ("renewed another-secret", "")] {
        fs::write(pair.net.folder(member(0)).join("s3.key"), key).unwrap();
        pair.net.member(member(0)).signal(Signal::HUP);
        let is_so = |it: &HistoryStatus| match trouble {
            "" => it.troubles.is_empty(),
            _ => it.troubles.iter().any(|it| it.contains(trouble)),
        };
        wait_for_history(&pair.net, 0, is_so).await;
    }
    pair.trade_until(|pair| pair.has_first(0, ".part")).await;
    pair.until(has_first).await;
    pair.trade_until(|_| !has_first()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateways_page_makes_no_history_gone() {
    let (s3, port) = start_s3("tester").await;
    let mut pair =
        Pair::start(|at| format!("[history]\nkeep_days = 30\n{}", s3_at(port, at))).await;
    pair.outgrow_the_logs().await;
    pair.trade_until(|pair| pair.has_first(0, ".stored") && !pair.has_first(0, ".part")).await;
    pair.net.member(member(1)).kill();
    let (client, (transfer, snapshot)) = (pair.net.client(member(0)).unwrap(), &pair.first);
    let page = "<html><body><p>Back soon.</p></body></html>";
    for outage in [
        Outage { suffix: "", status: StatusCode::OK, page },
        Outage { suffix: "", status: StatusCode::OK, page: "" },
        Outage { suffix: ".part", status: StatusCode::OK, page },
        Outage { suffix: ".part", status: StatusCode::NOT_FOUND, page },
    ] {
        s3.lock().unwrap().outage = Some(outage);
        // It then has no part in memory, and checks the store at once.
        pair.restart();
        pair.wait_for_trouble("the object store fails").await;
        let lost = files_in(&pair.net.data_folder(member(0)).join("history"), ".lost");
        assert!(lost.is_empty(), "{outage:?}: {lost:?}");
        pair.wait_for_trouble("listing").await;
    }
    s3.lock().unwrap().outage = None;
    let ask = || async {
        let answer = client.lookup(transfer.id()).await?;
        assert_ne!(answer, Answer::Forgotten);
        answer.is_final().then_some(answer).context("the store is not back yet")
    };
    assert_eq!(wait_for(None, ask).await.unwrap(), Answer::Saved { snapshot: *snapshot });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_goes_on_from_a_page_that_was_refused() {
    let (s3, port) = start_s3("tester").await;
    let mut pair = Pair::start(|at| s3_at(port, at)).await;
    pair.store_all_that_the_logs_lack().await;
    s3.lock().unwrap().refused = Some(BTreeSet::new());
    pair.lose_all_but_the_store();
    pair.assert_remembers(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_object_that_cannot_be_read_holds_up_no_repair_of_a_later_one() {
    let (s3, port) = start_s3("tester").await;
    let mut pair = Pair::start(|at| s3_at(port, at)).await;
    pair.trade_until(|pair| pair.left().len() >= 2).await;
    let key_of =
        |name: &String| s3.lock().unwrap().objects.keys().find(|it| it.ends_with(name)).cloned();
    let left = pair.left();
    let [cold, lost] = [&left[0], &left[1]].map(|name| key_of(name).unwrap());
    s3.lock().unwrap().cold = Some(cold);
    let client = pair.net.client(member(0)).unwrap();
    let _ = client.lookup(pair.first.0.id()).await;
    pair.wait_for_trouble("403").await;

    s3.lock().unwrap().objects.remove(&lost);
    let first: u64 = left[1][..12].parse().unwrap();
    let is_stored_again = || async {
        let _ = client
            .rounds(SnapshotsQuery { after: Some(first - 1), limit: Some(1), wait_ms: None })
            .await;
        let start = format!("/{first:012}-");
        ensure!(
            s3.lock()
                .unwrap()
                .objects
                .keys()
                .any(|it| it.contains(&start) && it.ends_with(".part"))
        );
        Ok(())
    };
    wait_for(None, is_stored_again).await.unwrap();
    // A small part also comes back as a stand-in, with no repair.
    wait_for_log(pair.net.member(member(0)), &format!("{} is gone or damaged", left[1])).await;
    pair.wait_for_trouble("403").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_part_that_cannot_be_read_holds_up_no_later_volume() {
    let (s3, port) = start_s3("tester").await;
    let mut pair = Pair::start(|at| s3_at(port, at)).await;
    // A volume takes several parts, and reads its first one.
    pair.trade_until(|pair| pair.has_first(0, ".part")).await;
    pair.until(|| pair.has_first(0, ".stored")).await;
    let first = s3.lock().unwrap().objects.keys().find(|it| starts_at_1(Path::new(it))).cloned();
    s3.lock().unwrap().cold = first;
    pair.trade(1500).await;
    let history = pair.net.data_folder(member(0)).join("history");
    pair.until(|| !files_in(&history, ".volume").is_empty()).await;
    assert!(!pair.has_first(0, ".volume"), "the part was read before it was cold");
    pair.wait_for_trouble("403").await;

    s3.lock().unwrap().cold = None;
    pair.until(|| pair.has_first(0, ".volume")).await;
    pair.assert_remembers(0).await;
}

/// The keys that end so, in order.
fn keys(s3: &Mutex<PlainS3>, suffix: &str) -> Vec<String> {
    s3.lock().unwrap().objects.keys().filter(|it| it.ends_with(suffix)).cloned().collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_part_that_cannot_be_read_holds_up_no_later_upload() {
    let (s3, port) = start_s3("tester").await;
    s3.lock().unwrap().on_next_part = Some(|s3, key| s3.cold = Some(key.into()));
    let mut pair = Pair::start(|at| s3_at(port, at)).await;
    let history = pair.net.data_folder(member(0)).join("history");
    pair.trade_until(|_| files_in(&history, ".part").len() >= 3).await;
    pair.until(|| keys(&s3, ".part").len() >= 3).await;
    s3.lock().unwrap().cold = None;
    pair.until(|| pair.has_first(0, ".stored")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_part_that_cannot_be_read_holds_up_no_restore_of_older_ones() {
    let (s3, port) = start_s3("tester").await;
    let mut pair = Pair::start(|at| s3_at(port, at)).await;
    pair.trade_until(|pair| pair.left().len() >= 3).await;
    pair.store_all_that_the_logs_lack().await;
    pair.net.member(member(0)).kill();
    let cold = keys(&s3, ".part").into_iter().nth(2);
    s3.lock().unwrap().objects.retain(|key, _| !key.contains("/index/"));
    s3.lock().unwrap().cold = cold;
    pair.lose_all_but_the_store();
    let (client, saved) = (pair.net.client(member(0)).unwrap(), pair.first.1);
    let is_found = || async {
        let answer = client.on_its_word().lookup(pair.first.0.id()).await?;
        ensure!(answer == Answer::Saved { snapshot: saved }, "{answer:?}");
        Ok(())
    };
    wait_for(Some(pair.net.member(member(0))), is_found).await.unwrap();
    pair.wait_for_trouble("403").await;
    assert_eq!(client.status().await.unwrap().member.history_from, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_volume_that_cannot_be_read_hides_no_loss_of_a_later_part() {
    let (s3, port) = start_s3("tester").await;
    let mut pair = Pair::start(|at| s3_at(port, at)).await;
    let history = pair.net.data_folder(member(0)).join("history");
    pair.trade_until(|pair| {
        pair.has_first(0, ".volume") && !files_in(&history, ".stored").is_empty()
    })
    .await;
    let newest = || files_in(&history, ".stored").into_iter().max();
    let is_past_volumes = |_: &_| newest_in(&history, ".stored") > newest_in(&history, ".volume");
    pair.trade_until(is_past_volumes).await;
    pair.net.member(member(0)).kill();
    let lost = name(&newest().unwrap().with_extension("part")).to_owned();
    s3.lock().unwrap().objects.retain(|key, _| !key.ends_with(&lost));
    s3.lock().unwrap().is_index_cold = true;
    pair.restart();
    wait_for_log(pair.net.member(member(0)), &format!("{lost} is gone or damaged")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_that_takes_the_stores_place_during_an_upload_is_not_adopted() {
    let (s3, port) = start_s3("tester").await;
    let mut pair = Pair::start(|at| s3_at(port, at)).await;
    pair.until(|| !keys(&s3, "manifest.json").is_empty()).await;
    s3.lock().unwrap().on_next_part = Some(|s3, _| s3.objects.clear());
    pair.trade_until(|pair| pair.has_first(0, ".part")).await;
    pair.wait_for_trouble("not the store").await;
    assert_eq!(keys(&s3, "").len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_that_never_ends_is_a_trouble() {
    let (s3, port) = start_s3("tester").await;
    s3.lock().unwrap().is_endless = true;
    Pair::start(|at| s3_at(port, at)).await.wait_for_trouble("never ends").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_in_a_newly_named_file_is_taken_at_a_hangup() {
    let (_s3, port) = start_s3("renewed").await;
    let pair = Pair::start(|at| s3_at(port, at)).await;
    pair.wait_for_trouble("403").await;
    let (folder, key) = (pair.net.folder(member(0)), "renewed another-secret");
    write_new(&folder.join("next.key"), key, Readers::OwnerOnly).unwrap();
    let settings = fs::read_to_string(folder.join("node.toml")).unwrap();
    fs::write(folder.join("node.toml"), settings.replace("s3.key", "next.key")).unwrap();
    pair.net.member(member(0)).signal(Signal::HUP);
    wait_for_history(&pair.net, 0, |it| it.troubles.is_empty()).await;
}
