//! Buckets with versioning, where a plain delete only hides an object, and with Object Lock.

use std::collections::BTreeMap;

use axum::body::Bytes;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};

use super::s3::start_s3;
use super::*;

/// What a bucket keeps of its deleted objects.
#[derive(Default)]
pub struct Versions {
    /// By key and id. A delete marker has no size.
    hidden: BTreeMap<(String, String), Option<usize>>,
    made: usize,
    is_locked: bool,
    /// The time of every delete, if it is not long ago.
    deleted_at: Option<String>,
    /// A delete then removes the object, and its marker has the id that a new object would have.
    is_suspended: bool,
    /// The access key may not list versions.
    is_unlisted: bool,
    /// Someone writes this object again as soon as a listing has shown it as hidden.
    rewritten: Option<String>,
    /// Since then.
    listings: usize,
}

const NULL: &str = "null";
const DENIED: (StatusCode, &str) =
    (StatusCode::FORBIDDEN, "<Error><Code>AccessDenied</Code></Error>");

impl Versions {
    /// None for a request that versioning does not change.
    pub fn answer(
        &mut self,
        objects: &mut BTreeMap<String, Bytes>,
        method: &Method,
        key: &str,
        query: &BTreeMap<String, String>,
    ) -> Option<Response> {
        Some(match (method, query.get("versionId")) {
            (&Method::GET, _) if query.contains_key("versions") && self.is_unlisted => {
                DENIED.into_response()
            }
            (&Method::GET, _) if query.contains_key("versions") => {
                let page = self.page(query);
                self.listings += usize::from(!query.contains_key("key-marker"));
                if let Some(key) = self.rewritten.take_if(|key| page.contains(&**key)) {
                    self.hidden.remove(&(key.clone(), NULL.into()));
                    objects.insert(key, "anew".into());
                    self.listings = 0;
                }
                page.into_response()
            }
            (&Method::DELETE, Some(id)) => {
                let version = (key.to_owned(), id.clone());
                if self.is_locked && self.hidden[&version].is_some() {
                    return Some(DENIED.into_response());
                }
                if id == NULL {
                    objects.remove(key);
                }
                self.hidden.remove(&version);
                StatusCode::NO_CONTENT.into_response()
            }
            (&Method::DELETE, None) => {
                self.hide(objects, key);
                (StatusCode::NO_CONTENT, [("x-amz-delete-marker", "true")]).into_response()
            }
            _ => return None,
        })
    }

    fn hide(&mut self, objects: &mut BTreeMap<String, Bytes>, key: &str) {
        if self.is_suspended {
            objects.remove(key);
            self.hidden.insert((key.into(), NULL.into()), None);
            return;
        }
        for size in objects.remove(key).map(|it| Some(it.len())).into_iter().chain([None]) {
            self.made += 1;
            self.hidden.insert((key.into(), format!("v+{:06}", self.made)), size);
        }
    }

    /// Of three rows, so that an object's versions are spread over pages.
    fn page(&self, query: &BTreeMap<String, String>) -> String {
        let marker = |name| query.get(name).cloned().unwrap_or_default();
        let (after, prefix) =
            ((marker("key-marker"), marker("version-id-marker")), marker("prefix"));
        let is_nested = |name: &str| query.contains_key("delimiter") && name.contains('/');
        let is_due = |it: &&(String, String)| {
            **it > after && it.0.strip_prefix(&prefix).is_some_and(|name| !is_nested(name))
        };
        let (mut page, mut end) = (String::new(), String::new());
        for version @ (key, id) in self.hidden.keys().filter(is_due).take(3) {
            let is_latest = self.hidden.keys().rfind(|it| it.0 == *key) == Some(version);
            let recent = self.deleted_at.as_deref().filter(|_| self.hidden[version].is_none());
            let time = recent.unwrap_or("2020-01-01T00:00:00Z");
            let row = format!(
                "<Key>{key}</Key><VersionId>{id}</VersionId><IsLatest>{is_latest}</IsLatest>\
                 <LastModified>{time}</LastModified>"
            );
            page += &match self.hidden[version] {
                Some(size) => format!("<Version>{row}<Size>{size}</Size></Version>"),
                None => format!("<DeleteMarker>{row}</DeleteMarker>"),
            };
            end = format!(
                "<IsTruncated>true</IsTruncated><NextKeyMarker>{key}</NextKeyMarker>\
                 <NextVersionIdMarker>{id}</NextVersionIdMarker>"
            );
        }
        format!("<ListVersionsResult>{end}{page}</ListVersionsResult>")
    }

