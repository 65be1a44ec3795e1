//! One member's place in an object store. Every call ends in time, and none is trusted.

use std::{ops::Range, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::TryStreamExt;
use headwater_files::read_secret;
use headwater_format::HeadId;
use headwater_store::PartName;
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpClient, HttpConnector};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::time::timeout;

use super::config::{HistoryConfig, S3Config};

/// A call may take this long, and as long again for each mebibyte.
const PATIENCE: Duration = Duration::from_secs(5);
const LISTING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone)]
enum Kind {
    /// Opened at each use, as it may be a mount that comes and goes.
    Folder(PathBuf),
    S3(Arc<dyn ObjectStore>),
}

#[derive(Clone)]
pub struct Bucket {
    kind: Kind,
    prefix: Path,
}

/// Gives the library a client with this project's rules for TLS and redirects.
#[derive(Debug)]
struct Connector(HttpClient);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

/// The key comes from the file alone: neither the environment nor a metadata service is asked.
fn s3(config: &S3Config) -> Result<Kind> {
    let client = headwater_http::client_builder(&config.endpoint, config.ca_file.as_deref());
    let client = HttpClient::new(client.context("`history.s3.endpoint`")?.build()?);
    let credentials = read_secret(&config.credentials_file);
    let credentials = credentials.context("`history.s3.credentials_file`")?;
    let [id, secret] = credentials.split_whitespace().collect::<Vec<_>>()[..] else {
        bail!("`history.s3.credentials_file` must hold two words: the access key's id and secret");
    };
    let is_name = |text: &str| {
        !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c))
    };
    ensure!(is_name(&config.bucket), "`history.s3.bucket` is not a bucket's name");
    ensure!(is_name(&config.region) && is_name(id), "`history.s3` has a bad region or key id");
    let store = AmazonS3Builder::new()
        .with_endpoint(&config.endpoint)
        .with_allow_http(true)
        .with_bucket_name(&config.bucket)
        .with_region(&config.region)
        .with_access_key_id(id)
        .with_secret_access_key(secret)
        .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() })
        .with_http_connector(Connector(client));
    Ok(Kind::S3(Arc::new(store.build().context("`history.s3`")?)))
}

async fn within<T>(patience: Duration, call: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(patience, call).await.context("it did not answer in time")?
}

fn patience(bytes: u64) -> Duration {
    PATIENCE * (1 + (bytes >> 20) as u32)
}

impl Bucket {
    /// Touches neither the network nor the folder.
    pub fn new(config: &HistoryConfig, head: HeadId, member: usize) -> Result<Option<Self>> {
        let kind = config.s3.as_ref().map(s3).transpose()?;
        let prefix = Path::from(format!("{head}/member-{member}"));
        Ok(kind.or(config.folder.clone().map(Kind::Folder)).map(|kind| Self { kind, prefix }))
    }

    async fn store(&self) -> Result<Arc<dyn ObjectStore>> {
        match self.kind.clone() {
            Kind::S3(store) => Ok(store),
            Kind::Folder(path) => {
                let opened = tokio::task::spawn_blocking(|| LocalFileSystem::new_with_prefix(path));
                Ok(Arc::new(opened.await??.with_fsync(true)))
            }
        }
    }

    fn path(&self, name: impl ToString) -> Path {
        self.prefix.clone().join(name.to_string())
    }

    pub async fn put(&self, name: impl ToString, bytes: Vec<u8>) -> Result<()> {
        let (path, patience) = (self.path(name), patience(bytes.len() as u64));
        within(patience, async { Ok(_ = self.store().await?.put(&path, bytes.into()).await?) })
            .await
    }

    /// None if there is no such part. It reads no more than it asked for.
    pub async fn get(&self, part: PartName, bytes: Range<u64>) -> Result<Option<Vec<u8>>> {
        let (path, length) = (self.path(part), bytes.end - bytes.start);
        let range = Some(bytes).filter(|_| length < part.bytes());
        within(patience(length), async {
            let options = GetOptions::new().with_range(range);
            let mut chunks = match self.store().await?.get_opts(&path, options).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                found => found?.into_stream(),
            };
            let mut found = Vec::new();
            while found.len() as u64 <= length
                && let Some(chunk) = chunks.try_next().await?
            {
                found.extend_from_slice(&chunk);
            }
            Ok(Some(found))
        })
        .await
    }

    /// Sorted.
    pub async fn list(&self) -> Result<Vec<PartName>> {
        let store = within(PATIENCE, self.store()).await?;
        let (mut objects, mut parts) = (store.list(Some(&self.prefix)), Vec::new());
        while let Some(object) =
            within(LISTING_PATIENCE, async { Ok(objects.try_next().await?) }).await?
        {
            parts.extend(object.location.filename().and_then(PartName::parse));
        }
        parts.sort();
        Ok(parts)
    }

    pub async fn delete(&self, part: PartName) -> Result<()> {
        within(PATIENCE, async {
            match self.store().await?.delete(&self.path(part)).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                deleted => Ok(deleted?),
            }
        })
        .await
    }
}
