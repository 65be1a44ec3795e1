//! An archive on disk: a manifest, and parts of history such as a member keeps.

use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use headwater_client::ShownManifest;
use headwater_files::{
    Found, Readers, SETTLED_MS_FILE, SETTLEMENT_FILE, STAYERS_FILE, Settlement, pretty_json,
    read_json, read_manifest, replace, write_new,
};
use headwater_format::{
    Ancestor, AppliedRound, Certificate, Header, Manifest, PublicKey, Round, decode,
};
use headwater_store::{PartName, decode_part, encode_part};

pub(crate) const MANIFEST_FILE: &str = "manifest.json";
/// Releases up to 0.4 wrote whole rounds into files named `FIRST-LAST.rounds`.
const OLD_SUFFIX: &str = ".rounds";
/// Then come the BLAKE3 hash of the rest, and the rounds.
const OLD_MAGIC: &[u8] = b"headwater-rounds-1\n";

pub struct Archive {
    folder: PathBuf,
    /// That one, and any others that it reads.
    folders: Vec<PathBuf>,
    manifest: Manifest,
    /// Each one's rounds and path. They rise, and may overlap.
    files: Vec<(Range<u64>, PathBuf)>,
    /// The newest round with a certificate. Nothing vouches for later ones.
    last: Option<u64>,
    /// Files may have later rounds, but the head never had them.
    settled: Option<Box<Certificate>>,
}

impl Archive {
    pub fn open(folder: &Path) -> Result<Self> {
        Self::open_with(folder, false, Vec::new())
    }

    /// For a reader that has another way to the state after a gap.
    pub fn open_after_gaps(folder: &Path) -> Result<Self> {
        Self::open_with(folder, true, Vec::new())
    }

    /// With all the folders that its member has in that object store. None if there is no other.
    pub fn with_other_folders(&self) -> Result<Option<Self>> {
        let others = others_of_member(&self.folder, &self.manifest)?;
        (!others.is_empty()).then(|| Self::open_with(&self.folder, true, others)).transpose()
    }

    fn open_with(folder: &Path, skips_gaps: bool, others: Vec<PathBuf>) -> Result<Self> {
        let name = folder.display();
        let manifest = read_manifest(&folder.join(MANIFEST_FILE));
        let manifest = manifest.with_context(|| format!("{name} is not an archive"))?;
        let (settled, mut found) = (read_settlement(folder, &manifest)?, Vec::new());
        let folders = [vec![folder.to_owned()], others].concat();
        for folder in &folders {
            found.extend(files_in(folder)?);
        }
        found.retain(|(rounds, _)| settled.as_ref().is_none_or(|it| rounds.start <= it.number()));
        found.sort_by_key(|(rounds, _)| (rounds.start, rounds.end));
        let (mut files, mut twins) = (Vec::<(Range<u64>, PathBuf)>::new(), Vec::new());
        for (rounds, file) in found {
            let end = files.last().map_or(rounds.start, |(before, _)| before.end);
            ensure!(
                skips_gaps || rounds.start <= end,
                "in {name}, a file that ends at snapshot {} is followed by one that starts at {}: \
                 restore what is missing",
                end - 1,
                rounds.start
            );
            if rounds.end > end {
                files.push((rounds, file));
                twins.clear();
            } else if files.last().is_some_and(|(before, _)| *before == rounds) {
                twins.push((rounds, file));
            }
        }
        let mut archive =
            Self { folder: folder.into(), folders, manifest, files, last: None, settled };
        // A member writes its last part anew if the final round came with no certificate.
        for twin in twins {
            if let Found::Is(rounds) = Found::of(archive.read(&twin))?
                && rounds.last().is_some_and(|it| it.certificate.is_some())
            {
                archive.files.pop();
                archive.files.push(twin);
                break;
            }
        }
        for file in archive.files.iter().rev() {
            let certified = archive.read(file)?.into_iter().rfind(|it| it.certificate.is_some());
            if let Some(round) = certified {
                archive.last = Some(round.header.number);
                break;
            }
        }
        Ok(archive)
    }

    /// The caller has a proof of `later`.
    pub(crate) fn amend(&mut self, later: Manifest) -> Result<()> {
        replace(&self.folder.join(MANIFEST_FILE), pretty_json(&later), Readers::Anyone)?;
        self.manifest = later;
        Ok(())
    }

    /// Fails unless its own certificates lead from `trusted` to the manifest of its last snapshot.
    /// Anyone can write a later manifest that keeps the head's id.
    fn require_led_to_by(&self, trusted: &Manifest) -> Result<()> {
        let (Some(snapshots), false) = (self.snapshots(), trusted.includes(&self.manifest)) else {
            return Ok(());
        };
        let wanted = self.last_certificate()?.header.edition();
        let (shown, mut proven) = (ShownManifest::from(self.manifest.clone()), trusted.clone());
        let mut after = snapshots.start() - 1;
        while proven.edition() < wanted {
            let rounds = self.rounds_after(after)?;
            let last = rounds.last().context(
                "the archive has a later manifest, and does not prove it: give the one that \
                 `headwater amend fetch` writes",
            )?;
            after = last.header.number;
            proven = shown.proven_by(&proven, rounds.iter().flat_map(|it| &it.certificate));
        }
        Ok(())
    }

