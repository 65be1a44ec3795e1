//! Work that is offered to a new thread, and done by its owner if that has not begun by then.
//!
//! So a machine with an idle core gains, and one with none never waits for the scheduler.

use std::sync::Arc;

use parking_lot::Mutex;

enum Progress<T> {
    Waiting(Box<dyn FnOnce() -> T + Send>),
    Done(T),
}

pub struct Errand<T>(Arc<Mutex<Option<Progress<T>>>>);

impl<T> Progress<T> {
    fn finish(self) -> T {
        match self {
            Self::Waiting(work) => work(),
            Self::Done(result) => result,
        }
    }
}

impl<T: Send + 'static> Errand<T> {
    /// Unless it `is_long`, starting a thread would cost more than it gains.
    pub fn new(is_long: bool, work: impl FnOnce() -> T + Send + 'static) -> Self {
        let progress = Arc::new(Mutex::new(Some(Progress::Waiting(Box::new(work)))));
        if is_long {
            let progress = progress.clone();
            let _ = std::thread::Builder::new().name("errand".into()).spawn(move || {
                let mut progress = progress.lock();
                *progress = progress.take().map(|it| Progress::Done(it.finish()));
            });
        }
        Self(progress)
    }

    pub fn finish(self) -> T {
        let progress = self.0.lock().take();
        progress.expect("only this takes it for good").finish()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread::current;

    use super::*;

    #[test]
    fn work_is_done_once_by_whichever_thread_comes_first() {
        assert_eq!(Errand::new(false, || current().id()).finish(), current().id());
        for waits in [true, false] {
            let (sender, begun) = mpsc::channel();
            let errand = Errand::new(true, move || sender.send(()).map(|()| current().id()));
            let early = begun.iter().take(waits.into()).count();
            assert!(errand.finish().unwrap() != current().id() || !waits);
            assert_eq!(early + begun.iter().count(), 1);
        }
    }
}
