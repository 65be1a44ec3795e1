//! The part of validation that needs no state, so that it can run on any thread ahead of a round.

use bytes::Bytes;
use headwater_format::{
    Chunk, EntryId, Flaw, Invalid, Outline, OutputView, RoundInputs, TransferId, TransferView,
    Venue, Witness, check_shape_of, invalid_claims, sift_claims,
};
use headwater_mutants::mutant;
use smallvec::SmallVec;

use crate::shared::prefetch;

/// Of a payment with three inputs and two outputs.
const USUAL_BYTES: usize = 384;
/// Four more inputs cost about as much as a whole payment.
const BYTES_PER_WORK: usize = 4 * size_of::<EntryId>();

/// A transfer's bytes, checked for shape and signatures. It shares them with their chunk.
#[derive(Debug, Clone)]
pub struct Checked {
    /// All zeros if the bytes did not decode.
    pub id: TransferId,
    bytes: Bytes,
    outcome: Outcome,
    /// Of a sound one. A payment has two outputs at most, and then nothing is allocated.
    output_ids: SmallVec<[EntryId; 2]>,
    needs_version_3: bool,
    traits: Traits,
}

/// What a round would otherwise read all of a sound one's outputs for, several times over.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Traits {
    pub withdrawals: u16,
    /// Whether it has one can depend on its inputs' addresses.
    pub may_have_old_memo: bool,
}

#[derive(Debug, Clone, Copy)]
enum Outcome {
    Sound(Outline),
    Misshapen(Invalid),
    /// Well formed, with a false signature.
    Forged,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Sound<'a> {
    pub transfer: TransferView<'a>,
    /// One for each output, withdrawals too.
    pub output_ids: &'a [EntryId],
    pub traits: Traits,
}

impl<'a> Sound<'a> {
    /// The outputs that become entries.
    #[inline]
    pub fn staying(&self) -> impl Iterator<Item = (&'a EntryId, OutputView<'a>)> + use<'a> {
        let outputs = self.output_ids.iter().zip(self.transfer.body.outputs.iter());
        outputs.filter(|(_, output)| !output.to_main_ledger)
    }
}

impl Checked {
    /// Bytes that are no transfer, as those of version 3 are to an earlier round.
    pub(crate) fn undecodable(bytes: Bytes) -> Self {
        let outcome = Outcome::Misshapen(Flaw::Undecodable.into());
        let (id, output_ids, traits) = Default::default();
        Self { id, bytes, outcome, output_ids, needs_version_3: false, traits }
    }

    pub fn needs_version_3(&self) -> bool {
        self.needs_version_3
    }

    /// Sound only for bytes whose signatures this member checked before it logged them.
    pub fn recall(bytes: &[u8]) -> Self {
        recall_shared([Bytes::copy_from_slice(bytes)]).remove(0)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Takes a copy of its bytes in their place, so that it no longer keeps their buffer in memory.
    pub fn move_to(&mut self, copy: Bytes) {
        debug_assert_eq!(self.bytes, copy);
        self.bytes = copy;
    }

    /// Why no state could accept these bytes.
    pub fn fault(&self) -> Option<Invalid> {
        self.outline().err()
    }

    /// The transfer, unless it has a fault.
    #[inline]
    pub fn transfer(&self) -> Option<TransferView<'_>> {
        self.sound().ok().map(|sound| sound.transfer)
    }

    /// Empty if it has a fault. This reads none of the transfer's bytes.
    #[inline]
    pub fn inputs(&self) -> &[EntryId] {
        self.outline().map_or(&[], |outline| outline.inputs(&self.bytes))
    }

    /// Empty if it has a fault.
    #[inline]
    pub fn witnesses(&self) -> &[Witness] {
        self.outline().map_or(&[], |outline| outline.witnesses(&self.bytes))
    }

    /// One for each output, withdrawals too. Empty if it has a fault.
    #[inline]
    pub fn output_ids(&self) -> &[EntryId] {
        &self.output_ids
    }

    /// Empty if it has a fault.
    #[inline]
    pub(crate) fn money_inputs(&self) -> &[EntryId] {
        self.transfer().map_or(&[], |transfer| transfer.body.money_inputs())
    }

    #[inline(always)]
    pub(crate) fn sound(&self) -> Result<Sound<'_>, Invalid> {
        let transfer = self.outline()?.view(&self.bytes);
        Ok(Sound { transfer, output_ids: &self.output_ids, traits: self.traits })
    }

    /// Starts loading its bytes, which another thread has read last. A long one's rest follows unasked.
    pub(crate) fn prefetch(&self) {
        self.bytes.iter().step_by(64).take(8).chain(self.bytes.last()).for_each(prefetch);
    }

    /// What running it costs, counted in usual transfers.
    pub fn work(&self) -> usize {
        1 + self.bytes.len().saturating_sub(USUAL_BYTES) / BYTES_PER_WORK
    }

    pub fn is_forged(&self) -> bool {
        matches!(self.outcome, Outcome::Forged)
    }

    #[inline]
    fn outline(&self) -> Result<Outline, Invalid> {
        match self.outcome {
            Outcome::Sound(outline) => Ok(outline),
            Outcome::Misshapen(fault) => Err(fault),
            Outcome::Forged => Err(Invalid::BadWitness),
        }
    }

    pub(crate) fn mark_forged(&mut self) {
        if matches!(self.outcome, Outcome::Sound(_)) {
            self.outcome = Outcome::Forged;
            self.output_ids.clear();
        }
    }
}

