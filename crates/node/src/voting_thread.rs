//! The thread that votes, and a stand-in for when the kernel holds it up.
//!
//! Handing a write to io_uring is meant never to wait. But it does on some kernels, if the file system
//! is frozen or its journal has hung, and the member must still guard its money then. So the thread
//! lets go of the member for that call, and if the call lasts, another runs the member meanwhile.

use std::future::poll_fn;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Fuse, FusedFuture};
use tokio::runtime::Runtime;
use tokio::sync::Notify;
use tokio::task::coop::unconstrained;

/// The stand-in takes over once two of its looks have found the same call.
const LOOK_GAP: Duration = Duration::from_millis(250);
const STACK_BYTES: usize = 8 << 20;

/// Calls that the member wants made on its own thread, and that may get stuck.
pub trait Errands {
    type Errand;

    /// Comes before each poll of the member, and must not wait.
    fn report(&mut self, cx: &mut Context);
    /// Comes after each.
    fn next(&mut self) -> Option<Self::Errand>;
    fn run(&mut self, errand: Self::Errand);
}

struct Post {
    runtime: Runtime,
    /// Locked by whichever thread runs it.
    member: Mutex<Member>,
    /// A thread that is back asks for the member only once, and may then wait long for a core.
    is_on_errand: AtomicBool,
    is_wanted_back: Notify,
}

struct Member {
    main: Fuse<BoxFuture<'static, ()>>,
    errands: u64,
}

/// Runs `main` on a new thread, for which the calling one stands in.
pub fn run<T: Send + 'static, E: Errands>(
    runtime: Runtime,
    errands: impl FnOnce() -> E + Send + 'static,
    main: impl Future<Output = T> + Send + 'static,
) -> io::Result<T> {
    let (end, ended) = channel();
    // No task waits for this thread, so nothing is to put off its writes.
    let main = unconstrained(main).map(move |output| _ = end.send(output));
    let post = Arc::new(Post::new(runtime, main.boxed()));
    let (thread, voter) = (std::thread::Builder::new().name("voter".into()), post.clone());
    thread.stack_size(STACK_BYTES).spawn(move || voter.vote(errands()))?;
    let mut seen = None;
    loop {
        match ended.recv_timeout(LOOK_GAP) {
            Err(RecvTimeoutError::Timeout) => post.stand_in_if_stuck(&mut seen),
            ended => return ended.map_err(io::Error::other),
        }
    }
}

impl Post {
    fn new(runtime: Runtime, main: BoxFuture<'static, ()>) -> Self {
        let member = Mutex::new(Member { main: main.fuse(), errands: 0 });
        Self { runtime, member, is_on_errand: false.into(), is_wanted_back: Notify::new() }
    }

    fn vote(&self, mut errands: impl Errands) {
        let _entered = self.runtime.enter();
        loop {
            let mut member = self.take_back();
            let errand = self.runtime.block_on(poll_fn(|cx| {
                errands.report(cx);
                if member.main.is_terminated() || member.main.poll_unpin(cx).is_ready() {
                    return Poll::Ready(None);
                }
                errands.next().map_or(Poll::Pending, |errand| Poll::Ready(Some(errand)))
            }));
            let Some(errand) = errand else { return };
            member.errands += 1;
            self.is_on_errand.store(true, SeqCst);
            drop(member);
            errands.run(errand);
            self.is_on_errand.store(false, SeqCst);
        }
    }

    fn take_back(&self) -> MutexGuard<'_, Member> {
        self.member.try_lock().unwrap_or_else(|_| {
            self.is_wanted_back.notify_one();
            self.member.lock().expect("a panic aborts the process")
        })
    }

    fn stand_in_if_stuck(&self, seen: &mut Option<u64>) {
        assert!(!self.member.is_poisoned(), "the thread that votes has panicked");
        let Ok(mut member) = self.member.try_lock() else { return };
        if seen.replace(member.errands) == Some(member.errands) && self.is_on_errand.load(SeqCst) {
            self.runtime.block_on(async {
                tokio::select! { () = &mut member.main => {}, () = self.is_wanted_back.notified() => {} }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::Receiver;

    use super::*;

    /// Its one errand lasts until the sender is dropped.
    struct Stuck(Option<Receiver<()>>);

    impl Errands for Stuck {
        type Errand = Receiver<()>;

        fn report(&mut self, _: &mut Context) {}

        fn next(&mut self) -> Option<Receiver<()>> {
            self.0.take()
        }

        fn run(&mut self, errand: Receiver<()>) {
            let _ = errand.recv();
        }
    }

    async fn until_on_voter(is_wanted: bool) {
        while (std::thread::current().name() == Some("voter")) != is_wanted {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    #[test]
    fn nobody_stands_in_for_a_thread_that_is_back_and_has_yet_to_get_the_lock() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (post, mut seen) = (Post::new(runtime, async {}.boxed()), None);
        (0..2).for_each(|_| post.stand_in_if_stuck(&mut seen));
        assert!(!post.take_back().main.is_terminated());
    }

    #[test]
    fn the_member_runs_on_while_its_thread_is_stuck_and_can_end_there_or_go_back() {
        for is_freed in [false, true] {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let (hold, held) = channel();
            let main = async move {
                until_on_voter(true).await;
                until_on_voter(false).await;
                let hold = (!is_freed).then_some(hold);
                until_on_voter(is_freed).await;
                hold
            };
            let hold = run(runtime.unwrap(), || Stuck(Some(held)), main).unwrap();
            assert_eq!(hold.is_none(), is_freed);
        }
    }
}
