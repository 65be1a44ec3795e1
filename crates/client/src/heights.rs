//! A time or a date in place of a height. As an offer's `until`, it locks money for centuries.

use headwater_format::{Answer, BodyView, Transfer, TransferView, decode};

use crate::{Client, Error};

/// About 15 months of 20 s blocks. A Unix time, or a date written as 20270301, is far more.
pub const MOST_BLOCKS_AHEAD: u64 = 2_000_000;

impl Client {
    /// A transfer that the member knows already goes through, so that its sender learns the outcome.
    pub(crate) async fn refuse_far_heights(
        &self,
        transfers: impl IntoIterator<Item = &[u8]>,
    ) -> Result<(), Error> {
        let mut asked = None;
        for bytes in transfers {
            let Some(TransferView { body, .. }) = TransferView::parse(bytes) else { continue };
            let height = farthest(&body);
            let is_near = |present| height.saturating_sub(present) <= MOST_BLOCKS_AHEAD;
            if is_near(body.valid_from.unwrap_or(0)) {
                continue;
            }
            let present = match asked {
                Some(present) => present,
                None => *asked.insert(self.present_height().await?),
            };
            if !is_near(present) && !self.knows(bytes).await? {
                return Err(Error::FarHeight { height, present });
            }
        }
        Ok(())
    }

    async fn present_height(&self) -> Result<u64, Error> {
        let status = self.status().await?.member;
        Ok(status.ledger.map_or(0, |it| it.final_height).max(status.snapshot_height))
    }

    async fn knows(&self, bytes: &[u8]) -> Result<bool, Error> {
        let Ok(transfer) = decode::<Transfer>(bytes) else { return Ok(false) };
        Ok(Box::pin(self.on_its_word().lookup(transfer.id())).await? != Answer::Unknown)
    }
}

fn farthest(body: &BodyView) -> u64 {
    // Whoever ends an offer must fit in with its maker's height, however wild that is. And where no
    // money moves, a far height does no harm, and serves as a nonce.
    let is_free = !body.outputs.is_empty() && body.link().is_none_or(|it| it.takes().is_none());
    let offers = body.outputs.iter().filter_map(|it| it.offer()?.until);
    offers.chain(body.valid_until.filter(|_| is_free)).max().unwrap_or(0)
}
