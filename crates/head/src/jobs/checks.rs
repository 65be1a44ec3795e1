//! Checks the transfers that peers have streamed.

use headwater_format::{Hash, Verifier};
use headwater_mutants::mutant;
use headwater_state::{Forgeries, check_shared};
use headwater_step::{CheckedChunk, ChunkId, Unchecked};

use super::{Job, Task};

impl Job {
    /// Whether [`Self::absorb`] may take another.
    pub fn can_absorb(&self) -> bool {
        matches!(self.0, Task::CheckChunks { .. })
    }

    /// How many it checks or runs.
    pub fn transfers(&self) -> usize {
        match &self.0 {
            Task::CheckChunks { chunks, .. } => chunks.iter().map(|it| it.chunk.count()).sum(),
            Task::CheckSubmissions { transfers, .. } => transfers.len(),
            Task::Execute { round, .. } => round.checked.iter().map(|it| it.transfers.len()).sum(),
            _ => 0,
        }
    }

    /// For a simulator that is about to run it: how many questions it will put to history.
    pub fn questions(&self) -> usize {
        match &self.0 {
            Task::Judge { questions, awaited, .. } if awaited.may_go_on() => questions.len(),
            Task::Lookup { awaited, .. } => awaited.may_go_on().into(),
            _ => 0,
        }
    }

    /// For a simulator that spreads the running of rounds over time.
    pub fn steps(&self) -> Option<headwater_state::Steps> {
        let (Task::Execute { state, .. } | Task::Replay { state, .. }) = &self.0 else {
            return None;
        };
        Some(state.read().steps())
    }

    /// Takes over a job that is cheaper together with this one, and gives back any other. One
    /// [`super::Done`] then ends both.
    pub fn absorb(&mut self, mut other: Self) -> Option<Self> {
        let together = self.transfers() + other.transfers();
        match (&mut self.0, &mut other.0) {
            (Task::CheckChunks { chunks, .. }, Task::CheckChunks { chunks: more, .. })
                if self.1 == other.1 && together <= Verifier::fastest().longest_job() =>
            {
                chunks.append(more);
                None
            }
            _ => Some(other),
        }
    }
}

/// None for bytes that are not the announced ones. They cost no check of a signature.
pub(super) fn check_chunks(chunks: &[Unchecked]) -> Vec<(ChunkId, Option<CheckedChunk>)> {
    let hash_if_true = |it: &Unchecked| {
        let is_true = |hash: &Hash| it.announced.is_none_or(|announced| announced == *hash);
        Some(it.chunk.hash()).filter(|hash| is_true(hash) || mutant("trust-relayed-bytes"))
    };
    let hashed: Vec<_> = chunks.iter().map(|it| (it, hash_if_true(it))).collect();
    // A lane that has forged spoils no other's batch.
    let [mut likely, mut unlikely] = [Forgeries::Likely, Forgeries::Unlikely].map(|forgeries| {
        let alike = hashed.iter().filter(|(it, hash)| hash.is_some() && it.forgeries == forgeries);
        check_shared(alike.flat_map(|it| it.0.chunk.shared_transfers()), forgeries).into_iter()
    });
    let split = |(it, hash): (&Unchecked, Option<Hash>)| {
        let checked = if it.forgeries == Forgeries::Likely { &mut likely } else { &mut unlikely };
        let transfers = checked.take(it.chunk.count());
        (it.id, hash.map(|hash| CheckedChunk { hash, transfers: transfers.collect() }))
    };
    hashed.into_iter().map(split).collect()
}

#[cfg(test)]
mod tests {
    use headwater_format::{Address, Body, Chunk, EntryId, Output, SecretKey, Transfer, encode};

    use super::*;

    fn job(id: ChunkId, transfers: &[Vec<u8>], forgeries: Forgeries, role: u64) -> Job {
        let chunk = Chunk::pack(transfers.iter().map(Vec::as_slice)).remove(0);
        // The third is not what was announced.
        let announced = (id == 2).then(Hash::default);
        let chunks = vec![Unchecked { id, chunk, announced, forgeries }];
        Job(Task::CheckChunks { chunks, is_light: false }, role)
    }

    fn transfer(number: u8, is_forged: bool) -> Transfer {
        let key = SecretKey::from_seed([number; 32]);
        let outputs = vec![Output::new(1, Address::owner_only(key.public()))];
        let mut transfer = Body::new(vec![EntryId([number; 32])], outputs).sign([&key]);
        transfer.witnesses[0].signature.0[40] ^= u8::from(is_forged);
        transfer
    }

    #[test]
    fn each_chunk_of_a_merged_job_gets_its_own_verdicts() {
        use Forgeries::{Likely, Unlikely};
        let lanes = [Likely, Unlikely, Likely, Likely, Unlikely];
        let pair = |id: u8| [transfer(2 * id, false), transfer(2 * id + 1, id > 2)];
        let mut jobs = (0..)
            .zip(lanes)
            .map(|(id, lane)| job(id.into(), &pair(id).map(|it| encode(&it)), lane, 0));
        let mut merged = jobs.next().unwrap();
        assert!(jobs.all(|job| merged.absorb(job).is_none()));
        let Task::CheckChunks { chunks, .. } = merged.0 else { unreachable!() };
        let results = check_chunks(&chunks);
        assert!(results.iter().map(|it| it.0).eq(0..5));
        for (id, checked) in results {
            let found = checked
                .map(|it| Vec::from_iter(it.transfers.iter().map(|it| (it.id, it.is_forged()))));
            let [first, second] = pair(id as u8).map(|it| it.id());
            assert_eq!(found, (id != 2).then(|| vec![(first, false), (second, id > 2)]));
        }
    }

    #[test]
    fn a_job_takes_none_of_another_role_and_none_that_would_make_it_too_long() {
        let of = |count, role| job(0, &vec![Vec::new(); count], Forgeries::Unlikely, role);
        let mut first = of(1, 0);
        assert!(first.absorb(of(1, 1)).is_some());
        assert!(first.absorb(of(Verifier::fastest().longest_job(), 0)).is_some());
        assert!(first.absorb(of(Verifier::fastest().longest_job() - 1, 0)).is_none());
    }
}
