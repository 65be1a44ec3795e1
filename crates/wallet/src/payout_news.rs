//! Tells the engine whether the main ledger has paid the firm out. No member has a part in that, so a
//! wallet that reaches none still stops taking orders.

use std::time::Duration;

use headwater_book::{Event, PayoutNews};
use headwater_client::api::Condition;
use tokio::time::{sleep, timeout};

use crate::core::Handle;

/// New ids wait this long at most for a ledger that hangs at the start.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
/// The same while a member says that the head is saving. A stayer says so too.
const PATIENCE_WHILE_SAVING: Duration = Duration::from_secs(2);

pub async fn keep_telling(core: &Handle) -> Option<()> {
    let (verifier, mut link) = (&core.members.verifier, core.members.link.clone());
    let book = core.inspect(|wallet| wallet.book_owner()).await?;
    let saving = async {
        sleep(PATIENCE_WHILE_SAVING).await;
        let _ = link.wait_for(|it| it.condition == Some(Condition::Saving)).await;
    };
    let mut news = tokio::select! {
        first = timeout(FIRST_PATIENCE, verifier.fresh_payout_news(book)) => first.unwrap_or_default(),
        () = saving => PayoutNews::default(),
    };
    loop {
        core.tell(Event::PayoutNews(news)).await;
        news = verifier.payout_news(news).await?;
    }
}
