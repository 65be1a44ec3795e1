//! Customers' sub-accounts, and their tokens.
//!
//! `account` is a name, and may be left out if the token can use only one.

use headwater_api::MAX_LIMIT;
use reqwest::Method;
use serde_json::json;

use super::{Scope, SubAccount, SubAccountToken, SubAccounts, WalletService};
use crate::Error;
use crate::nodes::REPLY_TIMEOUT;

const BATCH_SUB_ACCOUNTS: usize = 10_000;

impl WalletService {
    /// You choose the numbers, from 1. Those that are open already stay as they are.
    pub async fn open_sub_accounts(
        &self,
        account: Option<&str>,
        subs: &[u32],
    ) -> Result<Vec<SubAccount>, Error> {
        let mut opened = Vec::new();
        for subs in subs.chunks(BATCH_SUB_ACCOUNTS) {
            let body = json!({ "account": account, "subs": subs });
            let reply: SubAccounts = self.call(self.0.post("/v1/sub-accounts").json(&body)).await?;
            opened.extend(reply.sub_accounts);
        }
        Ok(opened)
    }

    pub async fn sub_account(&self, account: Option<&str>, sub: u32) -> Result<SubAccount, Error> {
        let request = self.0.get(&format!("/v1/sub-accounts/{sub}"));
        self.call(request.query(&[("account", account)])).await
    }

    /// One page of the open ones, by number. `from` is an earlier page's `next`.
    pub async fn sub_accounts(
        &self,
        account: Option<&str>,
        from: Option<u32>,
    ) -> Result<SubAccounts, Error> {
        let request = self.0.get("/v1/sub-accounts").query(&[("account", account)]);
        self.call(request.query(&[("from", from)]).query(&[("limit", MAX_LIMIT)])).await
    }

    /// A token for just that sub-account. It replaces the one before.
    pub async fn issue_token(
        &self,
        account: Option<&str>,
        sub: u32,
        scope: Scope,
    ) -> Result<SubAccountToken, Error> {
        let body = json!({ "account": account, "scope": scope });
        self.call(self.0.post(&format!("/v1/sub-accounts/{sub}/token")).json(&body)).await
    }

    pub async fn revoke_token(&self, account: Option<&str>, sub: u32) -> Result<SubAccount, Error> {
        let request = self.0.request(Method::DELETE, &format!("/v1/sub-accounts/{sub}/token"));
        self.call(request.timeout(REPLY_TIMEOUT).query(&[("account", account)])).await
    }
}
