//! A log in plain vectors, and made-up records to drive it and the store alike.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use headwater_format::*;
use headwater_store::{
    Chosen, Database, FakeDisk, Horizon, Log, Record, StoreConfig, Summary, open,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

/// Small enough that a few dozen rounds rotate, recycle and prune.
pub const TINY: StoreConfig = StoreConfig { history_bytes: 96 << 10, segment_bytes: 8 << 10 };
pub const UNPRUNED: StoreConfig = StoreConfig { history_bytes: 1 << 30, ..TINY };

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub static MANIFEST: LazyLock<Manifest> = LazyLock::new(|| {
    Manifest::new(
        LedgerId([1; 32]),
        Hash([2; 32]),
        Terms::default(),
        (0..3).map(|at| MemberCard::new(&key(at), &key(10 + at), &key(20 + at))).collect(),
    )
});

pub fn open_fake(disk: &FakeDisk, config: StoreConfig) -> (Log, Database, Summary) {
    open(Arc::new(disk.clone()), MANIFEST.head_id(), config).expect("the store opens")
}

pub fn saved(snapshot: u64) -> Horizon {
    Horizon { saved: snapshot, settled: false }
}

/// A well-formed transfer that spends an entry of its own. The store checks no signature.
pub fn transfer(nonce: u64) -> Transfer {
    let input = EntryId::of_genesis(LedgerId::default(), nonce);
    let output = Output::new(1, Address::owner_only(MANIFEST.members[0].keys.funds));
    let witness = Witness { key: output.address.owner, signature: Signature([7; 64]) };
    Transfer { body: Body::new(vec![input], vec![output]), witnesses: vec![witness] }
}

pub fn parcel(round: u64, transfers: &[Vec<u8>]) -> Parcel {
    let chunks = Chunk::pack(transfers.iter().map(Vec::as_slice));
    let (hashes, proposals) = (chunks.iter().map(Chunk::hash).collect(), Proposals::default());
    let seal = Seal {
        round,
        version: SealVersion::V1,
        chunks: hashes,
        clock_ms: 0,
        final_height: 0,
        proposals,
    };
    Parcel { seal, signature: Signature([5; 64]).into(), chunks }
}

/// What a member logs at once in a busy head, with the same signatures in all three: the certificate of
/// the round `before`, holds, and what the `next` is made of.
pub fn step(before: &Round, next: &Round) -> [Record; 3] {
    let RoundInputs { parcels, events, .. } = next.inputs.clone();
    let (header, number) = (before.header.clone(), before.header.number);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(number);
    let signatures = [(); 20].map(|()| Signature(random.random()));
    let hold = |it: Signature| Hold { number, header: Some(Hash([4; 32])), signature: it.into() };
    let (holds, signatures) = (signatures.map(hold).into(), signatures.map(Into::into).into());
    [
        Record::Certified(Arc::new(Certificate { header, signatures, unpaid: Vec::new() })),
        Record::Holds(holds),
        Record::Chosen(Arc::new(Chosen { previous: next.header.previous, parcels, events })),
    ]
}

/// Applies them all, spread over three lanes.
pub fn round_of(number: u64, transfers: &[Vec<u8>]) -> Arc<Round> {
    let mut lanes = transfers.chunks(transfers.len().div_ceil(3).max(1));
    let parcels = (0..3).map(|_| parcel(number, lanes.next().unwrap_or_default())).collect();
    let inputs = RoundInputs { number, parcels, events: Vec::new(), forged: Vec::new() };
    let id = |bytes| Transfer::decode_with_id(bytes).map(|(id, _)| id).unwrap_or_default();
    let results = RoundResults { ids: inputs.transfers().map(id).collect(), ..Default::default() };
    let header = Header { number, inputs: inputs.digest(), ..Header::first(&MANIFEST) };
    Arc::new(Round { header, inputs, results })
}

pub fn certificate(header: Header) -> Arc<Certificate> {
    Arc::new(Certificate {
        header,
        signatures: vec![Signature([9; 64]).into(); 3],
        unpaid: Vec::new(),
    })
}

/// Round `number` with three transfers, and its certificate.
pub fn certified_round(number: u64) -> [Record; 2] {
    let transfers: Vec<_> = (0..3).map(|at| encode(&transfer(3 * number + at))).collect();
    let round = round_of(number, &transfers);
    [Record::Round(round.clone()), Record::Certified(certificate(round.header.clone()))]
}

#[derive(Debug, Clone, Default)]
pub struct Model {
    pub base: u64,
    pub rounds: Vec<Arc<Round>>,
    pub certificates: BTreeMap<u64, Arc<Certificate>>,
    pub facts: Summary,
    /// The certified rounds that a rebase dropped from the log.
    pub past: BTreeMap<u64, Arc<Round>>,
}

impl Model {
    pub fn end(&self) -> u64 {
        self.base + 1 + self.rounds.len() as u64
    }

    pub fn certified(&self) -> u64 {
        self.certificates.keys().next_back().copied().unwrap_or(self.base)
    }

    pub fn round(&self, number: u64) -> &Arc<Round> {
        &self.rounds[(number - self.base - 1) as usize]
    }

    fn saved_rounds(&self) -> BTreeMap<u64, Arc<Round>> {
        let logged = self.rounds.iter().map(|round| (round.header.number, round.clone()));
        logged.filter(|(number, _)| *number <= self.certified()).chain(self.past.clone()).collect()
    }

    pub fn best(&self) -> Option<u64> {
        self.facts.best.as_ref().map(|best| best.number())
    }

    pub fn apply(&mut self, record: &Record) {
        self.facts.chosen.take_if(|_| {
            matches!(record, Record::Round(_) | Record::Rewind(_) | Record::Rebase(_))
        });
        match record.clone() {
            Record::Round(round) => {
                self.rounds.truncate((round.header.number - self.base - 1) as usize);
                self.rounds.push(round);
            }
            Record::Certified(certificate) if certificate.number() == 0 => {
                self.facts.first = Some(certificate.clone());
                self.apply(&Record::Best(certificate));
            }
            Record::Certified(certificate) => {
                self.certificates.insert(certificate.number(), certificate.clone());
                self.apply(&Record::Best(certificate));
            }
            Record::Best(certificate) if Some(certificate.number()) > self.best() => {
                self.facts.best = Some(certificate);
            }
            Record::Best(_) => {}
            Record::Holds(holds) => self.facts.holds = holds,
            Record::Pending { replaces: true, chunks } => {
                (self.facts.pending, self.facts.pending_after) = (chunks.into(), None);
            }
            Record::Pending { replaces: false, chunks } => {
                self.facts.pending.extend(chunks);
                self.facts.pending_after = Some(self.facts.saved());
            }
            Record::Closing => self.facts.closing = true,
            Record::Ending => self.facts.ending = true,
            Record::NotEnding => self.facts.ending = false,
            Record::Rewind(last) => self.rounds.truncate((last - self.base) as usize),
            Record::Publish(least) => {
                self.facts.least_to_publish = self.facts.least_to_publish.max(Some(least));
            }
            Record::Group(group) => self.facts.group = Some(group),
            Record::Chosen(chosen) => self.facts.chosen = Some(chosen),
            Record::Word(time_ms) => self.facts.word_ms = time_ms,
            Record::Amending(all) => self.facts.amending = Some(all),
            Record::Successions(all) => self.facts.successions = Some(all),
            Record::Closers(all) => self.facts.closers = Some(all),
            Record::Settled(last) => self.facts.settled = Some(last),
            Record::Retirements(all) => self.facts.retirements = Some(all),
            Record::Marks(marks) => self.facts.marks = Some(marks),
            Record::CloseReason(why) => self.facts.close_reason = Some(why),
            Record::Postponed(postponed) => self.facts.postponed = postponed,
            Record::Vouched(_) => {}
            Record::Stall(stall) => self.facts.stall = stall,
            Record::Skipped { .. }
            | Record::Ended(_)
            | Record::Refusable(_)
            | Record::PendingSinceDoubt(_)
            | Record::NextLife(_)
            | Record::Undo(_)
            | Record::Staying(_)
            | Record::LeftOut(_)
            | Record::PendingAt { .. } => self.facts.apply(record),
            Record::Rebase(base) => {
                let (facts, past) = (self.facts.clone(), self.saved_rounds());
                *self = Self { base, facts, past, ..Self::default() };
            }
        }
    }

    /// Whether the store has exactly these rounds, bar a pruned prefix, and these holds and pending.
    pub fn is_in(&self, db: &Database, summary: &Summary) -> bool {
        let rounds = db.rounds();
        (rounds.start > self.base && rounds.end == self.end())
            && (&summary.holds, &summary.pending) == (&self.facts.holds, &self.facts.pending)
            && (&summary.group, &summary.chosen) == (&self.facts.group, &self.facts.chosen)
            && rounds.clone().all(|number| {
                db.round(number).unwrap().as_ref() == Some(self.round(number))
                    && db.certificate(number).unwrap().as_ref() == self.certificates.get(&number)
            })
            && crate::bulk::in_bulk(db, 0..u64::MAX) == crate::bulk::one_by_one(db, rounds)
    }

    /// Looks up every transfer, and a rival for its input.
    pub fn check_answers(&self, db: &Database) {
        let certified = self.saved_rounds();
        let at = saved(certified.keys().copied().max().unwrap_or(0));
        for round in self.rounds.iter().chain(self.past.values()) {
            let snapshot = round.header.number;
            for bytes in round.inputs.transfers() {
                let (id, mut rival) = Transfer::decode_with_id(bytes).unwrap();
                rival.body.outputs[0].amount += 1;
                let answers = (
                    db.verdict(id, None, None, at).unwrap(),
                    db.verdict(rival.id(), Some(&encode(&rival)), None, at).unwrap(),
                );
                if certified.contains_key(&snapshot) {
                    let spent = Answer::Rejected(Rejection::Spent { by: id });
                    assert_eq!(answers, (Answer::Saved { snapshot }, spent), "in {db:?}");
                } else {
                    assert!(answers.0.is_unsure() && answers.1.is_unsure(), "{answers:?}");
                }
            }
        }
    }
}

/// Draws records that the log must accept.
pub struct Script(pub Xoshiro256PlusPlus);

impl Script {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    /// The records, and the model before and after each of them.
    pub fn batch(&mut self, model: &Model) -> (Vec<Record>, Vec<Model>) {
        let (mut records, mut states) = (Vec::new(), vec![model.clone()]);
        for _ in 0..self.0.random_range(1..6) {
            for record in self.records(&states[records.len()]) {
                let mut next = states[records.len()].clone();
                next.apply(&record);
                records.push(record);
                states.push(next);
            }
        }
        (records, states)
    }

    fn records(&mut self, model: &Model) -> Vec<Record> {
        let is_open = model.certified() + 1 < model.end() && model.facts.first.is_some();
        if let Some(chosen) = model.facts.chosen.as_ref().filter(|_| self.0.random_bool(0.8)) {
            let parcels = chosen.parcels.iter().flat_map(|parcel| &parcel.chunks);
            let transfers = Vec::from_iter(parcels.flat_map(Chunk::transfers).map(<[u8]>::to_vec));
            vec![Record::Round(round_of(model.end(), &transfers))]
        } else if is_open && !model.past.contains_key(&model.end()) && self.0.random_bool(0.2) {
            let next = round_of(model.end(), &[(); 3].map(|()| self.transfers()).concat());
            step(model.round(model.end() - 1), &next).into()
        } else {
            vec![self.record(model)]
        }
    }

    fn transfers(&mut self) -> Vec<Vec<u8>> {
        let most = if self.0.random_bool(0.03) { 80 } else { 6 };
        (0..self.0.random_range(0..most)).map(|_| encode(&transfer(self.0.random()))).collect()
    }

    /// A round that was once certified never changes.
    fn round(&mut self, model: &Model, number: u64) -> Record {
        let new = round_of(number, &self.transfers());
        Record::Round(model.past.get(&number).cloned().unwrap_or(new))
    }

    fn record(&mut self, model: &Model) -> Record {
        let uncertified = model.certified() + 1..model.end();
        let header = |number| Header { number, ..Header::first(&MANIFEST) };
        match self.0.random_range(0..200) {
            _ if model.facts.first.is_none() => Record::Certified(certificate(header(0))),
            0..70 if !uncertified.is_empty() => {
                let number = self.0.random_range(uncertified);
                Record::Certified(certificate(model.round(number).header.clone()))
            }
            70..78 if !uncertified.is_empty() => {
                let number = self.0.random_range(uncertified);
                self.round(model, number)
            }
            80..90 => Record::Holds(vec![Hold {
                number: self.0.random(),
                header: Some(Default::default()),
                signature: Signature([3; 64]).into(),
            }]),
            90..100 => {
                let chunks = Chunk::pack(self.transfers().iter().map(Vec::as_slice));
                Record::Pending { replaces: self.0.random_bool(0.5), chunks }
            }
            100..104 => Record::Best(certificate(header(model.end() + 2))),
            104 => Record::Closing,
            105 => Record::Ending,
            106 => Record::Rebase(self.0.random_range(0..model.end() + 9)),
            107..111 => Record::Rewind(self.0.random_range(model.certified()..model.end())),
            111 => Record::Publish(self.0.random()),
            112..114 => Record::Marks(encode(&self.0.random::<u64>())),
            114 => Record::Retirements(encode(&self.0.random::<u64>())),
            115..125 => Record::Group(encode(&self.0.random::<u64>())),
            _ => self.round(model, model.end()),
        }
    }
}
