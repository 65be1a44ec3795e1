//! Cutting the chain into pages of a bounded size.

use std::sync::Arc;

use headwater_format::{Operation, encoded_len};
use headwater_ledger::{Block, Included};

use crate::wire::{BlockPart, BlocksQuery};

/// Counted as Borsh, which JSON makes a few times as long.
const PAGE_BYTES: usize = 1 << 20;
/// What each block, transaction and payout counts for besides.
const ITEM_BYTES: usize = 512;

/// With no `skip`, for a reader that cannot join parts, it ends with a whole block.
pub(crate) fn page(
    blocks: impl Iterator<Item = Arc<Block>>,
    &BlocksQuery { skip, lives, .. }: &BlocksQuery,
) -> Vec<BlockPart> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for block in blocks {
        let skipped = skip.filter(|_| page.is_empty()).unwrap_or(0);
        let (rest, mut transactions) = (block.transactions.iter().skip(skipped), Vec::new());
        let count = rest.len();
        for included in rest {
            if bytes >= PAGE_BYTES && skip.is_some() {
                break;
            }
            bytes += encoded_len(&*included.transfer) + (1 + included.payouts.len()) * ITEM_BYTES;
            transactions.push(if lives.is_some() {
                included.clone()
            } else {
                without_lives(included)
            });
        }
        let (transactions_left, diverted) = (count - transactions.len(), block.diverted.clone());
        page.push(BlockPart {
            block: Block { transactions, diverted, ..*block },
            transactions_left,
        });
        bytes += ITEM_BYTES;
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    page
}

/// One stay would otherwise keep 0.9.0's programs, in every head, from reading past its block.
fn without_lives(included: &Included) -> Included {
    let mut included = included.clone();
    let is_new = match included.transfer.body.operation.as_deref() {
        Some(Operation::Stay(_)) => true,
        Some(Operation::Amend { manifest }) => !manifest.is_of_first_life(),
        _ => false,
    };
    if is_new {
        Arc::make_mut(&mut included.transfer).body.operation = None;
    }
    included
}
