//! Random calls, after which the journal alone must give the very ledger that took them.

use headwater_format::{Body, Operation, Output, PaymentMark, SecretKey};
use headwater_ledger::testkit::{self, LEDGER_ID, TestHead};
use headwater_ledger::{Candidate, Erased, Screened};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::*;

const MARKS: u8 = 30;

struct Caller {
    service: Service,
    rng: StdRng,
    payer: SecretKey,
    head: TestHead,
    made: Vec<Transfer>,
}

impl Caller {
    fn mark(&mut self) -> PaymentMark {
        PaymentMark(Hash([self.rng.random_range(0..MARKS); 32]))
    }

    fn operation(&mut self) -> Option<Operation> {
        let mut manifest = self.head.manifest.clone();
        let certificate = self.head.sign(self.head.header.clone(), Vec::new());
        match self.rng.random_range(0..12) {
            0 => return Some(self.head.deposit(0, 5, 1_000)),
            1 => {}
            // Only JSON can carry these two.
            2 => manifest.earlier.push(manifest.clone()),
            3 => manifest.version = 200,
            _ => return None,
        }
        Some(Operation::Open { manifest, certificate })
    }

    /// It spends one of the newest entries, which a rollback is the likeliest to erase.
    fn transfer(&mut self) -> Transfer {
        let address = testkit::address(&self.payer);
        let entries = self.service.read(|it| it.entries(&address, <_>::default(), None, 1_000));
        let mut entries = entries.unwrap().entries;
        entries.sort_by_key(|it| std::cmp::Reverse(it.height));
        let input = *entries[..6].choose(&mut self.rng).unwrap();
        let (fee, operation) = (self.rng.random_range(1..5), self.operation());
        let locked = operation.as_ref().map_or(0, |it| it.locked_value().of(<_>::default()));
        let mut change = Output::new(input.entry.amount - fee - locked as u64, address);
        if operation.is_none() && self.rng.random_bool(0.7) {
            change.reference = self.mark().reference();
        }
        let body = Body::new(vec![input.id], vec![change]);
        let body = Body { fee, operation: operation.map(Box::new), ..body };
        self.made.push(body.sign([&self.payer]));
        self.made[self.made.len() - 1].clone()
    }

    fn offer(&mut self) {
        let payer = testkit::address(&self.payer);
        let former_tags = [(); 3].map(|()| (payer, self.mark().tag()));
        let candidate = decode::<Transfer>(&encode(&self.transfer())).map(Candidate::new);
        if let Ok(Ok(candidate)) = candidate
            && let Ok(Screened::New(new)) = self.service.read(|it| it.screen(candidate)).unwrap()
            && let Ok(verified) = new.verify()
        {
            let _refusal = self.service.admit(verified, &former_tags).unwrap();
        }
    }

    fn roll_back(&mut self) {
        let erased = *[Erased::Requeue, Erased::Drop].choose(&mut self.rng).unwrap();
        let mut rollback = Rollback::new(self.rng.random_range(0..3), erased);
        for block in &mut rollback.fork {
            if self.rng.random_bool(0.4) {
                block.push(self.transfer());
                block.extend(self.made.choose(&mut self.rng).cloned());
            }
        }
        let _refusal = self.service.roll_back(rollback);
    }

    fn call(&mut self) {
        match self.rng.random_range(0..20) {
            0..11 => self.offer(),
            11..15 => self.service.mine_on_time().unwrap(),
            15..18 => self.roll_back(),
            18 => self.service.flood(Flood { fee: 2, blocks: 1 }).unwrap(),
            _ => {
                let min_fee = Some(self.rng.random_range(1..3));
                self.service.configure(ConfigChange { min_fee, ..<_>::default() }).unwrap();
            }
        }
    }
}

#[test]
fn the_journal_alone_gives_the_ledger_that_wrote_it() {
    for seed in 0..24 {
        let (folder, payer) = (TempDir::new().unwrap(), testkit::key("payer", 0));
        let options = ServerOptions {
            id: Some(LEDGER_ID),
            genesis: vec![Entry::new(1_000_000, testkit::address(&payer)); 100],
            config: Config { tx_per_block: 3, queue_tx: 5, ..Config::default() },
            ..ServerOptions::new(folder.path())
        };
        let mut caller = Caller {
            service: Service::open(&options).unwrap(),
            rng: StdRng::seed_from_u64(seed),
            payer,
            head: TestHead::new(LEDGER_ID, 0, 2, testkit::terms()),
            made: Vec::new(),
        };
        (0..80).for_each(|_| caller.call());
        let live = caller.service.read(Ledger::snapshot).unwrap();
        drop(caller);

        // Not by a start, which would guess its way past what the journal lacks.
        let mut replayed: Option<Replayed> = None;
        let apply = |record: &[u8], _| match &mut replayed {
            Some(replayed) => replayed.apply(decode(record)?),
            None => Replayed::new(decode(record)?).map(|first| replayed = Some(first)),
        };
        let mut journal = Journal::lock(&options.journal()).unwrap();
        journal.replay(crate::journal::HEADER_BYTES, apply).unwrap();
        assert!(replayed.unwrap().ledger.snapshot() == live, "seed {seed}");
    }
}
