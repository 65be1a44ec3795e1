//! The calls to an S3 store that the library lacks, or makes too strictly: it fails a whole listing
//! for one name that it could not open, such as `a//b`, and knows nothing of versions.

use std::hash::Hash;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use chrono::{DateTime, Utc};
use headwater_http::{Pages, retry::Backoff};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use serde::Deserialize;
use url::Url;

use super::gateway::read_body;
use super::listing::{LISTING_PATIENCE, Object, within};

/// For each page. A long listing would seldom get through a busy store if it began again.
const PAGE_TRIES: usize = 6;
const LONGEST_PAGE_PAUSE: Duration = Duration::from_millis(500);
/// Of one listing, in memory. A folder of a million parts fits.
const MOST_BYTES: usize = 128 << 20;

pub struct S3Calls {
    pub client: HttpClient,
    pub bucket: Url,
    pub region: String,
    pub credential: AwsCredential,
}

/// The store's own word that the bucket is not there. Some make it only at the first write.
#[derive(Debug, thiserror::Error)]
#[error("it has no such bucket")]
pub struct NoSuchBucket;

pub struct Version {
    pub object: Object,
    pub id: String,
    /// It has no bytes. If it `is_latest`, it hides the object.
    pub is_marker: bool,
    pub is_latest: bool,
}

/// By the root element's name, so that a gateway's page is none of them.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Reply {
    ListBucketResult(Page),
    ListVersionsResult(Page),
    Error { code: String },
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    contents: Vec<Row>,
    version: Vec<Row>,
    delete_marker: Vec<Row>,
    next_continuation_token: String,
    next_key_marker: String,
    next_version_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Row {
    key: String,
    size: Option<u64>,
    last_modified: DateTime<Utc>,
    #[serde(default)]
    version_id: String,
    #[serde(default)]
    is_latest: bool,
}

impl Row {
    fn object_in(&self, prefix: &str) -> Option<Object> {
        let name = decoded(&self.key).strip_prefix(prefix)?.into();
        let written_ms = self.last_modified.timestamp_millis().max(0) as u64;
        Some(Object { name, bytes: self.size.unwrap_or(0), written_ms })
    }
}

/// XML cannot hold every character of a key, so listings are asked to encode them.
fn decoded(key: &str) -> String {
    percent_encoding::percent_decode_str(&key.replace('+', " ")).decode_utf8_lossy().into()
}

impl S3Calls {
    /// Not those in subfolders.
    pub async fn objects(&self, prefix: &str) -> Result<Vec<Object>> {
        let page = async |token: Option<String>| {
            let mut query = vec![("list-type", "2"), ("prefix", prefix), ("delimiter", "/")];
            query.extend(token.as_deref().map(|it| ("continuation-token", it)));
            let page = self.list(query, false).await?;
            let next = Some(page.next_continuation_token).filter(|token| !token.is_empty());
            ensure!(next.is_some() || !page.is_truncated, "its listing is cut short");
            ensure!(page.contents.iter().all(|it| it.size.is_some()), "its listing lacks a size");
            Ok((page.contents.iter().filter_map(|it| it.object_in(prefix)).collect(), next))
        };
        gather(page, |it: &Object| it.name.len()).await
    }

    pub async fn versions(&self, prefix: &str, with_subfolders: bool) -> Result<Vec<Version>> {
        let page = async |after: Option<(String, String)>| {
            let mut query = vec![("versions", ""), ("prefix", prefix)];
            query.extend((!with_subfolders).then_some(("delimiter", "/")));
            if let Some((key, id)) = &after {
                query.push(("key-marker", key));
                query.extend((!id.is_empty()).then_some(("version-id-marker", &id[..])));
            }
            let page = self.list(query, true).await?;
            let markers = page.delete_marker.into_iter().map(|it| (it, true));
            let rows = page.version.into_iter().map(|it| (it, false)).chain(markers);
            let version = |(row, is_marker): (Row, bool)| {
                let object = row.object_in(prefix).filter(|_| !row.version_id.is_empty())?;
                Some(Version { object, id: row.version_id, is_marker, is_latest: row.is_latest })
            };
            let next = (decoded(&page.next_key_marker), page.next_version_id_marker);
            Ok((rows.filter_map(version).collect(), page.is_truncated.then_some(next)))
        };
        gather(page, |it: &Version| it.object.name.len() + it.id.len()).await
    }

    /// For good. The inner error is the store's reason for keeping it.
    pub async fn erase(&self, key: &str, version: &str) -> Result<Result<(), String>> {
        let mut url = self.bucket.clone();
        url.path_segments_mut()
            .ok()
            .context("the bucket's URL has no path")?
            .extend(key.split('/'));
        url.query_pairs_mut().append_pair("versionId", version);
        match within(LISTING_PATIENCE, self.call("DELETE", url)).await? {
            (200..300, _) => Ok(Ok(())),
            (404, Some(Reply::Error { .. })) => Ok(Ok(())),
            (400..500, Some(Reply::Error { code })) => Ok(Err(code.chars().take(64).collect())),
            (status, _) => bail!("it answers the deletion of a version with {status}"),
        }
    }

    async fn list(&self, query: Vec<(&str, &str)>, of_versions: bool) -> Result<Page> {
        let mut url = self.bucket.clone();
        url.query_pairs_mut().extend_pairs(query).append_pair("encoding-type", "url");
        match self.call("GET", url).await? {
            (200..300, Some(Reply::ListBucketResult(page))) if !of_versions => Ok(page),
            (200..300, Some(Reply::ListVersionsResult(page))) if of_versions => Ok(page),
            (_, Some(Reply::Error { code })) if code == "NoSuchBucket" => bail!(NoSuchBucket),
            (status, _) => bail!("it answers a listing with {status}, and no list"),
        }
    }

    async fn call(&self, method: &str, url: Url) -> Result<(u16, Option<Reply>)> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        (*request.method_mut(), *request.uri_mut()) = (method.parse()?, url.as_str().parse()?);
        AwsAuthorizer::new(&self.credential, "s3", &self.region)
            .try_authorize(&mut request, None)?;
        let reply = self.client.execute(request).await?;
        let status = reply.status().as_u16();
        let body = read_body(reply.into_body()).await?;
        Ok((status, quick_xml::de::from_reader(&body[..]).ok()))
    }
}

/// `page` gives its items, and the cursor of the next.
async fn gather<T, C: Hash + Clone>(
    page: impl AsyncFn(Option<C>) -> Result<(Vec<T>, Option<C>)>,
    text_bytes: impl Fn(&T) -> usize,
) -> Result<Vec<T>> {
    let (mut all, mut bytes, mut pages, mut cursor) = (Vec::new(), 0, Pages::begin(), None);
    let (mut backoff, mut failures) = (Backoff::new(LONGEST_PAGE_PAUSE), 0);
    loop {
        let (items, next) = match within(LISTING_PATIENCE, page(cursor.clone())).await {
            Ok(found) => found,
            Err(error) if cursor.is_none() || failures + 1 == PAGE_TRIES => return Err(error),
            Err(_) => {
                failures += 1;
                backoff.wait().await;
                continue;
            }
        };
        bytes += items.iter().map(|it| size_of::<T>() + text_bytes(it)).sum::<usize>();
        ensure!(bytes <= MOST_BYTES, "one listing has over {} MiB", MOST_BYTES >> 20);
        (cursor, failures) = (pages.turn(items.len(), next)?, 0);
        all.extend(items);
        if cursor.is_none() {
            return Ok(all);
        }
        backoff.reset();
    }
}
