//! Takes data from members' disks.

use headwater_client::api::{Condition, HistoryStatus, Status};
use headwater_devnet::wait_for;

use super::{Net, member};

/// Leaves both members of a pair without any history up to now.
pub async fn lose_history(net: &Net) {
    let (client, past) = (net.client(member(1)).unwrap(), net.send(0, 0, 1).await);
    while client.latest_snapshot().await.unwrap().header.checkpoint.number <= past {
        net.send(0, 0, 1).await;
    }
    move_log_to_history(net, 0).await;
    net.members().for_each(|(_, process)| process.kill());
    std::fs::remove_dir_all(net.data_folder(member(0)).join("history")).unwrap();
    std::fs::remove_dir_all(net.data_folder(member(1))).unwrap();
    net.members().for_each(|(_, process)| process.start().unwrap());
    for index in [0, 1] {
        let is_gone = |it: &Status| it.condition == Condition::Saving && it.history_from > past;
        net.wait_for_status(member(index), is_gone).await;
    }
}

/// The member then has the rounds before the certified checkpoint in its history, and not in its log.
///
/// An empty disk is not enough for that, as a member may also fill one from a peer's log.
pub async fn move_log_to_history(net: &Net, index: usize) {
    let data = net.data_folder(member(index));
    let latest = net.client(member(index)).unwrap().latest_snapshot().await.unwrap();
    net.member(member(index)).kill();
    let old = net.root().join("old-disk");
    std::fs::rename(&data, &old).unwrap();
    std::fs::create_dir(&data).unwrap();
    let names = old.read_dir().unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let checkpoint = |name: &str| name.strip_prefix("checkpoint-")?.parse::<u64>().ok();
    let is_current = |name: &str| checkpoint(name) >= Some(latest.header.checkpoint.number);
    let kept = Vec::from_iter(names.filter(|it| it == "identity" || is_current(it)));
    assert!(kept.len() > 1, "member {index} lacks the certified checkpoint");
    kept.iter().for_each(|it| std::fs::rename(old.join(it), data.join(it)).unwrap());
    std::fs::remove_dir_all(old).unwrap();
    recover(net, index).await;
}

/// Returns once the member is saving again, and has filled in its history.
pub async fn replace_disk(net: &Net, index: usize) {
    net.member(member(index)).kill();
    std::fs::remove_dir_all(net.data_folder(member(index))).unwrap();
    recover(net, index).await;
}

async fn recover(net: &Net, index: usize) {
    net.member(member(index)).start().unwrap();
    net.wait_for_status(member(index), |it| it.condition == Condition::Saving).await;
    net.send(index, index, 1).await;
    wait_for_history(net, index, |history| history.missing_snapshots == 0).await;
}

pub async fn wait_for_history(net: &Net, index: usize, is_so: impl Fn(&HistoryStatus) -> bool) {
    let client = net.client(member(index)).unwrap();
    let check = || async {
        let history = client.status().await?.history;
        anyhow::ensure!(is_so(&history), "{history:?}");
        Ok(())
    };
    wait_for(Some(net.member(member(index))), check).await.unwrap();
}
