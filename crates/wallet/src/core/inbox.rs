//! The engine's messages. Orders that come close together are taken together.
//!
//! Each time that the engine takes orders costs a sync, a split, a proof and some ten wake-ups, however
//! few they are. See `journal/decisions/lone-orders.md`.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use tokio::sync::mpsc;

const QUEUED_MESSAGES: usize = 4096;
/// Of each kind.
const BATCH_MESSAGES: usize = 1024;

pub struct Senders<T> {
    pub prompt: mpsc::Sender<T>,
    /// These keep their order, but a later `prompt` one may pass them.
    pub orders: mpsc::Sender<T>,
}

pub struct Inbox<T> {
    prompt: mpsc::Receiver<T>,
    orders: mpsc::Receiver<T>,
    gap: Duration,
    orders_due: Instant,
}

/// Orders are taken at most once in each `gap`, so one that comes after a lull waits for nothing.
pub fn channel<T>(gap: Duration) -> (Senders<T>, Inbox<T>) {
    let [(prompt, of_prompt), (orders, of_orders)] = [QUEUED_MESSAGES; 2].map(mpsc::channel);
    let inbox = Inbox { prompt: of_prompt, orders: of_orders, gap, orders_due: Instant::now() };
    (Senders { prompt, orders }, inbox)
}

impl<T> Clone for Senders<T> {
    fn clone(&self) -> Self {
        Self { prompt: self.prompt.clone(), orders: self.orders.clone() }
    }
}

struct Unparker(Thread);

impl Wake for Unparker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl<T> Inbox<T> {
    /// Fills the empty `batch`, with at least one message if it `may_wait`. False once all senders are gone.
    pub fn take(&mut self, batch: &mut Vec<T>, may_wait: bool) -> bool {
        thread_local!(static WAKER: Waker = Arc::new(Unparker(thread::current())).into());
        loop {
            let now = Instant::now();
            let is_open = WAKER.with(|it| self.poll(&mut Context::from_waker(it), now, batch));
            if !may_wait || !batch.is_empty() {
                return true;
            } else if !is_open {
                return false;
            }
            match self.orders_due > now {
                true => thread::park_timeout(self.orders_due - now),
                false => thread::park(),
            }
        }
    }

    /// It does not look for orders before they are due, so they do not wake the thread either.
    fn poll(&mut self, context: &mut Context, now: Instant, batch: &mut Vec<T>) -> bool {
        let prompt = self.prompt.poll_recv_many(context, batch, BATCH_MESSAGES);
        if now >= self.orders_due
            && let Poll::Ready(1..BATCH_MESSAGES) =
                self.orders.poll_recv_many(context, batch, BATCH_MESSAGES)
        {
            self.orders_due = now + self.gap;
        }
        prompt != Poll::Ready(0)
    }
}

#[test]
fn only_an_order_that_follows_another_closely_waits() {
    let gap = Duration::from_secs(60);
    let ((senders, mut inbox), began) = (channel(gap), Instant::now());
    let mut taken = |orders: &[u8], prompt: &[u8], after| {
        orders.iter().for_each(|it| senders.orders.try_send(*it).unwrap());
        prompt.iter().for_each(|it| senders.prompt.try_send(*it).unwrap());
        let mut batch = Vec::new();
        assert!(inbox.poll(&mut Context::from_waker(Waker::noop()), began + after, &mut batch));
        batch
    };
    assert_eq!(taken(&[1], &[], Duration::ZERO), [1]);
    assert_eq!(taken(&[2, 3], &[10], gap / 2), [10]);
    assert_eq!(taken(&[4], &[], gap), [2, 3, 4]);
    assert!(taken(&[], &[], 2 * gap).is_empty());
    assert_eq!(taken(&[5], &[], 2 * gap), [5]);
}
