//! One request to one of the ledger's endpoints, and whether to believe its reply.

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use headwater_format::{HeadView, decode, encode};
use headwater_http::{Endpoint, ReadError, read_reply};
use headwater_ledger::{OfferError, Offered};
use headwater_lookout::Stamp;
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;

use crate::LedgerError;
use crate::gateways::Gateways;
use crate::wire::{
    ErrorBody, MAX_REPLY_BYTES, OfferQuery, TipAge, VIEW_VERSION, ViewParameters, ViewRequest,
};

/// The times are in ms, and set only if the endpoint has said them in answer to this very call.
pub(crate) struct Dated {
    pub view: HeadView,
    pub tip_age_ms: Option<u64>,
    pub time_ms: Option<u64>,
    /// Likewise only in answer to this call.
    pub has_old_rules: bool,
}

#[derive(Clone)]
pub(crate) struct Call {
    gateways: Gateways,
    pub endpoint: Arc<Endpoint>,
}

impl Call {
    pub fn new(gateways: &Gateways, endpoint: Arc<Endpoint>) -> Self {
        Self { gateways: gateways.clone(), endpoint }
    }

    /// The same on a new connection, which only its own clones use again.
    pub fn on_new_connection(&self) -> Self {
        Self::new(&self.gateways, self.endpoint.on_new_connection())
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.endpoint.url().join(&format!("/v1/{path}")).request(&self.endpoint.http(), method)
    }

    pub async fn view(
        &self,
        request: &ViewRequest,
        timeout: Duration,
    ) -> Result<Dated, LedgerError> {
        let least = self.gateways.least();
        let asked = ViewParameters {
            version: Some(VIEW_VERSION),
            nonce: Some(rand::random()),
            time: Some(1),
            traces: Some(1),
            lives: Some(1),
        };
        let request = self.request(Method::POST, "view").query(&asked).body(encode(request));
        let reply = self.send_unchecked(request.timeout(timeout)).await?;
        let mut rest = &reply[..];
        let mut view = HeadView::deserialize(&mut rest).map_err(|error| self.garbled(error))?;
        self.check(Stamp::of(&view), least)?;
        self.gateways.endpoints.set_block_ms(view.block_ms);
        // A gateway may replay a reply that has no time. Its view will still do for a dispute.
        let dates = <(TipAge, u64)>::deserialize(&mut rest).ok();
        view.own_traces = <_>::deserialize(&mut rest).ok().flatten();
        // A ledger that says nothing of lives has had no stay.
        if !rest.is_empty() {
            view.lives = decode(rest).map_err(|error| self.garbled(error))?;
        }
        let dates = dates.filter(|it| Some(it.0.nonce) == asked.nonce);
        let has_old_rules = dates.is_some() && rest.is_empty();
        let (tip_age_ms, time_ms) = dates.map(|(age, time_ms)| (age.ms, time_ms)).unzip();
        Ok(Dated { view, tip_age_ms: tip_age_ms.flatten(), time_ms, has_old_rules })
    }

    pub async fn offer(
        &self,
        transfer: Bytes,
        query: &OfferQuery,
        timeout: Duration,
    ) -> Result<Offered, LedgerError> {
        let request = self.request(Method::POST, "offer").query(query).body(transfer);
        let read = |reply: &[u8]| {
            decode::<Result<Offered, OfferError>>(reply).map_err(|error| self.garbled(error))
        };
        Ok(self.send(request.timeout(timeout), read).await??)
    }

    /// Sends `request`, and checks who answered if a certain ledger is expected.
    pub async fn send<T>(
        &self,
        request: RequestBuilder,
        read: impl FnOnce(&[u8]) -> Result<T, LedgerError>,
    ) -> Result<T, LedgerError> {
        let least = self.gateways.least();
        if least.is_none() {
            return read(&self.send_unchecked(request).await?);
        }
        let reply = self.send_unchecked(request.query(&[(crate::stamp::PARAMETER, 1)])).await?;
        let mut rest = &reply[..];
        let stamp = Stamp::deserialize(&mut rest).map_err(|error| self.garbled(error))?;
        // Any reply that begins with the ledger's id looks stamped, as a replayed view does. A height
        // that is believed in error would put every true answer behind, so all of it must make sense.
        let answer = read(rest)?;
        self.check(stamp, least)?;
        Ok(answer)
    }

