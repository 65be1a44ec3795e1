//! A container's first process has no default action for SIGTERM, so a service must take it first.

use std::process::Command;

use crate::support::*;

#[tokio::test]
async fn a_service_whose_settings_hang_ends_cleanly_at_sigterm() {
    for service in [&["node"][..], &["wallet", "serve", "--config"]] {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("settings.toml");
        assert!(Command::new("mkfifo").arg(&file).status().unwrap().success());
        let arguments = [service, &[file.to_str().unwrap()]].concat();
        let process = background(&arguments, &folder.path().join("log"));
        // This returns once the service has opened the pipe.
        let _silent = std::fs::File::options().write(true).open(&file).unwrap();
        process.stop().await.unwrap();
    }
}