    /// Fails unless `trusted` leads to its last snapshot's manifest. Forgets any edition after both
    /// of those, as nothing vouches for it.
    pub fn prove_manifest(&mut self, trusted: &Manifest) -> Result<()> {
        self.require_led_to_by(trusted)?;
        let proven = trusted.edition().max(self.last_certificate()?.header.edition());
        self.manifest = self.manifest.through(proven.min(self.manifest.edition()));
        Ok(())
    }

    /// Fails if its last snapshot is from before some of `manifest`'s members had their keys.
    pub fn require_ends_with_keys_of(&self, manifest: &Manifest) -> Result<()> {
        ensure!(
            manifest.at(self.last_certificate()?.header.edition()).speaks_for(manifest),
            "the archive ends before a firm joined or replaced its keys, and the former keys could have \
             made it up since: run `headwater archive save` again, or give the manifest of its time if \
             you trust those keys"
        );
        Ok(())
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn folders(&self) -> &[PathBuf] {
        &self.folders
    }

    /// The first round after the last gap below `last`.
    pub fn unbroken_from(&self, last: u64) -> Option<u64> {
        let files = &self.files[..self.files.partition_point(|(it, _)| it.start <= last)];
        let mut stretches = files.chunk_by(|(before, _), (after, _)| after.start <= before.end);
        stretches.next_back().map(|files| files[0].0.start)
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// None if it is empty.
    pub fn snapshots(&self) -> Option<RangeInclusive<u64>> {
        Some(self.files.first()?.0.start..=self.last?)
    }

    /// The snapshot that the head has settled on, if the folder says so.
    pub(crate) fn settled_on(&self) -> Option<u64> {
        self.settled.as_ref().map(|certificate| certificate.number())
    }

    /// The header of [`Self::settled_on`].
    pub(crate) fn settled_header(&self) -> Option<&Header> {
        self.settled.as_ref().map(|certificate| &certificate.header)
    }

    /// When the main ledger settled the head, if whoever saved the archive had that ledger.
    pub(crate) fn settled_ms(&self) -> Result<Option<u64>> {
        let path = self.folder.join(SETTLED_MS_FILE);
        path.try_exists()?.then(|| headwater_files::read_json(&path)).transpose()
    }

    /// None unless it was a stay that settled it.
    pub(crate) fn stayers(&self) -> Result<Option<Vec<PublicKey>>> {
        let path = self.folder.join(STAYERS_FILE);
        path.try_exists()?.then(|| read_json(&path)).transpose()
    }

    /// Call it before [`Self::settle`].
    pub(crate) fn note_stayers(&self, stayers: &[PublicKey]) -> Result<()> {
        replace(&self.folder.join(STAYERS_FILE), pretty_json(&stayers), Readers::OwnerOnly)?;
        Ok(())
    }

    /// Some of the rounds above `after`, ending with a certificate. Checked only for damage.
    pub fn rounds_after(&self, after: u64) -> Result<Vec<AppliedRound>> {
        let mut rounds: Vec<AppliedRound> = Vec::new();
        for file in &self.files[self.files.partition_point(|(it, _)| it.end <= after + 1)..] {
            let taken = rounds.last().map_or(after, |round| round.header.number);
            rounds.extend(self.read(file)?.into_iter().filter(|it| it.header.number > taken));
            if let Some(certified) = rounds.iter().rposition(|round| round.certificate.is_some()) {
                rounds.truncate(certified + 1);
                return Ok(rounds);
            }
        }
        Ok(Vec::new())
    }

    /// That of its last snapshot. Checked only for damage.
    pub fn last_certificate(&self) -> Result<Certificate> {
        let last = self.last.context("the archive has no snapshots")?;
        let round = self.rounds_after(last - 1)?.pop();
        round.and_then(|it| it.certificate).context("the archive changed while it was read")
    }

    /// See [`Ancestor::path`]. Checked only for damage.
    pub fn ancestors(&self, from: u64, to: u64) -> Result<Vec<Ancestor>> {
        // The way only goes down, so each file is read once.
        let mut at_hand: Vec<Header> = Vec::new();
        let header = |number| {
            if at_hand.first().is_none_or(|first| first.number > number) {
                let file = self.files.get(self.files.partition_point(|(it, _)| it.end <= number));
                let rounds = file.map(|file| self.read(file)).transpose()?.unwrap_or_default();
                at_hand = rounds.into_iter().map(|round| round.header).collect();
            }
            let found = at_hand.iter().find(|header| header.number == number).cloned();
            found.with_context(|| format!("the archive lacks snapshot {number}"))
        };
        Ancestor::path((from, to), header).collect()
    }

    /// Whole and durable, or not at all. The rounds must follow on from the last, and end with a
    /// certificate.
    pub(crate) fn append(&mut self, rounds: &[AppliedRound]) -> Result<()> {
        let (name, bytes) = encode_part(rounds)?;
        let path = self.folder.join(name.to_string());
        write_new(&path, bytes, Readers::OwnerOnly)?;
        self.files.push((name.rounds(), path));
        self.last = Some(name.rounds().end - 1);
        Ok(())
    }

    /// Durable on return. No reader goes past that certificate afterwards.
    pub(crate) fn settle(&mut self, certificate: Certificate, time_ms: Option<u64>) -> Result<()> {
        certificate
            .verify_in_its_edition(&self.manifest)
            .context("the member sent a false certificate")?;
        if let Some(time_ms) = time_ms {
            replace(&self.folder.join(SETTLED_MS_FILE), pretty_json(&time_ms), Readers::OwnerOnly)?;
        }
        let text = pretty_json(&Settlement { certificate });
        replace(&self.folder.join(SETTLEMENT_FILE), text, Readers::OwnerOnly)?;
        Self::open(&self.folder).map(|settled| *self = settled)
    }

    fn read(&self, (numbers, path): &(Range<u64>, PathBuf)) -> Result<Vec<AppliedRound>> {
        let bytes = std::fs::read(path);
        let bytes = bytes.with_context(|| format!("cannot read {}", path.display()))?;
        let rounds = match path.to_string_lossy().ends_with(OLD_SUFFIX) {
            true => unpack_old(&bytes),
            false => decode_part(&bytes).map(|(_, rounds)| rounds).map_err(Into::into),
        };
        let damaged = || format!("{} is damaged: restore it from a backup", path.display());
        // A decoder's error must not pass for the disk's.
        let mut rounds = rounds.map_err(|why| anyhow!("{why:#}")).with_context(damaged)?;
        ensure!(
            rounds.iter().map(|round| round.header.number).eq(numbers.clone()),
            "{} does not hold the snapshots that its name says",
            path.display()
        );
        let Some(settled) = &self.settled else { return Ok(rounds) };
        rounds.retain(|round| round.header.number <= settled.number());
        if let Some(last) = rounds.last_mut().filter(|it| it.header.number == settled.number()) {
            ensure!(
                last.header == settled.header,
                "{} has another snapshot {} than the one that the head settled on",
                path.display(),
                settled.number()
            );
            last.certificate = Some(Certificate::clone(settled));
        }
        Ok(rounds)
    }
}

/// A group writes to `member-N`, and each of its nodes with a limit on age to `member-N-NAME`.
fn others_of_member(folder: &Path, manifest: &Manifest) -> Result<Vec<PathBuf>> {
    let folder = folder.canonicalize()?;
    let member_of = |name: &str| Some(name.strip_prefix("member-")?.split('-').next()?.to_owned());
    let member = folder.file_name().and_then(|name| member_of(name.to_str()?));
    let head = folder.parent().filter(|it| it.ends_with(manifest.head_id().to_string()));
    let Some(head) = head.filter(|_| member.is_some()) else { return Ok(Vec::new()) };
    let names = names_in(head)?.into_iter().filter(|name| member_of(name) == member);
    Ok(names.map(|name| head.join(name)).filter(|it| *it != folder && it.is_dir()).collect())
}

/// Each one's rounds and path.
fn files_in(folder: &Path) -> Result<Vec<(Range<u64>, PathBuf)>> {
    let mut found = Vec::new();
    for name in names_in(folder)? {
        let path = folder.join(&name);
        // An object store has its later parts in numbered subfolders.
        if name.parse::<u64>().is_ok() && path.metadata()?.is_dir() {
            let nested = |file: String| Some((rounds_of(&file)?, path.join(file)));
            found.extend(names_in(&path)?.into_iter().filter_map(nested));
        }
        found.extend(rounds_of(&name).map(|rounds| (rounds, path)));
    }
    Ok(found)
}

fn names_in(folder: &Path) -> Result<Vec<String>> {
    let files = folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))?;
    files.map(|file| Ok(file?.file_name().into_string().unwrap_or_default())).collect()
}

