//! A file whose very name hangs, as on a network mount. No pipe can stand in for that.

use super::*;
use crate::support::BINARY;

const SHIM: &str = r#"
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int folder, const char *path, int flags, unsigned mask, void *result) {
    while (path && strstr(path, "exit-kit.json")) pause();
    return syscall(SYS_statx, folder, path, flags, mask, result);
}
"#;

#[tokio::test]
async fn a_node_contests_although_it_cannot_tell_whether_it_has_a_kit() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (stale, saved) = stage.pay(stage.devnet.address(HONEST)).await?;
    stage.kill_nodes();
    let folder = stage.devnet.folder(HONEST);
    std::fs::write(folder.join("shim.c"), SHIM)?;
    let mut compiler = std::process::Command::new("cc");
    compiler.current_dir(&folder).args(["-shared", "-fPIC", "-o", "shim.so", "shim.c"]);
    ensure!(compiler.status()?.success());

    let preload = format!("LD_PRELOAD={}", folder.join("shim.so").display());
    let command = [preload.into(), BINARY.into(), "node".into(), folder.join("node.toml").into()];
    let node = Process::new(Path::new("env"), command.into(), folder.join("hung.log"));
    node.start()?;
    wait_for_log(&node, "the data folder is slow to open").await;
    stage.devnet.close_with(CHEAT, stale).await?;
    stage.see_dispute_through(saved).await?;
    node.stop().await
}
