//! Lays an append's frames out in the segment that the log is filling.

use std::{io, sync::Arc};

use borsh::BorshSerialize;
use headwater_format::encode;

use crate::files::SegmentId;
use crate::frame::{BLOCK_BYTES, Borrowing, Frame, HEADER_BYTES, Kind};
use crate::packing::{Base, WORTH_PACKING, has_links_to_pack, pack};
use crate::spans::Opening;
use crate::traffic::Traffic;
use crate::{Aligned, Chosen, DiskFile, Record, misuse};

/// A buffer that grew past this is freed once appends are small again.
const KEPT_BUFFER_BYTES: usize = 1 << 20;
/// Smaller writes pass the system's cache. Larger ones stay in it, as readers then fall behind what the
/// store keeps in memory.
pub const DIRECT_BYTES: usize = 256 << 10;
/// A filler takes at most one part in so many of its append.
const FILLER_SHARE: usize = 6;

pub struct Writer {
    pub id: SegmentId,
    pub file: Arc<dyn DiskFile>,
    pub capacity: u64,
    pub has_records: bool,
    syncs: u32,
    pub synced: u32,
    pub staged: Vec<Staged>,
    /// It packs nothing, and writes no filler.
    is_plain: bool,
    /// The segment's newest such record.
    lender: Option<Lender>,
    /// The newest among the staged frames. An older one has no signature in common with them.
    certificate: Option<Base>,
    /// The segment's bytes from the start of the block that `synced` is in.
    buffer: Vec<u8>,
}

pub struct Staged {
    pub frame: Frame,
    /// Its size before packing.
    pub plain_bytes: usize,
    pub record: Option<Record>,
}

struct Lender {
    chosen: Arc<Chosen>,
    offset: u32,
    /// If it is packed.
    as_base: Option<Base>,
}

impl Writer {
    pub fn new(id: SegmentId, file: Arc<dyn DiskFile>, capacity: u64, is_plain: bool) -> Self {
        let (has_records, syncs, synced, staged, lender, certificate, buffer) = Default::default();
        Self {
            id,
            file,
            capacity,
            is_plain,
            has_records,
            syncs,
            synced,
            staged,
            lender,
            certificate,
            buffer,
        }
    }

    fn buffer_offset(&self) -> u64 {
        (self.synced as usize / BLOCK_BYTES * BLOCK_BYTES) as u64
    }

    pub fn end(&self) -> u64 {
        self.buffer_offset() + self.buffer.len() as u64
    }

    pub fn traffic(&self) -> Traffic {
        Traffic { bytes: self.synced, writes: self.syncs }
    }

    pub fn lends_to(&self, record: &Record) -> bool {
        let leads_to = |round| self.lender.as_ref().is_some_and(|it| it.chosen.leads_to(round));
        matches!(record, Record::Round(round) if leads_to(round))
    }

    pub fn stage_opening(&mut self, opening: &Opening) -> io::Result<()> {
        self.put(Kind::Opening, 0, opening).map(|staged| self.staged.push(staged))
    }

    /// The caller adds the result to `staged`. Certificates and the other facts that guard money are
    /// never packed, so that no damage beside them can take them along.
    pub fn put_record(&mut self, kind: Kind, number: u64, record: &Record) -> io::Result<Staged> {
        let (offset, start) = (self.end() as u32, self.begin_frame());
        let lender = self.lender.as_ref().filter(|_| self.lends_to(record));
        match (record, lender) {
            (Record::Round(round), Some(lender)) => {
                let (whole, parcels) = (encode(record), Chosen::parcels_in(round));
                Borrowing { whole, parcels, lender: lender.offset }.serialize(&mut self.buffer)?
            }
            _ => record.serialize(&mut self.buffer)?,
        }
        let plain = &self.buffer[start + HEADER_BYTES..];
        let (plain_bytes, as_base) = (plain.len(), || Base { offset, plain: plain.to_vec() });
        let is_light = WORTH_PACKING.contains(&plain_bytes);
        let has_links = |parcels| has_links_to_pack(plain_bytes, parcels);
        let with_certificate = || pack(plain, self.certificate.as_ref());
        let packed = match (record, lender) {
            _ if self.is_plain => None,
            (_, Some(lender)) => lender.as_base.as_ref().map(|base| pack(plain, Some(base))),
            (Record::Round(it), _) => has_links(&it.inputs.parcels).then(|| pack(plain, None)),
            (Record::Chosen(it), _) => (is_light || has_links(&it.parcels)).then(with_certificate),
            (Record::Holds(_), _) => is_light.then(with_certificate),
            _ => None,
        };
        match record {
            Record::Certified(_) => self.certificate = Some(as_base()),
            Record::Chosen(chosen) => {
                let as_base = packed.is_some().then(as_base);
                self.lender = Some(Lender { chosen: chosen.clone(), offset, as_base });
            }
            _ => {}
        }
        if let Some(packed) = packed {
            self.buffer.truncate(start + HEADER_BYTES);
            self.buffer.extend(packed);
        }
        let frame = self.end_frame(kind, number, start)?;
        Ok(Staged { frame, plain_bytes: HEADER_BYTES + plain_bytes, record: Some(record.clone()) })
    }