/// Takes the next transfers whose memory is requested together, before any of them runs. All that
/// they touch fits in a core's own cache.
pub(crate) fn take_group<'a, 'b>(rest: &mut &'a [&'b Checked]) -> &'a [&'b Checked] {
    const GROUP_WORK: usize = 64;
    let mut work = 0;
    let last = rest.iter().position(|it| {
        work += it.work();
        work >= GROUP_WORK
    });
    rest.split_off(..last.map_or(rest.len(), |last| last + 1)).unwrap_or_default()
}

/// [`Checked::recall`] of many, which keep sharing their bytes.
pub fn recall_shared(transfers: impl IntoIterator<Item = Bytes>) -> Vec<Checked> {
    // Their bytes stay in the cache from the first pass to the last.
    const AT_ONCE: usize = 512;
    let mut checked: Vec<_> = transfers.into_iter().map(Checked::undecodable).collect();
    checked.chunks_mut(AT_ONCE).for_each(read);
    checked
}

/// Gives each that decodes its id and its outcome, and each sound one the ids of its outputs.
fn read(transfers: &mut [Checked]) {
    let mut decodable = Vec::with_capacity(transfers.len());
    for one in transfers {
        let Some(outline) = Outline::of(&one.bytes) else { continue };
        let transfer = outline.view(&one.bytes);
        let shape = check_shape_of(&transfer, one.bytes.len(), Venue::Head);
        let outputs = shape.map_or(0, |()| transfer.body.outputs.len());
        one.needs_version_3 = transfer.body.needs_version_3();
        one.traits = Traits {
            withdrawals: transfer.body.outputs.iter().filter(|it| it.to_main_ledger).count() as u16,
            may_have_old_memo: transfer.body.has_old_memo(|_| true),
        };
        one.outcome = shape.map_or_else(Outcome::Misshapen, |()| Outcome::Sound(outline));
        decodable.push((one, outline, outputs));
    }
    let bodies: Vec<_> = decodable.iter().map(|(one, it, _)| it.body(&one.bytes)).collect();
    TransferId::of_bodies(&bodies).zip(&mut decodable).for_each(|(id, (one, ..))| one.id = id);
    let outputs = decodable.iter().flat_map(|(one, _, count)| (0..*count).map(|it| (one.id, it)));
    let mut ids = &EntryId::of_outputs(outputs)[..];
    for (one, _, count) in decodable {
        one.output_ids = SmallVec::from_slice(ids.split_off(..count).expect("each has its id"));
    }
}

/// Decides how signatures are batched, and so what they cost. It changes no verdict.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Forgeries {
    #[default]
    Unlikely,
    Likely,
}

/// Checks the transfers' shapes, and all their signatures.
pub fn check_shared(
    transfers: impl IntoIterator<Item = Bytes>,
    forgeries: Forgeries,
) -> Vec<Checked> {
    let mut checked = recall_shared(transfers);
    let mut positions = Vec::with_capacity(checked.len());
    let mut claims = Vec::with_capacity(checked.len());
    for (position, one) in checked.iter().enumerate() {
        if let Some(transfer) = one.transfer() {
            claims.extend(transfer.claims(one.id));
            positions.resize(claims.len(), position);
        }
    }
    let invalid = match forgeries {
        Forgeries::Unlikely => invalid_claims(&claims),
        Forgeries::Likely => sift_claims(&claims),
    };
    for claim in invalid.into_iter().filter(|_| !mutant("no-signature-check")) {
        checked[positions[claim]].mark_forged();
    }
    checked
}

/// [`check_shared`] of a copy of each.
pub fn check_transfers<'a>(transfers: impl IntoIterator<Item = &'a [u8]>) -> Vec<Checked> {
    check_shared(transfers.into_iter().map(Bytes::copy_from_slice), Forgeries::Unlikely)
}

/// What [`check_shared`] found when this round first ran, taken on the word of `inputs.forged`.
/// Sound only for inputs that this member logged itself, or whose digest it has signed.
pub fn recall_checks(inputs: &RoundInputs) -> Vec<Checked> {
    let mut checked = recall_shared(inputs.chunks().flat_map(Chunk::shared_transfers));
    for &position in &inputs.forged {
        if let Some(forged) = checked.get_mut(position as usize) {
            forged.mark_forged();
        }
    }
    checked
}
