//! An archive on disk: a manifest, and files of rounds that never change once written.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use headwater_client::api::FullRound;
use headwater_files::{Readers, read_manifest, write_new};
use headwater_format::{Manifest, decode, encode};

pub(crate) const MANIFEST_FILE: &str = "manifest.json";
const SUFFIX: &str = ".rounds";
/// With the format's version. Then come the BLAKE3 hash of the rest, and the rounds.
const MAGIC: &[u8] = b"headwater-rounds-1\n";

pub struct Archive {
    folder: PathBuf,
    manifest: Manifest,
    /// The rounds in each file: rising, with no gaps.
    files: Vec<RangeInclusive<u64>>,
}

impl Archive {
    pub fn open(folder: &Path) -> Result<Self> {
        let name = folder.display();
        let manifest = read_manifest(&folder.join(MANIFEST_FILE));
        let manifest = manifest.with_context(|| format!("{name} is not an archive"))?;
        let mut files = Vec::new();
        for file in std::fs::read_dir(folder).with_context(|| format!("cannot read {name}"))? {
            files.extend(file?.file_name().to_str().and_then(rounds_of));
        }
        files.sort_by_key(|rounds| *rounds.start());
        if let Some([before, after]) =
            files.array_windows().find(|[a, b]| *a.end() != b.start() - 1)
        {
            bail!(
                "in {name}, a file that ends at snapshot {} is followed by one that starts at {}: \
                 restore what is missing",
                before.end(),
                after.start()
            );
        }
        Ok(Self { folder: folder.into(), manifest, files })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// None if it is empty.
    pub fn snapshots(&self) -> Option<RangeInclusive<u64>> {
        Some(*self.files.first()?.start()..=*self.files.last()?.end())
    }

    /// The rounds above `after`, to the end of their file. Checked only for damage.
    pub fn rounds_after(&self, after: u64) -> Result<Vec<FullRound>> {
        let file = self.files.get(self.files.partition_point(|rounds| *rounds.end() <= after));
        let Some(numbers) = file else { return Ok(Vec::new()) };
        let path = self.path(numbers);
        let bytes =
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut rounds = unpack(&bytes, numbers).with_context(|| path.display().to_string())?;
        rounds.retain(|full| full.round.header.number > after);
        Ok(rounds)
    }

    /// Whole and durable, or not at all. The rounds must follow on from the last.
    pub(crate) fn append(&mut self, rounds: &[FullRound]) -> Result<()> {
        let (Some(first), Some(last)) = (rounds.first(), rounds.last()) else { return Ok(()) };
        let (numbers, body) =
            (first.round.header.number..=last.round.header.number, encode(rounds));
        let contents = [MAGIC, blake3::hash(&body).as_bytes(), &body].concat();
        write_new(&self.path(&numbers), contents, Readers::OwnerOnly)?;
        self.files.push(numbers);
        Ok(())
    }

    fn path(&self, numbers: &RangeInclusive<u64>) -> PathBuf {
        self.folder.join(format!("{:012}-{:012}{SUFFIX}", numbers.start(), numbers.end()))
    }
}

fn rounds_of(file_name: &str) -> Option<RangeInclusive<u64>> {
    let (first, last) = file_name.strip_suffix(SUFFIX)?.split_once('-')?;
    let (first, last) = (first.parse().ok()?, last.parse().ok()?);
    (0 < first && first <= last && last < u64::MAX).then_some(first..=last)
}

fn unpack(bytes: &[u8], numbers: &RangeInclusive<u64>) -> Result<Vec<FullRound>> {
    let rest = bytes.strip_prefix(MAGIC).context("it is damaged, or from a newer headwater")?;
    let body = rest.split_first_chunk().filter(|(hash, body)| blake3::hash(body) == **hash);
    let rounds: Vec<FullRound> =
        decode(body.context("it is damaged: restore it from a backup")?.1)?;
    let found = rounds.iter().map(|full| full.round.header.number);
    ensure!(found.eq(numbers.clone()), "it does not hold the snapshots that its name says");
    Ok(rounds)
}
