//! A log with any bytes changed opens without a panic, and gives back only what was written.
#![no_main]

use std::sync::Arc;

use headwater_format::{Chunk, Parcel, Seal, SealVersion, decode, encode};
use headwater_fuzz::{HEAD, edit, edited, sample_transfer};
use headwater_state::{State, check_transfers};
use headwater_store::{Chosen, Disk, FakeDisk, Record, StoreConfig, Verdicts, open};

const CONFIG: StoreConfig = StoreConfig { history_bytes: 1 << 20, segment_bytes: 1 << 13 };

/// An earlier release's form of a record is written back in the present one.
fn check_record(bytes: &[u8]) {
    let Ok(written) = decode::<Record>(bytes).map(|it| encode(&it)) else { return };
    assert_eq!(encode(&decode::<Record>(&written).unwrap()), written);
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_record(bytes);

    let (disk, head) = (FakeDisk::new(0), HEAD.manifest.head_id());
    let (mut log, db, _) = open(Arc::new(disk.clone()), head, CONFIG).unwrap();
    let (mut state, mut rounds) = (State::new(&HEAD.manifest, 0), Vec::new());
    let transfer = sample_transfer();
    let (chunks, checked) = (Chunk::pack([&transfer[..]]), check_transfers([&transfer[..]]));
    for round in 1..=8 {
        let hashes = chunks.iter().map(Chunk::hash).collect();
        let proposals = Default::default();
        let seal = Seal {
            round,
            version: SealVersion::V3(Default::default()),
            chunks: hashes,
            clock_ms: 0,
            final_height: 0,
            proposals,
        };
        let signature = seal.signed_by(head, &HEAD.members[0].head);
        let parcel = Parcel { seal, signature, chunks: chunks.clone() };
        let round = Arc::new(state.execute(vec![parcel; 2], Vec::new(), &[&checked[0]; 2]));
        let certificate = Arc::new(HEAD.sign(round.header.clone(), Vec::new()));
        let (previous, parcels) = (round.header.previous, round.inputs.parcels.clone());
        let chosen = Arc::new(Chosen { previous, parcels, events: Vec::new() });
        let _ = edited(&Verdicts::of(&round), bytes).map(|it| it.into_round(&chosen));
        if round.header.number % 2 == 0 {
            log.append(&[Record::Chosen(chosen)]).unwrap();
        }
        log.append(&[Record::Round(round.clone()), Record::Certified(certificate)]).unwrap();
        rounds.push(round);
    }
    // In a file, the checksum would keep these edits from the decoder.
    let mut lean = encode(&Record::Round(rounds[0].clone()));
    edit(&mut lean, bytes);
    check_record(&lean);
    check_record(&[&lean[..lean.len() - size_of::<u32>()], bytes].concat());
    db.upkeep(0).unwrap();
    drop((log, db));

    let names = disk.list().unwrap();
    for edits in bytes.chunks(16) {
        let file = disk.open(&names[usize::from(edits[0]) % names.len()]).unwrap();
        let mut content = file.read_vec(0, file.size().unwrap() as usize).unwrap();
        if !content.is_empty() {
            edit(&mut content, &edits[1..]);
            file.write_at(0, &content).unwrap();
        }
    }
    let Ok((_, db, _)) = open(Arc::new(disk), head, CONFIG) else { return };
    for written in rounds {
        if let Ok(Some(read)) = db.round(written.header.number) {
            assert_eq!(read, written);
        }
    }
});
