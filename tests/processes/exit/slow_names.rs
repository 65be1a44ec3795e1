//! A name server that answers, but later than a connection may take.

use std::process::Command;

use super::*;
use crate::support::BINARY;

const SHIM: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *service, const void *hints, void **found) {
    int (*real)(const char *, const char *, const void *, void **) = dlsym(RTLD_NEXT, "getaddrinfo");
    sleep(20);
    return real(getenv("LEDGER_IP"), service, hints, found);
}
"#;

#[tokio::test]
async fn a_command_waits_for_a_slow_name_server() -> Result<()> {
    let stage = Stage::start(Stage::plan()?).await?;
    let (folder, ledger) = (stage.devnet.folder(HONEST), stage.devnet.plan().ledger_address());
    let ledger: std::net::SocketAddr = ledger.parse()?;
    std::fs::write(folder.join("shim.c"), SHIM)?;
    let options = ["-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"];
    ensure!(Command::new("cc").current_dir(&folder).args(options).status()?.success());
    let output = tokio::process::Command::new(BINARY)
        .current_dir(&folder)
        .env("LD_PRELOAD", folder.join("shim.so"))
        .env("LEDGER_IP", ledger.ip().to_string())
        .args(["balance", "--on-ledger", "--key", "funds.key", "--ledger"])
        .arg(format!("http://localhost:{}", ledger.port()))
        .output()
        .await?;
    ensure!(output.status.success(), String::from_utf8(output.stderr)?);
    Ok(())
}
