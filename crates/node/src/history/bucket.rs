//! One member's place in an object store. Every call ends in time, and none is trusted.

mod hidden;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{ops::Range, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::TryStreamExt;
use headwater_files::{Readers, create_folder, read_secret};
use headwater_format::Manifest;
use headwater_store::{CHECKPOINTS_FOLDER, PartName, VolumeName};
use object_store::aws::{AmazonS3Builder, AwsCredential, Checksum};
use object_store::client::{HttpClient, HttpConnector};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientOptions, GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::{sync::watch, time::timeout};

pub use self::hidden::{Hidden, Place};
use super::config::{HistoryConfig, S3Config};
use super::gateway::Gateway;
use super::listing::{self, LISTING_PATIENCE, Object, within};
use super::s3_calls::{NoSuchBucket, S3Calls};
use crate::Config;

pub const MANIFEST_FILE: &str = "manifest.json";

/// A call may take this long, and as long again for each mebibyte.
const PATIENCE: Duration = Duration::from_secs(5);
const LISTED_AHEAD: usize = 1000;
/// The parts that start in each so many rounds share a subfolder. The first ones need none.
pub const FOLDER_ROUNDS: u64 = 1_000_000;

#[derive(Clone)]
enum Kind {
    /// Opened at each use, as it may be a mount that comes and goes.
    Folder(PathBuf),
    S3(Arc<dyn ObjectStore>, Arc<S3Calls>),
}

pub struct Bucket {
    config: HistoryConfig,
    settings_file: PathBuf,
    kind: watch::Sender<Kind>,
    /// The member's, which the nodes of a group share.
    shared: Path,
    /// The one that this node writes to, and then any other that it reads.
    folders: Vec<Path>,
    /// Those of the nodes of its group, which only one with a limit on age uses.
    nodes_folders: Vec<Path>,
    /// Of this node's volumes, which no other node reads or changes.
    index: Path,
    has_versions: Arc<AtomicBool>,
    objects_hidden: AtomicU64,
}

/// An object with the name of a part.
pub struct Listed {
    pub part: PartName,
    pub has_its_size: bool,
    /// It is in the folder that this node writes to.
    pub is_own: bool,
    pub written_ms: u64,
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
fn s3(config: &S3Config, has_versions: &Arc<AtomicBool>) -> Result<Kind> {
    let client = Gateway::new(&config.endpoint, config.ca_file.as_deref(), has_versions.clone());
    let client = HttpClient::new(client.context("`history.s3.endpoint`")?);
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
        .with_endpoint(config.endpoint.join("").expose_secret())
        .with_allow_http(true)
        .with_bucket_name(&config.bucket)
        .with_region(&config.region)
        .with_access_key_id(id)
        .with_secret_access_key(secret)
        .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() })
        .with_disable_bulk_delete(true)
        // A bucket with Object Lock takes no upload without one.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_http_connector(Connector(client.clone()));
    let bucket = config.endpoint.join(&format!("/{}", config.bucket));
    let calls = S3Calls {
        client,
        bucket: bucket.expose_secret().parse().context("`history.s3.endpoint`")?,
        region: config.region.clone(),
        credential: AwsCredential { key_id: id.into(), secret_key: secret.into(), token: None },
    };
    Ok(Kind::S3(Arc::new(store.build().context("`history.s3`")?), Arc::new(calls)))
}

fn patience(bytes: u64) -> Duration {
    PATIENCE * (1 + (bytes >> 20) as u32)
}

/// An amendment can move a member to another place, but must not move its history.
fn folder_of(manifest: &Manifest, member: usize) -> Path {
    let funds = manifest.members[member].keys.funds;
    let first_place = manifest.founders().iter().position(|key| *key == funds);
    let name = first_place.map_or_else(|| funds.to_string(), |place| place.to_string());
    Path::from(format!("{}/member-{name}", manifest.head_id()))
}

/// Where a part is written, and then any other place where an earlier release wrote it.
fn paths_of(folder: &Path, part: PartName) -> impl Iterator<Item = Path> {
    let nested = subfolder(folder, part.rounds().start / FOLDER_ROUNDS);
    nested.into_iter().chain([folder.clone()]).map(move |it| it.join(part.to_string()))
}

fn subfolder(folder: &Path, number: u64) -> Option<Path> {
    (number > 0).then(|| folder.clone().join(format!("{number:06}")))
}

