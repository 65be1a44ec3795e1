//! Gives operators' orders. A group may elect at any moment, which voids those that are under way.

use headwater_client::{Client, Error};
use headwater_devnet::{Devnet, MemberId, wait_for};
use headwater_head::Void;

/// The answer then tells the operator that nothing was done, and to give the order again.
pub fn met_an_election(error: &str) -> bool {
    error.contains(&Void::NewLeader.to_string())
}

/// For a member that may be a group. Any answer but that of an election stands.
pub async fn give_order<T>(
    net: &Devnet,
    id: MemberId,
    order: impl AsyncFn(&Client) -> Result<T, Error>,
) -> anyhow::Result<T> {
    let client = net.client(id)?;
    let give = || async {
        match order(&client).await {
            Err(error) if met_an_election(&error.to_string()) => Err(error.into()),
            answer => Ok(answer),
        }
    };
    Ok(wait_for(None, give).await??)
}

/// Has every member propose to end the first head.
pub async fn end_head(net: &Devnet) -> anyhow::Result<()> {
    let head = net.plan().manifests[0].head_id();
    for member in net.plan().head(0) {
        give_order(net, member.id, async |it| it.end(head).await).await?;
    }
    Ok(())
}