    /// For replies that have no stamp.
    pub async fn send_unchecked(&self, request: RequestBuilder) -> Result<Bytes, LedgerError> {
        let url = || self.endpoint.to_string();
        let unreachable = |was_sent, error: anyhow::Error| LedgerError::Unreachable {
            url: url(),
            cause: error.root_cause().to_string(),
            was_sent,
        };
        let response = self.endpoint.send_repeatable(request).await;
        let response = response.map_err(|error| unreachable(!error.is_connect(), error.into()))?;
        let status = response.status();
        let body = read_reply(response, MAX_REPLY_BYTES).await.map_err(|error| match error {
            ReadError::TooLong => self.garbled("its reply is too long"),
            ReadError::Broken(error) => unreachable(true, error),
        })?;
        if status.is_success() {
            return Ok(body);
        }
        let message = match serde_json::from_slice(&body) {
            Ok(ErrorBody { error }) => error,
            Err(_) => String::from_utf8_lossy(&body).chars().take(200).collect(),
        };
        Err(LedgerError::Failed { url: url(), status: status.as_u16(), message })
    }

    pub fn parse<T: DeserializeOwned>(&self, reply: &[u8]) -> Result<T, LedgerError> {
        serde_json::from_slice(reply).map_err(|error| self.garbled(error))
    }

    /// `least` is as of before the request, so that a slow reply is not taken for a lagging endpoint.
    fn check(&self, stamp: Stamp, least: Option<Stamp>) -> Result<(), LedgerError> {
        let unusable = |why| LedgerError::Unusable { url: self.endpoint.to_string(), why };
        least.map_or(Ok(()), |least| stamp.check(least)).map_err(unusable)?;
        self.gateways.note_final_height(stamp.final_height, &self.endpoint);
        Ok(())
    }

    fn garbled(&self, cause: impl ToString) -> LedgerError {
        LedgerError::Garbled { url: self.endpoint.to_string(), cause: cause.to_string() }
    }
}

#[cfg(test)]
mod tests {
    use axum::extract::Query;
    use headwater_format::{Body, EntryId};
    use headwater_ledger::testkit::{self, LEDGER_ID};

    use super::*;
    use crate::LedgerClient;

    #[tokio::test]
    async fn a_ledger_that_says_nothing_of_lives_has_old_rules_and_a_replay_shows_none() {
        for (is_fresh, has_lives, is_old) in
            [(true, true, false), (true, false, true), (false, false, false)]
        {
            let query = crate::scouts::tip_query();
            let view = testkit::ledger(Default::default()).view(&query);
            let answer = async move |Query(asked): Query<ViewParameters>| {
                let nonce = asked.nonce.unwrap() ^ u64::from(!is_fresh);
                let mut reply = encode(&(&view, TipAge { nonce, ms: Some(0) }, 1u64));
                reply.extend(encode(&view.own_traces));
                reply.extend(encode(&view.lives).into_iter().filter(|_| has_lives));
                reply
            };
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", listener.local_addr().unwrap());
            tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
            let queries = tokio::sync::watch::Sender::new(None);
            let client = LedgerClient::new(&url, None).unwrap();
            let mut polls = crate::Polls::start(&client, &queries.subscribe());
            queries.send_replace(Some(query));
            let sighting = tokio::time::timeout(Duration::from_secs(120), polls.next()).await;
            assert_eq!(sighting.unwrap().has_old_rules, is_old);
        }
    }

    /// A view begins with the ledger's id and its block time, which read as a stamp far ahead.
    #[tokio::test]
    async fn a_view_that_is_replayed_to_another_request_puts_no_later_answer_behind() {
        let query = crate::scouts::tip_query();
        let view = encode(&testkit::ledger(Default::default()).view(&query));
        let stuck = axum::Router::new().fallback(async move || view.clone());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, stuck).into_future());
        let client = LedgerClient::new(&url, None).unwrap();
        let client = client.expecting(Stamp { ledger: LEDGER_ID, final_height: 0 });

        let payment = Body::new(vec![EntryId::default()], Vec::new());
        client.offer(&payment.sign([&testkit::key("payer", 0)])).await.unwrap_err();
        client.view(&query, None).await.expect("after an offer");
        client.info().await.unwrap_err();
        client.view(&query, None).await.expect("after a question");
    }
}