impl Bucket {
    /// Touches neither the network nor the folder.
    pub fn new(node: &Config, manifest: &Manifest, member: usize) -> Result<Option<Self>> {
        let (config, (has_versions, objects_hidden)) = (node.history.clone(), <_>::default());
        let kind = config.s3.as_ref().map(|it| s3(it, &has_versions)).transpose()?;
        let Some(kind) = kind.or(config.folder.clone().map(Kind::Folder)) else { return Ok(None) };
        let shared = folder_of(manifest, member);
        let own = node.group.as_ref().map(|group| format!("{shared}-{}", group.name));
        let mut folders: Vec<_> = [shared.clone()].into_iter().chain(own.map(Path::from)).collect();
        // Mates can write the very same parts, so a node that deletes keeps its own apart.
        if config.keep_days.is_some() {
            folders.reverse();
        }
        let nodes = node.group.iter().flat_map(|group| group.nodes.keys());
        let nodes_folders = nodes.map(|name| Path::from(format!("{shared}-{name}"))).collect();
        let index = node.group.as_ref().map_or("index".into(), |it| format!("index-{}", it.name));
        let (index, kind) = (shared.clone().join(index), watch::Sender::new(kind));
        Ok(Some(Self {
            config,
            settings_file: node.file.clone(),
            kind,
            shared,
            folders,
            nodes_folders,
            index,
            has_versions,
            objects_hidden,
        }))
    }

    pub fn keep_ms(&self) -> Option<u64> {
        self.config.keep_ms()
    }

    /// Gives what reads the key and CA files that the settings then name. After an error the old key stays.
    pub fn key_reloader(&self) -> Option<impl Fn() -> Result<()> + use<>> {
        let (running, kind) = (self.config.s3.clone()?, self.kind.clone());
        let (has_versions, file) = (self.has_versions.clone(), self.settings_file.clone());
        Some(move || {
            let place = |it: &S3Config| (it.endpoint.clone(), it.bucket.clone(), it.region.clone());
            let named = Config::read(&file)?.0.history.s3.filter(|it| place(it) == place(&running));
            let named = named.context("another object store needs a restart")?;
            s3(&named, &has_versions).map(|new| _ = kind.send_replace(new))
        })
    }

    async fn store(&self) -> Result<Arc<dyn ObjectStore>> {
        let kind = self.kind.borrow().clone();
        match kind {
            Kind::S3(store, _) => Ok(store),
            Kind::Folder(path) => {
                let opened = tokio::task::spawn_blocking(|| LocalFileSystem::new_with_prefix(path));
                Ok(Arc::new(opened.await??.with_fsync(true).with_automatic_cleanup(true)))
            }
        }
    }

    fn own_path(&self, name: impl ToString) -> Path {
        self.folders[0].clone().join(name.to_string())
    }

    pub fn marker_path(&self, name: &str) -> Path {
        self.shared.clone().join(name)
    }

    pub async fn put(&self, name: impl ToString, bytes: Vec<u8>) -> Result<()> {
        self.write_if_other(self.own_path(name), bytes).await
    }

    pub async fn put_part(&self, part: PartName, bytes: Vec<u8>) -> Result<()> {
        self.write(paths_of(&self.folders[0], part).next().expect("it has a place"), bytes).await
    }

    fn index_path(&self, name: &str) -> Path {
        Path::from(format!("{}/{name}", self.index))
    }

    pub async fn put_in_index(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.write(self.index_path(name), bytes).await
    }

    pub async fn get_from_index(&self, name: &str, bytes: Range<u64>) -> Result<Option<Vec<u8>>> {
        self.read(self.index_path(name), Some(bytes.clone()), bytes.end - bytes.start).await
    }

    pub async fn delete_from_index(&self, name: &str) -> Result<()> {
        self.remove(self.index_path(name)).await
    }

    pub async fn list_volumes(&self) -> Result<Vec<VolumeName>> {
        let objects = self.objects_in(&self.index).await?;
        Ok(objects.iter().filter_map(|it| VolumeName::parse(&it.name)).collect())
    }

    fn checkpoint_path(&self, name: &str) -> Path {
        self.own_path(CHECKPOINTS_FOLDER).join(name)
    }

    pub async fn list_checkpoint_objects(&self) -> Result<Vec<Object>> {
        self.objects_in(&self.own_path(CHECKPOINTS_FOLDER)).await
    }

    pub async fn put_checkpoint_object(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.write_and_compare(self.checkpoint_path(name), bytes).await
    }

    pub async fn get_checkpoint_object(&self, name: &str, bytes: u64) -> Result<Option<Vec<u8>>> {
        self.read(self.checkpoint_path(name), None, bytes).await
    }

    pub async fn delete_checkpoint_object(&self, name: &str) -> Result<()> {
        self.remove(self.checkpoint_path(name)).await
    }

    pub async fn put_marker(&self, name: &str) -> Result<()> {
        self.write_and_compare(self.marker_path(name), Vec::new()).await
    }

