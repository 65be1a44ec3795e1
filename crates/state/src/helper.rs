//! Lets another thread do some work, without ever waiting for that thread to start.

use std::sync::{Arc, LazyLock};

/// Gives a way to the result of `work`, which gets a thread of this `name` if it `is_heavy`. If that
/// has not begun it by then, as on a busy machine, the caller does it and waits for nobody.
pub fn offer<T: Clone + Send + Sync + 'static>(
    name: &'static str,
    is_heavy: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> impl FnOnce() -> T {
    let result = Arc::new(LazyLock::new(work));
    if is_heavy {
        let result = result.clone();
        _ = std::thread::Builder::new()
            .name(name.into())
            .spawn(move || _ = LazyLock::force(&result));
    }
    move || T::clone(&result)
}
