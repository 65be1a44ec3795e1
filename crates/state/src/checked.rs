//! The part of validation that needs no state, so that it can run on any thread ahead of a round.

use headwater_format::{
    EntryId, Flaw, Invalid, Output, RoundInputs, Transfer, TransferId, Venue, check_shape,
    invalid_claims,
};
use headwater_mutants::mutant;

/// A transfer's bytes, decoded and checked for shape and signatures.
#[derive(Debug, Clone)]
pub struct Checked {
    /// All zeros if the bytes did not decode.
    pub id: TransferId,
    outcome: Outcome,
    needs_version_3: bool,
}

#[derive(Debug, Clone)]
enum Outcome {
    Sound(Sound),
    Misshapen(Invalid),
    /// Well formed, with a false signature.
    Forged,
}

#[derive(Debug, Clone)]
pub(crate) struct Sound {
    pub transfer: Transfer,
    /// One for each output, withdrawals too.
    pub output_ids: Vec<EntryId>,
}

impl Sound {
    /// The outputs that become entries.
    pub fn staying(&self) -> impl Iterator<Item = (&EntryId, &Output)> {
        let outputs = self.output_ids.iter().zip(&self.transfer.body.outputs);
        outputs.filter(|(_, output)| !output.to_main_ledger)
    }
}

impl Checked {
    /// Bytes that are no transfer, as those of version 3 are to an earlier round.
    pub(crate) const UNDECODABLE: Self = Self {
        id: TransferId([0; 32]),
        outcome: Outcome::Misshapen(Invalid::Malformed(Flaw::Undecodable)),
        needs_version_3: false,
    };

    pub fn needs_version_3(&self) -> bool {
        self.needs_version_3
    }

    /// Sound only for bytes whose signatures this member checked before it logged them.
    pub fn recall(bytes: &[u8]) -> Self {
        Self::by_shape_alone(bytes)
    }

    /// Why no state could accept these bytes.
    pub fn fault(&self) -> Option<Invalid> {
        self.sound().err()
    }

    /// The decoded transfer, unless it has a fault.
    pub fn transfer(&self) -> Option<&Transfer> {
        self.sound().ok().map(|sound| &sound.transfer)
    }

    /// Empty if it has a fault.
    pub(crate) fn money_inputs(&self) -> &[EntryId] {
        self.transfer().map_or(&[], |transfer| transfer.body.money_inputs())
    }

    pub(crate) fn sound(&self) -> Result<&Sound, Invalid> {
        match &self.outcome {
            Outcome::Sound(sound) => Ok(sound),
            Outcome::Misshapen(fault) => Err(*fault),
            Outcome::Forged => Err(Invalid::BadWitness),
        }
    }

    pub(crate) fn is_forged(&self) -> bool {
        matches!(self.outcome, Outcome::Forged)
    }

    fn by_shape_alone(bytes: &[u8]) -> Self {
        let Ok((id, transfer)) = Transfer::decode_with_id(bytes) else { return Self::UNDECODABLE };
        let needs_version_3 = transfer.body.needs_version_3();
        if let Err(fault) = check_shape(&transfer, Venue::Head) {
            return Self { id, outcome: Outcome::Misshapen(fault), needs_version_3 };
        }
        let outputs = 0..transfer.body.outputs.len();
        let output_ids = outputs.map(|index| EntryId::of_output(id, index)).collect();
        Self { id, outcome: Outcome::Sound(Sound { transfer, output_ids }), needs_version_3 }
    }

    fn mark_forged(&mut self) {
        if matches!(self.outcome, Outcome::Sound(_)) {
            self.outcome = Outcome::Forged;
        }
    }
}

/// Checks the transfers' shapes, and all their signatures in one batch.
pub fn check_transfers<'a>(transfers: impl IntoIterator<Item = &'a [u8]>) -> Vec<Checked> {
    let mut checked: Vec<_> = transfers.into_iter().map(Checked::by_shape_alone).collect();
    let (positions, claims): (Vec<_>, Vec<_>) = (checked.iter().enumerate())
        .filter_map(|(position, one)| Some((position, one.transfer()?.claims(one.id))))
        .flat_map(|(position, claims)| claims.map(move |claim| (position, claim)))
        .unzip();
    for claim in invalid_claims(&claims).into_iter().filter(|_| !mutant("no-signature-check")) {
        checked[positions[claim]].mark_forged();
    }
    checked
}

/// What [`check_transfers`] found when this round first ran, taken on the word of `inputs.forged`.
/// Sound only for inputs that this member logged itself, or whose digest it has signed.
pub fn recall_checks(inputs: &RoundInputs) -> Vec<Checked> {
    let mut checked: Vec<_> = inputs.transfers().map(Checked::by_shape_alone).collect();
    for &position in &inputs.forged {
        if let Some(forged) = checked.get_mut(position as usize) {
            forged.mark_forged();
        }
    }
    checked
}