    pub async fn has_marker(&self, name: &str) -> Result<bool> {
        Ok(self.read(self.marker_path(name), None, 0).await?.is_some())
    }

    /// Into each folder of this member that is an archive, as the node that fills it may be away.
    pub async fn put_in_archives(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        for folder in self.nodes_folders.iter().chain([&self.shared]) {
            if self.folders[0] == *folder
                || self.read(folder.clone().join(MANIFEST_FILE), None, 0).await?.is_some()
            {
                self.write_if_other(folder.clone().join(name), bytes.clone()).await?;
            }
        }
        Ok(())
    }

    /// A folder shows a file whose name may not last, if the process that wrote it was killed.
    pub async fn make_durable(&self, part: PartName) -> Result<()> {
        let Kind::Folder(root) = self.kind.borrow().clone() else { return Ok(()) };
        let paths = self.folders.iter().flat_map(|folder| paths_of(folder, part));
        let paths: Vec<_> = paths.map(|it| root.join(it.as_ref())).collect();
        let sync = move || {
            let mut holding = paths.iter().filter(|it| it.exists()).filter_map(|it| it.parent());
            // That syncs it, and the folders above it.
            create_folder(holding.next().context("it has gone")?, Readers::OwnerOnly)
        };
        within(PATIENCE, async { tokio::task::spawn_blocking(sync).await? }).await
    }

    pub async fn has_any_object(&self) -> Result<bool> {
        Ok(!self.objects_in(&self.shared).await?.is_empty())
    }

    async fn objects_in(&self, folder: &Path) -> Result<Vec<Object>> {
        let kind = self.kind.borrow().clone();
        let calls = match kind {
            Kind::S3(_, calls) => calls,
            Kind::Folder(root) => {
                // A mount that is missing must not pass for an empty one.
                within(PATIENCE, self.store()).await?;
                let folder = root.join(folder.as_ref());
                let (found, mut objects) = tokio::sync::mpsc::channel(LISTED_AHEAD);
                tokio::task::spawn_blocking(move || {
                    listing::of_folder(&folder).try_for_each(|it| found.blocking_send(it).ok())
                });
                let mut all = Vec::new();
                while let Some(object) =
                    within(LISTING_PATIENCE, async { objects.recv().await.transpose() }).await?
                {
                    all.push(object);
                }
                return Ok(all);
            }
        };
        calls.objects(&format!("{folder}/")).await
    }

