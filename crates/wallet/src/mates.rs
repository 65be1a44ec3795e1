//! A group goes on without a node in well under a second, so the wallet need not wait that node out.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::sleep;

/// Two statuses are due in this time.
const PATIENCE: Duration = Duration::from_millis(600);
const INTERVAL: Duration = Duration::from_millis(200);

/// The node to go on with.
#[derive(Debug, thiserror::Error)]
#[error("it is silent or not saving, and another node of its member is saving")]
pub struct Mate(pub usize);

/// The first of `mates` that `is_saving` while the node in use gives no sign of being `sound`.
pub async fn first_to_do_better<Asking: Future<Output = bool>>(
    sound: &Notify,
    mates: &[usize],
    is_saving: impl Fn(usize) -> Asking,
) -> Mate {
    let is_saving = &is_saving;
    let watch = |mate| async move {
        sleep(PATIENCE).await;
        while !is_saving(mate).await {
            sleep(INTERVAL).await;
        }
        Mate(mate)
    };
    loop {
        let mut watching = FuturesUnordered::from_iter(mates.iter().copied().map(watch));
        tokio::select! {
            biased;
            () = sound.notified() => {}
            Some(mate) = watching.next() => return mate,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_is_left_once_it_falls_silent_though_one_mate_hangs() {
        let sound = Notify::new();
        let answering = async {
            for _ in 0..40 {
                sleep(PATIENCE / 2).await;
                sound.notify_one();
            }
            Instant::now()
        };
        let is_saving = |mate| async move { mate == 2 || pending().await };
        let (last_sign, mate) =
            tokio::join!(answering, first_to_do_better(&sound, &[1, 2], is_saving));
        assert_eq!((mate.0, last_sign.elapsed()), (2, PATIENCE));
    }
}
