//! What history keeps of a round, with its transfers left as bytes.

use std::{borrow::Cow, io};

use borsh::BorshSerialize;
use headwater_format::{
    AppliedRound, AppliedTransfer, Certificate, Debit, HeadEvent, Header, Outline, Round, encode,
};

pub struct KeptRound<'a> {
    pub header: &'a Header,
    pub certificate: Option<&'a Certificate>,
    pub events: &'a [HeadEvent],
    pub transfers: Vec<KeptTransfer<'a>>,
}

pub struct KeptTransfer<'a> {
    pub position: u32,
    pub bytes: Cow<'a, [u8]>,
    /// Each after that position.
    debits: Cow<'a, [(u32, Debit)]>,
}

impl KeptTransfer<'_> {
    pub fn debits(&self) -> impl Iterator<Item = &Debit> {
        self.debits.iter().map(|(_, debit)| debit)
    }

    /// Appends it as an [`AppliedTransfer`] is encoded, and notes where in `block` repeats may start.
    /// True for a link, or a transfer with another operation.
    pub fn write(&self, block: &mut Vec<u8>, starts: &mut Vec<u32>) -> io::Result<bool> {
        self.position.serialize(block)?;
        let outline = Outline::of(&self.bytes);
        if let Some(outline) = outline {
            outline.common_parts(&self.bytes, |at| starts.push((block.len() + at) as u32));
        }
        block.extend_from_slice(&self.bytes);
        (self.debits.len() as u32).serialize(block)?;
        self.debits().try_for_each(|debit| {
            starts.extend(debit.key_offsets().map(|at| (block.len() + at) as u32));
            debit.serialize(block)
        })?;
        Ok(outline.is_some_and(|it| !it.view(&self.bytes).body.is_plain()))
    }
}

impl<'a> KeptRound<'a> {
    pub fn of_logged(round: &'a Round, certificate: Option<&'a Certificate>) -> Self {
        let Round { header, inputs, results } = round;
        let (mut transfers, mut debits) =
            (Vec::with_capacity(results.ids.len()), &results.debits[..]);
        for (bytes, position) in inputs.transfers().zip(0..) {
            let count = debits.iter().take_while(|(at, _)| *at == position).count();
            let own;
            (own, debits) = debits.split_at(count);
            if results.skip_reason(position).is_none() {
                transfers.push(KeptTransfer { position, bytes: bytes.into(), debits: own.into() });
            }
        }
        Self { header, certificate, events: &inputs.events, transfers }
    }
}

impl<'a> From<&'a AppliedRound> for KeptRound<'a> {
    fn from(AppliedRound { header, certificate, events, transfers }: &'a AppliedRound) -> Self {
        let kept = |&AppliedTransfer { position, ref transfer, ref debits }| {
            let debits = debits.iter().map(|debit| (position, debit.clone())).collect();
            KeptTransfer { position, bytes: encode(transfer).into(), debits }
        };
        let transfers = transfers.iter().map(kept).collect();
        Self { header, certificate: certificate.as_ref(), events, transfers }
    }
}