fn read_settlement(folder: &Path, manifest: &Manifest) -> Result<Option<Box<Certificate>>> {
    let path = folder.join(SETTLEMENT_FILE);
    if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
        return Ok(None);
    }
    let Settlement { certificate } = read_json(&path)?;
    certificate
        .verify_in_its_edition(manifest)
        .with_context(|| format!("{} is damaged", path.display()))?;
    Ok(Some(certificate.into()))
}

fn rounds_of(file_name: &str) -> Option<Range<u64>> {
    let Some(numbers) = file_name.strip_suffix(OLD_SUFFIX) else {
        return PartName::parse(file_name).map(|part| part.rounds());
    };
    let (first, last) = numbers.split_once('-')?;
    let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
    (0 < first && first <= last && last < u64::MAX).then(|| first..last + 1)
}

fn unpack_old(bytes: &[u8]) -> Result<Vec<AppliedRound>> {
    let rest = bytes.strip_prefix(OLD_MAGIC).context("its first line is wrong")?;
    let body = rest.split_first_chunk().filter(|(hash, body)| blake3::hash(body) == **hash);
    let rounds: Vec<(Round, Option<Certificate>)> = decode(body.context("it fails its hash")?.1)?;
    Ok(rounds.into_iter().map(|(round, proof)| AppliedRound::new(&round, proof)).collect())
}
