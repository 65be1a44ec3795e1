//! Tries on new connections, of which any may hang.

use std::collections::VecDeque;

use tokio::task::{AbortHandle, JoinSet};

/// There is always room for one more, so tries that hang keep no later one out. Dropping it ends all.
pub(crate) struct Tries<T> {
    most: usize,
    tasks: JoinSet<T>,
    /// The oldest first.
    running: VecDeque<AbortHandle>,
}

impl<T: Send + 'static> Tries<T> {
    pub fn new(most: usize) -> Self {
        Self { most, tasks: JoinSet::new(), running: VecDeque::new() }
    }

    /// The older half are never ended to make room, as on a slow link they are the ones to finish.
    pub fn begin(&mut self, work: impl Future<Output = T> + Send + 'static) {
        self.running.retain(|it| !it.is_finished());
        if self.running.len() >= self.most {
            self.running.remove(self.most / 2).inspect(|it| it.abort());
        }
        self.running.push_back(self.tasks.spawn(work));
    }

    /// Waits for ever while there is none. Cancel-safe.
    pub async fn next(&mut self) -> T {
        loop {
            match self.tasks.join_next().await {
                Some(Ok(result)) => return result,
                Some(Err(_)) => {}
                None => std::future::pending().await,
            }
        }
    }
}
