//! The open offers that an account's former addresses have made. The wallet has no key to take them
//! back, and a settlement would pay them to the owner that was replaced.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use headwater_format::{Address, Offered};
use tokio::time::sleep;
use tracing::{debug, warn};

use crate::Node;
use crate::incoming::Part;
use crate::state::ServiceState;
use crate::verifier::address_of;

const INTERVAL: Duration = Duration::from_secs(5);

pub async fn list(service: &ServiceState, account: Address, part: Part) -> Result<Vec<Offered>> {
    let formers = service.core.inspect(move |it| it.formers_of(account)).await;
    let mut found = Vec::new();
    for maker in formers.into_iter().flatten().map(|it| address_of(part.of(it))) {
        let ask =
            |it: Node| async move { Ok(it.client.all_offers(&maker, part == Part::All).await?) };
        let open = service.core.members.ask(ask).await?.offers;
        found.extend(open.iter().filter(|it| maker.covers(&it.maker)).map(|it| it.offered()));
    }
    Ok(found)
}

/// Warns of each once, and of each address that only the book calls former.
pub async fn warn_of_all(service: &ServiceState) -> Option<()> {
    let (mut told, mut named) = (HashSet::new(), HashSet::new());
    loop {
        let mut open = HashSet::new();
        for (name, account) in &service.accounts {
            let address = account.address;
            let unlisted = service.core.inspect(move |it| it.unlisted_formers(address)).await?;
            for former in unlisted.into_iter().filter(|it| named.insert(*it)) {
                warn!(
                    account = name, %former,
                    "the book calls this a former address, and the feed leaves it out: list it as `former` if it was yours"
                );
            }
            let offers = list(service, account.address, Part::All).await.unwrap_or_else(|why| {
                debug!("no member lists the offers of former addresses: {why:#}");
                open.extend(&told);
                Vec::new()
            });
            for Offered { entry, maker, amount, .. } in offers {
                if open.insert(entry) && !told.contains(&entry) {
                    warn!(
                        account = name, %entry, %maker, amount,
                        "a former address has an open offer, which a settlement would pay to its owner: \
                         have its taker decline or release it, or list that address as an account \
                         again until the wallet has taken it back"
                    );
                }
            }
        }
        told = open;
        sleep(INTERVAL).await;
    }
}
