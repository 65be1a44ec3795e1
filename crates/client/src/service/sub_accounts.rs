//! Customers' sub-accounts, and their tokens.
//!
//! `account` is a name, and may be left out if the token can use only one.

use headwater_api::MAX_LIMIT;
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use serde_json::json;

use super::{Scope, SubAccount, SubAccountToken, SubAccounts, WalletService, if_for_it};
use crate::Error;
use crate::client::from_json;

const BATCH_SUB_ACCOUNTS: usize = 10_000;

impl WalletService {
    /// You choose the numbers, from 1. Those that are open already stay as they are.
    pub async fn open_sub_accounts(
        &self,
        account: Option<&str>,
        subs: &[u32],
    ) -> Result<Vec<SubAccount>, Error> {
        if let Some(at) = subs.iter().position(|it| *it == 0) {
            return Err(Error::Setup(format!("number {at} is 0, so none was opened: start at 1")));
        }
        let mut opened = Vec::new();
        for subs in subs.chunks(BATCH_SUB_ACCOUNTS) {
            match self.open_some(account, subs).await {
                Ok(more) => opened.extend(more),
                Err(error) if opened.is_empty() => return Err(error),
                Err(it) => return Err(Error::CutShort { done: opened.len(), cause: it.into() }),
            }
        }
        Ok(opened)
    }

    async fn open_some(
        &self,
        account: Option<&str>,
        subs: &[u32],
    ) -> Result<Vec<SubAccount>, Error> {
        let body = json!({ "account": account, "subs": subs });
        let reply: SubAccounts = self.call(self.0.post("/v1/sub-accounts").json(&body)).await?;
        if_for_it(reply.sub_accounts, |all| {
            all.len() == subs.len()
                && all.iter().zip(subs).all(|(it, sub)| is_of(account, *sub)(it))
        })
    }

    pub async fn sub_account(&self, account: Option<&str>, sub: u32) -> Result<SubAccount, Error> {
        let request = self.0.get(&format!("/v1/sub-accounts/{sub}"));
        if_for_it(self.call(request.query(&[("account", account)])).await?, is_of(account, sub))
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
        let request = self.0.post(&format!("/v1/sub-accounts/{sub}/token")).json(&body);
        if_for_it(self.change_token(request).await?, |it: &SubAccountToken| {
            it.sub == sub && account.is_none_or(|name| name == it.account)
        })
    }

    pub async fn revoke_token(&self, account: Option<&str>, sub: u32) -> Result<SubAccount, Error> {
        let request = self.0.request(Method::DELETE, &format!("/v1/sub-accounts/{sub}/token"));
        let request = request.query(&[("account", account)]);
        if_for_it(self.change_token(request).await?, is_of(account, sub))
    }

    async fn change_token<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        #[derive(serde::Deserialize)]
        struct Status {
            book_snapshot: Option<u64>,
        }
        // This finds a wallet that answers. Its snapshot keeps a late copy from ending a later token.
        let request = match self.call::<Status>(self.0.get("/v1/status")).await?.book_snapshot {
            Some(snapshot) => request.header(crate::api::AS_OF_HEADER, snapshot),
            None => request,
        };
        self.0.nodes.fetch_one_at_a_time(request, from_json).await
    }
}

fn is_of(account: Option<&str>, sub: u32) -> impl Fn(&SubAccount) -> bool {
    move |it| it.sub == sub && account.is_none_or(|name| name == it.account)
}
