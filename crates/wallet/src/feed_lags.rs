//! How far the firm's programs are behind the feeds that they read. The wallet keeps no cursor for
//! them, so it goes by each one's last request.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use headwater_format::{Address, Asset};
use headwater_http::TokenId;
use headwater_store::Lens;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Time;
use crate::incoming::{Page, Part};

/// Over twice the longest wait of a request. After that, a reader may only have had one look.
const MEMORY: Duration = Duration::from_secs(150);

#[derive(Default)]
pub struct FeedLags(Mutex<HashMap<Reader, Reading>>);

#[derive(PartialEq, Eq, Hash)]
struct Reader {
    account: Address,
    token: [u8; 32],
    has_sub_accounts: bool,
    lens: (Option<Asset>, bool),
}

struct Reading {
    at: Instant,
    /// It has had all that came in before this. None if it has caught up.
    behind_ms: Option<u64>,
}

impl FeedLags {
    /// `page` is None if the wallet could give none. Single sub-accounts are too many to follow.
    pub fn note(
        &self,
        (account, token): (Address, TokenId),
        (part, lens): (Part, Lens),
        page: Option<&Page>,
    ) {
        if matches!(part, Part::SubAccount(_)) {
            return;
        }
        let (has_sub_accounts, lens) = (part != Part::Own, (lens.asset, lens.offers));
        let reader = Reader { account, token: token.to_bytes(), has_sub_accounts, lens };
        let mut all = self.0.lock();
        let before = all.get(&reader).filter(|it| it.is_recent()).and_then(|it| it.behind_ms);
        let behind_ms = match page {
            Some(page) if page.caught_up => None,
            _ => {
                let last = page.and_then(|it| Some(it.payments.last()?.time.0));
                last.or(before).or(Some(Time::now().0))
            }
        };
        all.insert(reader, Reading { at: Instant::now(), behind_ms });
    }

    /// In milliseconds, that of each account's slowest recent reader.
    pub fn by_account(&self) -> BTreeMap<Address, u64> {
        let (mut all, mut worst, now_ms) = (self.0.lock(), BTreeMap::new(), Time::now().0);
        all.retain(|_, it| it.is_recent());
        for (reader, reading) in all.iter() {
            let lag_ms = reading.behind_ms.map_or(0, |it| now_ms.saturating_sub(it));
            let worst = worst.entry(reader.account).or_default();
            *worst = lag_ms.max(*worst);
        }
        worst
    }
}

impl Reading {
    fn is_recent(&self) -> bool {
        self.at.elapsed() < MEMORY
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_reader_that_has_gone_is_forgotten() {
    let account = Address::owner_only(headwater_format::SecretKey::generate().public());
    let lags = FeedLags::default();
    lags.note((account, TokenId::from_bytes([1; 32])), (Part::Own, Lens::ALL), None);
    assert!(lags.by_account().contains_key(&account));
    tokio::time::sleep(MEMORY).await;
    assert!(lags.by_account().is_empty());
}
