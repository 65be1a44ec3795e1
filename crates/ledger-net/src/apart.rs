//! A thread for following the ledger and offering to it, and for nothing else. So neither a hung disk
//! nor a crowd of clients can keep a dispute from getting out.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("ledger").enable_all();
    // Those that write the lease and read files must not outlast a block.
    builder.thread_keep_alive(Duration::from_millis(100));
    builder.build().expect("a process that guards money needs a thread for it")
});

/// Nothing that runs here may block.
pub fn ledger_thread() -> &'static Handle {
    RUNTIME.handle()
}
