//! Proof of a final answer. A member can save a transfer and call it rejected, or the reverse.

use headwater_api::{SavedRound, SnapshotsQuery, Status, explain};
use headwater_format::{
    Answer, BadCertificate, BadReceipt, Body, Certificate, Hash, Header, Invalid, Rejection,
    Transfer, TransferId, Venue, check_shape, decode,
};
use tokio::time::Instant;

use crate::{Client, Error};

const PAGE_ROUNDS: usize = 100;
const CANCEL: &str = "A cancellation that is saved would show that it is not paid";

/// What an answer is about.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    Id(TransferId),
    Bytes(&'a [u8]),
}

impl Client {
    /// Another node may do better, but none makes up for a missing manifest.
    pub(crate) fn may_prove_later(&self, unshown: &Unshown) -> bool {
        unshown.cause.is_transient() || (self.nodes.are_several() && self.trust.manifest().is_ok())
    }

    /// Fails if the answer is final, and is neither proven by `deadline` nor believed.
    pub(crate) async fn proven(
        &self,
        answer: Answer,
        subject: Subject<'_>,
        deadline: Instant,
    ) -> Result<Answer, Unshown> {
        if answer.is_final() && !self.trust.is_believed() {
            let proving = self.nodes.until(deadline, self.prove(answer, subject));
            Box::pin(proving).await.map_err(|cause| Unshown { answer, cause })?;
        }
        Ok(answer)
    }

    async fn prove(&self, answer: Answer, subject: Subject<'_>) -> Result<(), Error> {
        let (id, body) = match subject {
            Subject::Id(id) => (id, None),
            Subject::Bytes(bytes) => match decode::<Transfer>(bytes).ok().filter(is_well_formed) {
                Some(transfer) => (transfer.id(), Some(transfer.body)),
                None if matches!(answer, Answer::Rejected(_)) => return Ok(()),
                None => return Err(lack("it is malformed")),
            },
        };
        let head = self.trust.manifest()?.head_id();
        if let Some(meant) = self.head.filter(|it| *it != head) {
            return Err(lack(format!("it is for head {meant}, and the manifest is of {head}")));
        }
        let member = self.for_head(head);
        match (answer, body) {
            (Answer::Saved { snapshot }, _) => {
                require(member.saved(id).await?.0 == snapshot, "its receipt is of another snapshot")
            }
            (_, None) => Err(lack("an id alone cannot show that: deliver the transfer")),
            (Answer::Rejected(Rejection::Spent { by }), Some(body)) => {
                let taken = member.saved(by).await?.1.map_or(Vec::new(), |it| it.inputs);
                let is_rival = by != id && taken.iter().any(|it| body.inputs.contains(it));
                require(is_rival, format!("transfer {by} does not stand in its way"))
            }
            // Every head but its own can show that it has never saved it.
            (_, Some(_)) if self.head.is_none() => {
                Err(lack("another head may have saved it: name its own with `for_head`"))
            }
            (_, Some(body)) => member.never_saved(&body).await,
        }
    }

    async fn saved(&self, id: TransferId) -> Result<(u64, Option<Body>), Error> {
        let receipt = self.receipt(id).await?;
        require(receipt.id == id, "its receipt is for another transfer")?;
        let verdict = self.check(|it| receipt.verify(it, self.trust.settled.as_deref())).await?;
        Ok((verdict.map_err(lack)?, receipt.transfer))
    }

    /// Reads the ids of every snapshot that could have saved it.
    async fn never_saved(&self, body: &Body) -> Result<(), Error> {
        let (status, id) = (self.status().await?.member, Hash(body.id().0));
        let (first, last) = (body.valid_from.unwrap_or(0), body.valid_until.unwrap_or(u64::MAX));
        let manifest = self.trust.manifest()?;
        // After a stay the head goes on, and can still save it.
        let is_end = |last: &&Header| {
            last.head == manifest.head_id()
                && manifest.stays().all(|(_, it)| it.after.number < last.number)
        };
        let settled = self.trust.settled.as_deref().filter(is_end);
        if settled.is_none() && status.snapshot_height <= last {
            let has_ended = status.condition.has_ended();
            let advice = if has_ended { "Give the client the `settled` header" } else { CANCEL };
            return Err(lack(format!("the transfer has not expired. {advice}")));
        }
        let (end, mut before) = (settled.map(|it| it.hash()), None);
        let mut after = self.last_below(first, &status).await? - 1;
        loop {
            for round in self.rounds_after(after, PAGE_ROUNDS).await? {
                let SavedRound { header, certificate, transfers } = round;
                let is_early = header.number == 1 || header.ledger_height < first;
                let follows = before.map_or(is_early, |it| it == header.previous);
                require(follows, format!("its history does not show all snapshots. {CANCEL}"))?;
                let ids = Vec::from_iter(transfers.iter().map(|it| Hash(it.0)));
                require(!ids.contains(&id), format!("it is in snapshot {}", header.number))?;
                let are_its = ids.len() == header.transfer_count as usize
                    && header.root_over(ids) == header.transfers_root;
                require(are_its, format!("it falsifies snapshot {}", header.number))?;
                (before, after) = (Some(header.hash()), header.number);
                if before == end {
                    return Ok(());
                }
                if let Some(certificate) = certificate.filter(|_| header.ledger_height > last)
                    && self.certifies(&certificate, &header).await?
                {
                    return Ok(());
                }
            }
        }
    }

    /// The member's word for the last snapshot under that height, or else its oldest.
    async fn last_below(&self, height: u64, status: &Status) -> Result<u64, Error> {
        let (mut low, mut high) = (status.history_from.max(1), status.saved);
        while low < high {
            let middle = low + (high - low).div_ceil(2);
            match self.rounds_after(middle - 1, 1).await?[0].header.ledger_height < height {
                true => low = middle,
                false => high = middle - 1,
            }
        }
        Ok(low)
    }

    /// At least one.
    async fn rounds_after(&self, after: u64, limit: usize) -> Result<Vec<SavedRound>, Error> {
        let query = SnapshotsQuery { after: Some(after), limit: Some(limit), wait_ms: None };
        let rounds = self.history(query).await?.rounds;
        require(!rounds.is_empty(), format!("its history ends too early to show that. {CANCEL}"))?;
        Ok(rounds)
    }

    /// False if only former members have signed it. The present ones have signed a later one.
    async fn certifies(&self, certificate: &Certificate, header: &Header) -> Result<bool, Error> {
        require(certificate.header == *header, "a certificate is of another snapshot")?;
        let verdict = self.check(|manifest| match header.edition() > manifest.edition() {
            true => Err(BadReceipt::LaterManifest),
            false => Ok(certificate.verify(manifest)?),
        });
        match verdict.await? {
            Err(BadReceipt::Certificate(BadCertificate::FormerMembers)) => Ok(false),
            verdict => verdict.map(|()| true).map_err(lack),
        }
    }
}

/// A final answer that the member has not proven, and why.
pub struct Unshown {
    answer: Answer,
    cause: Error,
}

impl From<Unshown> for Error {
    fn from(Unshown { answer, cause }: Unshown) -> Self {
        lack(format!("the member says \"{}\", which is not proven: {cause}", explain(answer)))
    }
}

/// Only the body counts, as a copy with other witnesses may be saved.
fn is_well_formed(transfer: &Transfer) -> bool {
    !matches!(check_shape(transfer, Venue::Head), Err(Invalid::Malformed(_)))
}

fn lack(why: impl ToString) -> Error {
    Error::Unproven(why.to_string())
}

fn require(holds: bool, why: impl ToString) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(lack(why)) }
}
