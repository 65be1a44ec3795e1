//! Somebody at a command line.

use std::path::PathBuf;

use headwater_files::write_key;
use headwater_format::{Address, Output, SecretKey};
use serde_json::Value;

use crate::support::*;

/// Runs commands at member 0, with keys of its own.
pub struct Desk<'a> {
    net: &'a Net,
    folder: PathBuf,
    pub node: String,
}

impl<'a> Desk<'a> {
    pub fn new(net: &'a Net, folder: &std::path::Path) -> Self {
        let (url, token) =
            (net.plan().member(member(0)).api_url(), net.folder(member(0)).join("token"));
        Self {
            net,
            folder: folder.into(),
            node: format!("--url {url} --token-file {} {}", token.display(), net.naming()),
        }
    }

    pub async fn account(&self, name: &str, funds: u64) -> Address {
        let key = SecretKey::generate();
        let address = Address::owner_only(key.public());
        write_key(&self.folder.join(format!("{name}.key")), &key).unwrap();
        if funds > 0 {
            self.net.pay(member(0), Output::new(funds, address)).await.unwrap();
        }
        address
    }

    /// Each row pays member 1.
    pub fn sheet(&self, rows: &[(&str, u64)]) {
        let payee = self.net.address(member(1));
        let rows: String =
            rows.iter().map(|(id, amount)| format!("{id},{payee},{amount}\n")).collect();
        std::fs::write(self.folder.join("wages.csv"), format!("id,to,amount\n{rows}")).unwrap();
    }

    fn line(&self, command: &str) -> String {
        format!("{command} {}", self.node)
    }

    pub fn run(&self, command: &str) -> Result<Value, String> {
        try_run(&self.folder, &self.line(command))
    }

    #[track_caller]
    pub fn fails(&self, command: &str, with: &str) {
        assert_fails(&self.folder, &self.line(command), with);
    }

    pub async fn paid(&self) -> u64 {
        self.net.balance(member(1)).await.unwrap() - DEPOSIT
    }
}
