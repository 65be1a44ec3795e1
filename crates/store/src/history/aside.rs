//! Fills holes in history from the log's segments that were set aside, once they can be read again.

use std::collections::BTreeMap;
use std::{io, sync::Arc};

use headwater_format::{AppliedRound, Certificate, Manifest, Round, decode};

use super::{Filled, Thinning};
use crate::files::SegmentId;
use crate::frame::{Kind, Scan};
use crate::{Database, Record, aside};

impl Database {
    /// Reads every such segment, so call it seldom. Their rounds are checked as a peer's are.
    pub fn fill_from_aside(&self, manifest: &Manifest) -> io::Result<()> {
        let (disk, mut has_filled) = (&self.shared.disk, false);
        let names = disk.list()?;
        let mut files: Vec<(SegmentId, String)> =
            self.catalog().stock.kept.iter().map(|id| (*id, id.log_name())).collect();
        files.extend(aside::segments(&names).map(|(id, name)| (id, name.into())));
        files.sort();
        // A round's certificate may be in the next segment.
        let mut certificates = BTreeMap::new();
        for (id, name) in files.into_iter().rev() {
            let wanted = self.wanted_of_all();
            if wanted.is_empty() {
                break;
            }
            let Ok(scan) = disk.open(&name).and_then(|file| Scan::of(&*file, id.tag)) else {
                continue;
            };
            let mut rounds = BTreeMap::new();
            let frames = scan.frames.iter().filter(|frame| {
                matches!(frame.kind, Kind::Round | Kind::Certified)
                    && wanted.iter().any(|it| it.contains(&frame.number))
            });
            for frame in frames {
                match decode(&frame.payload(&scan.bytes)) {
                    Ok(Record::Round(round)) => _ = rounds.insert(frame.number, round),
                    Ok(Record::Certified(it)) => _ = certificates.insert(frame.number, it),
                    _ => {}
                }
            }
            for wanted in wanted.into_iter().rev() {
                let mut newest: Vec<_> = wanted.rev().map_while(|it| rounds.remove(&it)).collect();
                newest.reverse();
                if !newest.is_empty() {
                    let applied = as_applied(&newest, &mut certificates);
                    has_filled |= self.fill_out_of_turn(manifest, applied)? == Filled::Some;
                }
            }
        }
        // Readers see nothing of a part until it is ended.
        if has_filled { self.pause_filling(0, false) } else { Ok(()) }
    }
}

fn as_applied(
    rounds: &[Arc<Round>],
    certificates: &mut BTreeMap<u64, Arc<Certificate>>,
) -> Vec<AppliedRound> {
    let mut thinning = Thinning::default();
    let applied = |round: &Arc<Round>| {
        let certificate = certificates.remove(&round.header.number).map(Arc::unwrap_or_clone);
        let mut round =
            AppliedRound::new(round, certificate.filter(|it| it.header == round.header));
        thinning.apply(&mut round);
        round
    };
    rounds.iter().map(applied).collect()
}