    /// None if there is no such part.
    pub async fn get(&self, part: PartName, bytes: Range<u64>) -> Result<Option<Vec<u8>>> {
        let length = bytes.end - bytes.start;
        let range = Some(bytes).filter(|_| length < part.bytes());
        for path in self.folders.iter().flat_map(|folder| paths_of(folder, part)) {
            if let Some(found) = self.read(path, range.clone(), length).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    pub async fn get_whole(&self, part: PartName) -> Result<Option<Vec<u8>>> {
        self.get(part, 0..part.bytes()).await
    }

    async fn write(&self, path: Path, bytes: Vec<u8>) -> Result<()> {
        let patience = patience(bytes.len() as u64);
        within(patience, async { Ok(_ = self.store().await?.put(&path, bytes.into()).await?) })
            .await
    }

    /// For what each audit writes. In a bucket with versioning, every copy would stay.
    async fn write_if_other(&self, path: Path, bytes: Vec<u8>) -> Result<()> {
        let length = bytes.len() as u64;
        let is_in_s3 = matches!(*self.kind.borrow(), Kind::S3(..));
        let found = || within(patience(length), self.fetch(&path, None, length));
        if is_in_s3 && found().await.is_ok_and(|it| it.as_ref() == Some(&bytes)) {
            return Ok(());
        }
        self.write_and_compare(path, bytes).await
    }

    /// A gateway can report success for a write that it never passed on.
    async fn write_and_compare(&self, path: Path, bytes: Vec<u8>) -> Result<()> {
        self.write(path.clone(), bytes.clone()).await?;
        let found = self.read(path.clone(), None, bytes.len() as u64).await?;
        ensure!(found == Some(bytes), "it does not give back {path} as it was given");
        Ok(())
    }

    /// None, or another size than `length`, only if the object really is so. Otherwise that reply
    /// was a gateway's page, and is an error: the caller must try again, and conclude nothing.
    async fn read(
        &self,
        path: Path,
        range: Option<Range<u64>>,
        length: u64,
    ) -> Result<Option<Vec<u8>>> {
        let fetching = timeout(patience(length), self.fetch(&path, range.clone(), length));
        let fetched = match fetching.await.context("it did not answer in time")? {
            Ok(Some(found)) if found.len() as u64 == length => return Ok(Some(found)),
            Err(error) if range.is_none() => return Err(error),
            unexpected => unexpected,
        };
        let Range { start, end } = range.unwrap_or(0..length + 1);
        let due = self.size_of(&path).await?.map(|size| size.min(end).saturating_sub(start));
        let found = match fetched {
            // It ends before the range, so it is damaged, which no further try would change.
            Err(_) if due == Some(0) => Some(Vec::new()),
            fetched => fetched?,
        };
        let got = found.as_ref().map(|bytes| (bytes.len() as u64).min(length + 1));
        ensure!(got == due, "its reply for {path} does not fit its listing");
        Ok(found)
    }

    /// None if there is no such object. Of a server's replies, only a listing shows whose it is.
    async fn size_of(&self, path: &Path) -> Result<Option<u64>> {
        let Kind::S3(_, calls) = self.kind.borrow().clone() else {
            let head = async { Ok(self.store().await?.head(path).await) };
            return match within(PATIENCE, head).await? {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => Ok(Some(found?.size)),
            };
        };
        match within(3 * LISTING_PATIENCE, calls.objects(path.as_ref())).await {
            Err(error) if error.is::<NoSuchBucket>() => Ok(None),
            listed => Ok(listed?.iter().find(|it| it.name.is_empty()).map(|it| it.bytes)),
        }
    }

    /// It stops reading once it has more than `length`.
    async fn fetch(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        length: u64,
    ) -> Result<Option<Vec<u8>>> {
        let options = GetOptions::new().with_range(range);
        let mut chunks = match self.store().await?.get_opts(path, options).await {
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
    }

    /// One subfolder's parts. Number 0 is the folder itself, which may have parts of any rounds.
    pub async fn list(&self, number: u64) -> Result<Vec<Listed>> {
        let mut listed = Vec::new();
        for folder in &self.folders {
            let place = subfolder(folder, number).unwrap_or(folder.clone());
            for Object { name, bytes, written_ms } in self.objects_in(&place).await? {
                let is_own = *folder == self.folders[0];
                let found = |part: PartName| Listed {
                    part,
                    has_its_size: bytes == part.bytes(),
                    is_own,
                    written_ms,
                };
                listed.extend(PartName::parse(&name).map(found));
            }
        }
        Ok(listed)
    }

    /// Only from the folder that this node writes to.
    pub async fn delete(&self, part: PartName) -> Result<()> {
        for path in paths_of(&self.folders[0], part) {
            self.remove(path).await?;
        }
        Ok(())
    }

    /// How many of this process's deletes have only hidden their objects.
    pub fn objects_hidden(&self) -> u64 {
        self.objects_hidden.load(Relaxed)
    }

    async fn remove(&self, path: Path) -> Result<()> {
        within(PATIENCE, async {
            match self.store().await?.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                deleted => Ok(deleted?),
            }
        })
        .await?;
        self.objects_hidden.fetch_add(self.has_versions().into(), Relaxed);
        Ok(())
    }
}

#[tokio::test]
async fn a_late_part_goes_into_a_subfolder_and_is_also_found_where_earlier_releases_put_it() {
    let (root, shared) = (tempfile::tempdir().unwrap(), Path::from("head/member-0"));
    let bucket = Bucket {
        settings_file: PathBuf::new(),
        config: HistoryConfig::default(),
        kind: watch::Sender::new(Kind::Folder(root.path().into())),
        folders: vec![shared.clone()],
        nodes_folders: Vec::new(),
        index: shared.clone().join("index"),
        shared,
        has_versions: Default::default(),
        objects_hidden: Default::default(),
    };
    let [old, new] = [7, 8].map(|it| format!("00000300000{it}-00000300000{it}-0-3-{:016}.part", 0));
    let [old, new] = [old, new].map(|name| PartName::parse(&name).unwrap());
    bucket.put(old, b"old".into()).await.unwrap();
    bucket.put_part(new, b"new".into()).await.unwrap();
    for (part, folder, end) in [(old, 0, b"ld"), (new, 3, b"ew")] {
        let listed = bucket.list(folder).await.unwrap();
        assert_eq!(listed.iter().map(|it| it.part).collect::<Vec<_>>(), [part]);
        bucket.make_durable(part).await.unwrap();
        assert_eq!(bucket.get(part, 1..3).await.unwrap().unwrap(), end);
        assert_eq!(bucket.get(part, 5..6).await.unwrap().unwrap(), b"");
        bucket.delete(part).await.unwrap();
        assert_eq!(bucket.get_whole(part).await.unwrap(), None);
    }
}