    fn put(
        &mut self,
        kind: Kind,
        number: u64,
        payload: &impl BorshSerialize,
    ) -> io::Result<Staged> {
        let start = self.begin_frame();
        payload.serialize(&mut self.buffer)?;
        let frame = self.end_frame(kind, number, start)?;
        Ok(Staged { frame, plain_bytes: self.buffer.len() - start, record: None })
    }

    /// Returns its place in the buffer, where the caller then adds the payload.
    fn begin_frame(&mut self) -> usize {
        self.buffer.extend([0; HEADER_BYTES]);
        self.buffer.len() - HEADER_BYTES
    }

    fn end_frame(&mut self, kind: Kind, number: u64, start: usize) -> io::Result<Frame> {
        let (offset, synced) = ((self.buffer_offset() + start as u64) as u32, self.synced);
        let end = self.end().try_into().map_err(|_| misuse("a record is too large to log"))?;
        let frame = Frame { kind, number, offset, end, synced, base: None, is_packed: false };
        frame.seal(self.id.tag, &mut self.buffer[start..])?;
        Ok(frame.described_by(&self.buffer[start + HEADER_BYTES..]))
    }

    /// Ends an append. A last block that is nearly full would otherwise be written twice.
    pub fn fill_last_block(&mut self) {
        let (start, appended) = (self.buffer.len(), (self.end() - u64::from(self.synced)) as usize);
        let room = start.next_multiple_of(BLOCK_BYTES) - start;
        if (HEADER_BYTES..=appended / FILLER_SHARE).contains(&room) && !self.is_plain {
            self.buffer.resize(start + room, 0);
            match self.end_frame(Kind::Filler, 0, start) {
                Ok(frame) => self.staged.push(Staged { frame, plain_bytes: 0, record: None }),
                Err(_) => self.buffer.truncate(start),
            }
        }
    }

    pub fn write_closing_frame(&mut self) -> io::Result<()> {
        let length = self.buffer.len();
        self.put(Kind::Synced, 0, &())?;
        self.write()?;
        self.buffer.truncate(length);
        Ok(())
    }

    /// What is to be written, and where.
    pub fn blocks(&self) -> (u64, Aligned) {
        (self.buffer_offset(), Aligned::padded(&self.buffer))
    }

    pub fn write(&mut self) -> io::Result<()> {
        let length = self.buffer.len();
        if length < DIRECT_BYTES {
            let (offset, blocks) = self.blocks();
            return self.file.write_blocks(offset, &blocks);
        }
        self.buffer.resize(length.next_multiple_of(BLOCK_BYTES), 0);
        let written = self.file.write_at(self.buffer_offset(), &self.buffer);
        self.buffer.truncate(length);
        written
    }

    pub fn on_synced(&mut self) {
        let length = self.buffer.len();
        (self.synced, self.syncs, self.certificate) = (self.end() as u32, self.syncs + 1, None);
        self.buffer.drain(..length / BLOCK_BYTES * BLOCK_BYTES);
        if self.buffer.capacity() > KEPT_BUFFER_BYTES.max(1024 * length) {
            self.buffer.shrink_to_fit();
        }
    }
}
