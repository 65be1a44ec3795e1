//! A thread for following the ledger and offering to it, and for nothing else. So neither a hung disk
//! nor a crowd of clients can keep a dispute from getting out.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("ledger").enable_all();
    builder.build().expect("a process that guards money needs a thread for it")
});

/// Nothing that runs here may block, or use Tokio's pool for that. The first call starts it.
pub fn ledger_thread() -> &'static Handle {
    RUNTIME.handle()
}
