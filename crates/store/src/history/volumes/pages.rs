//! A volume's run, as objects called pieces. Each page there is followed by a keyed hash.

use std::{io, num::NonZero, sync::Arc};

use lru::LruCache;
use parking_lot::Mutex;

use super::{Objects, Volume, VolumeName};
use crate::damaged;
use crate::history::History;
use crate::history::run::{PAGE_BYTES, Pages, Run, Sink};

const SEAL_BYTES: usize = 16;
const SEALED_BYTES: usize = PAGE_BYTES + SEAL_BYTES;
const CACHED_PAGES: NonZero<usize> = NonZero::new(4096).unwrap();
/// What a reader of a whole volume fetches at once.
const STREAMED_PAGES: u64 = 256;

/// By a volume's id and a page's number.
pub struct Cache(Mutex<LruCache<(u64, u64), Vec<u8>>>);

impl Default for Cache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::unbounded()))
    }
}

fn seal(key: &[u8; 32], number: u64, page: &[u8]) -> [u8; SEAL_BYTES] {
    let mut hasher = blake3::Hasher::new_keyed(key);
    let hash = hasher.update(page).update(&number.to_le_bytes()).finalize();
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

struct Fetched {
    volume: Arc<Volume>,
    objects: Arc<dyn Objects>,
    cache: Arc<Cache>,
    cached_pages: usize,
    pages_at_once: u64,
}

impl Fetched {
    /// None if the store lacks them, or gives other bytes.
    fn fetch(&self, first: u64) -> io::Result<Option<Vec<u8>>> {
        let Volume { key, label } = &*self.volume;
        let (piece, at) = (first / label.piece_pages, first % label.piece_pages);
        let count = self.pages_at_once.min(label.piece_pages - at).min(label.summary.pages - first);
        let range = at * SEALED_BYTES as u64..(at + count) * SEALED_BYTES as u64;
        let is_sound = |bytes: &Vec<u8>| {
            let mut pages = bytes.as_chunks::<SEALED_BYTES>().0.iter().zip(first..);
            bytes.len() == count as usize * SEALED_BYTES
                && pages
                    .all(|(it, number)| it[PAGE_BYTES..] == seal(key, number, &it[..PAGE_BYTES]))
        };
        Ok(self.objects.get(&label.name.piece(piece), range)?.filter(is_sound))
    }
}

impl Pages for Fetched {
    fn read(&self, number: u64, page: &mut [u8; PAGE_BYTES]) -> io::Result<()> {
        let id = self.volume.label.name.id;
        if let Some(cached) = self.cache.0.lock().get(&(id, number)) {
            page.copy_from_slice(cached);
            return Ok(());
        }
        // A volume takes long to make again, so one garbled reply does not condemn it.
        let fetched = self.fetch(number).transpose().or_else(|| self.fetch(number).transpose());
        let bytes = fetched.ok_or_else(|| damaged("a page of a volume is gone or damaged"))??;
        page.copy_from_slice(&bytes[..PAGE_BYTES]);
        let mut cache = self.cache.0.lock();
        for (sealed, number) in bytes.chunks(SEALED_BYTES).zip(number..) {
            cache.put((id, number), sealed[..PAGE_BYTES].into());
            if cache.len() > self.cached_pages {
                cache.pop_lru();
            }
        }
        Ok(())
    }
}

fn run_of(fetched: Fetched) -> Arc<Run> {
    let label = &fetched.volume.label;
    Arc::new(Run::new(label.name.id, label.summary.clone(), fetched))
}

impl History {
    /// For look-ups. Its reads block.
    pub(super) fn open_volume(&self, volume: &Arc<Volume>, objects: &Arc<dyn Objects>) -> Arc<Run> {
        let (volume, objects, cache) =
            (volume.clone(), objects.clone(), self.volumes.pages.clone());
        run_of(Fetched {
            volume,
            objects,
            cache,
            cached_pages: CACHED_PAGES.get(),
            pages_at_once: 1,
        })
    }
}

/// For reading all of it, past the cache.
pub fn stream(volume: &Arc<Volume>, objects: &Arc<dyn Objects>) -> Arc<Run> {
    let (volume, objects, cache) = (volume.clone(), objects.clone(), Arc::default());
    let (cached_pages, pages_at_once) = (STREAMED_PAGES as usize, STREAMED_PAGES);
    run_of(Fetched { volume, objects, cache, cached_pages, pages_at_once })
}

/// Uploads each piece once it is full.
pub struct Upload {
    name: VolumeName,
    key: [u8; 32],
    piece_pages: u64,
    objects: Arc<dyn Objects>,
    pages: u64,
    piece: Vec<u8>,
}

impl Upload {
    pub fn new(volume: &Volume, objects: Arc<dyn Objects>) -> Self {
        let (name, key, piece_pages) = (volume.label.name, volume.key, volume.label.piece_pages);
        Self { name, key, piece_pages, objects, pages: 0, piece: Vec::new() }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if !self.piece.is_empty() {
            let name = self.name.piece((self.pages - 1) / self.piece_pages);
            put_checked(&*self.objects, &name, &std::mem::take(&mut self.piece))?;
        }
        Ok(())
    }
}

impl Sink for Upload {
    fn append(&mut self, pages: &[u8]) -> io::Result<()> {
        for page in pages.chunks(PAGE_BYTES) {
            self.piece.extend_from_slice(page);
            self.piece.extend(seal(&self.key, self.pages, page));
            self.pages += 1;
            if self.pages.is_multiple_of(self.piece_pages) {
                self.flush()?;
            }
        }
        Ok(())
    }
}

pub fn put_checked(objects: &dyn Objects, name: &str, bytes: &[u8]) -> io::Result<()> {
    objects.put(name, bytes)?;
    match objects.get(name, 0..bytes.len() as u64)? {
        Some(found) if found == bytes => Ok(()),
        _ => Err(io::Error::other(format!("it does not give back {name} as it was given"))),
    }
}
