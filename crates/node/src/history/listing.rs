//! Lists a folder of an object store, whatever else has been put into it.
//!
//! The library fails a whole listing for one name that it could not open, such as `a//b`.

use std::fs::DirEntry;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Result, bail, ensure};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use serde::Deserialize;
use url::Url;

pub struct Object {
    /// What follows the folder or prefix that was listed.
    pub name: String,
    pub bytes: u64,
    pub written_ms: u64,
}

pub fn of_folder(folder: &Path) -> impl Iterator<Item = Result<Object>> {
    let (entries, error) = match folder.read_dir() {
        Ok(entries) => (Some(entries), None),
        Err(error) => (None, Some(error).filter(|it| it.kind() != ErrorKind::NotFound)),
    };
    let entries = entries.into_iter().flatten().chain(error.map(Err));
    entries.filter_map(|entry| file_of(entry).transpose())
}

fn file_of(entry: io::Result<DirEntry>) -> Result<Option<Object>> {
    let entry = entry?;
    let found = match entry.path().metadata() {
        // It has just been deleted, or is a link that leads nowhere.
        Err(error) if error.kind() == ErrorKind::NotFound || entry.path().is_symlink() => {
            return Ok(None);
        }
        found => found?,
    };
    let written_ms =
        found.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    let name = entry.file_name().to_string_lossy().into();
    Ok(found.is_file().then_some(Object { name, bytes: found.len(), written_ms }))
}

pub struct S3Lister {
    pub client: HttpClient,
    pub bucket: Url,
    pub region: String,
    pub credential: AwsCredential,
}

/// The store's own word that the bucket is not there. Some make it only at the first write.
#[derive(Debug, thiserror::Error)]
#[error("it has no such bucket")]
pub struct NoSuchBucket;

/// By the root element's name, so that a gateway's page is neither.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Reply {
    ListBucketResult(Page),
    Error { code: String },
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    #[serde(default)]
    is_truncated: bool,
    #[serde(default)]
    contents: Vec<Row>,
    next_continuation_token: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Row {
    key: String,
    size: u64,
    last_modified: chrono::DateTime<chrono::Utc>,
}

impl S3Lister {
    /// Also returns the `token` of the next page, if there is one.
    pub async fn page(
        &self,
        prefix: &str,
        token: Option<&str>,
    ) -> Result<(Vec<Object>, Option<String>)> {
        let mut url = self.bucket.clone();
        // XML cannot hold every character of a key.
        let query =
            [("list-type", "2"), ("prefix", prefix), ("delimiter", "/"), ("encoding-type", "url")];
        url.query_pairs_mut()
            .extend_pairs(query)
            .extend_pairs(token.map(|it| ("continuation-token", it)));
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = url.as_str().parse()?;
        AwsAuthorizer::new(&self.credential, "s3", &self.region)
            .try_authorize(&mut request, None)?;
        let reply = self.client.execute(request).await?;
        let status = reply.status();
        let body = reply.into_body().bytes().await?;
        let page = match quick_xml::de::from_reader(&body[..]) {
            Ok(Reply::ListBucketResult(page)) if status.is_success() => page,
            Ok(Reply::Error { code }) if code == "NoSuchBucket" => bail!(NoSuchBucket),
            _ => bail!("it answers a listing with {status}, and no list"),
        };
        let object = |Row { key, size, last_modified }| {
            let key = percent_encoding::percent_decode_str(&key).decode_utf8_lossy();
            let written_ms = last_modified.timestamp_millis().max(0) as u64;
            Some(Object { name: key.strip_prefix(prefix)?.into(), bytes: size, written_ms })
        };
        let next = page.next_continuation_token.filter(|token| !token.is_empty());
        ensure!(next.is_some() || !page.is_truncated, "its listing is cut short");
        Ok((page.contents.into_iter().filter_map(object).collect(), next))
    }
}

#[test]
fn strays_in_a_folder_hide_no_object() {
    use std::os::unix::{ffi::OsStrExt, fs::symlink};
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &[u8]| folder.path().join(std::ffi::OsStr::from_bytes(name));
    [&b"part"[..], b"\xff\n"].into_iter().for_each(|name| std::fs::write(at(name), "abc").unwrap());
    symlink(at(b"loop"), at(b"loop")).and_then(|()| std::fs::create_dir(at(b"inner"))).unwrap();
    let found: Vec<_> = of_folder(folder.path()).map(Result::unwrap).collect();
    assert_eq!(found.len(), 2);
    assert!(found.iter().any(|it| (&*it.name, it.bytes) == ("part", 3)));
    assert_eq!(of_folder(&at(b"missing")).count(), 0);
}