    fn keeps(&self, is_meant: impl Fn(&str) -> bool) -> bool {
        self.hidden.iter().any(|((key, _), size)| size.is_some() && is_meant(key))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_parts_are_erased_once_their_lock_allows_and_the_status_shows_them_until_then() {
    let (s3, port) = start_s3("tester").await;
    s3.lock().unwrap().versions = Some(Versions { is_locked: true, ..Default::default() });
    let mut pair =
        Pair::start(|at| format!("[history]\nkeep_days = 1e-8\n{}", s3_at(port, at))).await;
    let with =
        |look: fn(&mut Versions) -> bool| look(s3.lock().unwrap().versions.as_mut().unwrap());
    pair.trade_until(|_| with(|it| it.keeps(|key| starts_at_1(Path::new(key))))).await;
    pair.wait_for_trouble("AccessDenied").await;

    // The next process has only the store's word for what is left.
    pair.net.member(member(0)).kill();
    with(|it| std::mem::take(&mut it.is_locked));
    pair.net.member(member(0)).start().unwrap();
    pair.until(|| with(|it| it.hidden.is_empty())).await;
    wait_for_history(&pair.net, 0, |it| it.troubles.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_mistyped_limit_deletes_can_be_brought_back_for_a_week() {
    let days_ago = |days: u64| {
        let mut date = std::process::Command::new("date");
        date.args(["-u", "-d", &format!("{days} days ago"), "+%FT%TZ"]);
        Some(String::from_utf8(date.output_in_time().unwrap().stdout).unwrap().trim().to_owned())
    };
    let (s3, port) = start_s3("tester").await;
    s3.lock().unwrap().versions = Some(Versions { deleted_at: days_ago(6), ..Default::default() });
    let mut pair =
        Pair::start(|at| format!("[history]\nkeep_days = 1e-8\n{}", s3_at(port, at))).await;
    let with =
        |look: fn(&mut Versions) -> bool| look(s3.lock().unwrap().versions.as_mut().unwrap());
    let has_erased = || with(|it| it.hidden.len() < it.made);
    let keeps_first = || with(|it| it.keeps(|key| starts_at_1(Path::new(key))));
    pair.trade_until(|_| keeps_first() || has_erased()).await;

    // A new process reports once it has gone through all that is hidden.
    pair.net.member(member(0)).kill();
    pair.net.member(member(0)).start().unwrap();
    wait_for_history(&pair.net, 0, |it| it.unerased_bytes > 0 || has_erased()).await;
    assert!(!has_erased());
    wait_for_history(&pair.net, 0, |it| it.troubles.is_empty()).await;

    s3.lock().unwrap().versions.as_mut().unwrap().deleted_at = days_ago(8);
    pair.until(|| with(|it| it.hidden.is_empty())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_merged_volume_is_erased_but_nothing_in_use_that_someone_else_has_deleted() {
    let (s3, port) = start_s3("tester").await;
    s3.lock().unwrap().versions = Some(Versions { is_locked: true, ..Default::default() });
    let mut pair = Pair::start(|at| s3_at(port, at)).await;
    let with =
        |look: fn(&mut Versions) -> bool| look(s3.lock().unwrap().versions.as_mut().unwrap());
    let history = pair.net.data_folder(member(0)).join("history");
    pair.trade_until(|_| !files_in(&history, ".volume").is_empty()).await;

    // An earlier disk's copy of that volume has the same rounds, as one that was merged has.
    pair.net.member(member(0)).kill();
    {
        let s3 = &mut *s3.lock().unwrap();
        let key = |end| s3.objects.keys().find(|it| it.ends_with(end)).unwrap().clone();
        let (label, part) = (key(".volume"), key(".part"));
        let (index, name) = label.rsplit_once('/').unwrap();
        let (rounds, id) = (name.rsplit_once('-').unwrap().0, "0123456789abcdef");
        for copy in [format!("{index}/{rounds}-{id}.volume"), format!("{index}/{id}/0")] {
            s3.objects.insert(copy, vec![0; 100].into());
        }
        s3.versions.as_mut().unwrap().hide(&mut s3.objects, &part);
    }
    pair.net.member(member(0)).start().unwrap();
    pair.until(|| with(|it| it.keeps(|key| key.ends_with("cdef/0")))).await;
    wait_for_history(&pair.net, 0, |it| it.unerased_bytes == 200 && it.troubles.is_empty()).await;

    with(|it| std::mem::take(&mut it.is_locked));
    pair.until(|| with(|it| !it.hidden.keys().any(|it| it.0.contains("0123456789abcdef")))).await;
    assert!(with(|it| it.keeps(|key| key.ends_with(".part"))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_versioning_suspended_a_part_that_a_mate_writes_again_is_not_erased() {
    let (s3, port) = start_s3("tester").await;
    s3.lock().unwrap().versions = Some(Versions { is_suspended: true, ..Default::default() });
    let mut pair = Pair::start(|at| s3_at(port, at)).await;
    pair.trade_until(|pair| pair.has_first(0, ".stored")).await;

    // A mate's part has the same rounds as this node's first, and is damaged.
    pair.net.member(member(0)).kill();
    let mates = {
        let s3 = &mut *s3.lock().unwrap();
        let is_first = |it: &&String| starts_at_1(Path::new(it)) && it.ends_with(".part");
        let own = s3.objects.keys().find(is_first).unwrap();
        let mates = format!("{}-0123456789abcdef.part", own.rsplit_once('-').unwrap().0);
        s3.objects.insert(mates.clone(), "cut".into());
        s3.versions.as_mut().unwrap().rewritten = Some(mates.clone());
        mates
    };
    pair.net.member(member(0)).start().unwrap();
    let has_gone_on = |it: &Versions| it.rewritten.is_none() && it.listings > 0;
    pair.until(|| s3.lock().unwrap().versions.as_ref().is_some_and(has_gone_on)).await;
    assert!(s3.lock().unwrap().objects.contains_key(&mates));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_may_not_list_versions_holds_up_nothing_else_and_the_status_names_it() {
    let (s3, port) = start_s3("tester").await;
    let versions = Versions { is_suspended: true, is_unlisted: true, ..Default::default() };
    s3.lock().unwrap().versions = Some(versions);
    let mut pair =
        Pair::start(|at| format!("[history]\nkeep_days = 1e-8\n{}", s3_at(port, at))).await;
    let hidden = || s3.lock().unwrap().versions.as_ref().unwrap().hidden.len();
    pair.trade_until(|_| hidden() > 0).await;
    pair.wait_for_trouble("s3:ListBucketVersions").await;
    let before = hidden();
    pair.trade_until(|_| hidden() > before).await;

    s3.lock().unwrap().versions.as_mut().unwrap().is_unlisted = false;
    pair.until(|| hidden() == 0).await;
    wait_for_history(&pair.net, 0, |it| it.troubles.is_empty()).await;
}
