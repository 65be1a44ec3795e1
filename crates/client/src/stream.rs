//! The WebSocket: pipelined transfers out, answers and saved snapshots in.

use std::time::Duration;

use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use headwater_api::{
    ErrorBody, Follow, Proof, RetryAfter, ServerFrame, StreamQuery, submit_frames,
};
use headwater_format::{HeldRounds, decode};
use headwater_http::retry::advised;
use headwater_http::websocket::{Message, Socket};
use reqwest::Method;

use crate::{Client, Error};

pub struct StreamSender {
    frames: SplitSink<Socket, Message>,
    client: Client,
    checks_heights: bool,
}

pub struct StreamReceiver {
    frames: SplitStream<Socket>,
    /// For the frame to come, and for the one that was returned last.
    coming: Preface,
    last: Preface,
}

/// What a member sends ahead of a frame of answers.
#[derive(Default)]
struct Preface {
    advice: Option<RetryAfter>,
    proof: Option<Proof>,
}

impl Client {
    /// Opens a WebSocket. Keep receiving while sending: the server stops reading from a client
    /// that does not take its answers.
    pub async fn stream(&self) -> Result<(StreamSender, StreamReceiver), Error> {
        self.open_stream(false).await
    }

    /// The same for a wallet, which checks heights itself and calls [`StreamReceiver::take_proof`].
    pub async fn stream_with_proofs(&self) -> Result<(StreamSender, StreamReceiver), Error> {
        self.open_stream(true).await
    }

    async fn open_stream(&self, proofs: bool) -> Result<(StreamSender, StreamReceiver), Error> {
        let query = StreamQuery { retry_after: true, proofs };
        let request = self.request(Method::GET, "/v1/stream").query(&query);
        let (sink, frames) = self.nodes.open_socket(request).await?.split();
        let receiver = StreamReceiver { frames, coming: <_>::default(), last: <_>::default() };
        Ok((StreamSender { frames: sink, client: self.clone(), checks_heights: !proofs }, receiver))
    }
}

impl StreamSender {
    /// Sends encoded transfers at once, in order, each with a tag that its answers will carry.
    /// It needs [`Client::on_its_word`]. After [`Error::FarHeight`] it has sent none of them.
    pub async fn submit(&mut self, transfers: &[(u64, impl AsRef<[u8]>)]) -> Result<(), Error> {
        if self.checks_heights {
            let each = Vec::from_iter(transfers.iter().map(|it| it.1.as_ref()));
            self.client.refuse_far_heights(each).await?;
        }
        self.submit_with_any_heights(transfers).await
    }

    /// For a caller that has checked the heights itself.
    pub async fn submit_with_any_heights(
        &mut self,
        transfers: &[(u64, impl AsRef<[u8]>)],
    ) -> Result<(), Error> {
        self.client.trust.require_believed("the answers on a WebSocket")?;
        for frame in submit_frames(transfers) {
            self.frames.feed(Message::Binary(frame)).await.map_err(broken)?;
        }
        self.frames.flush().await.map_err(broken)
    }

    /// Asks for saved snapshots. A connection takes this once.
    pub async fn follow(&mut self, follow: Follow) -> Result<(), Error> {
        self.frames.send(Message::Binary(follow.frame())).await.map_err(broken)
    }
}

impl StreamReceiver {
    /// How long to wait before resending what the last frame refused, if the member has said.
    /// The jitter is drawn anew for each call.
    pub fn retry_after(&self) -> Option<Duration> {
        self.last.advice.map(|advice| advised(advice.ms))
    }

    /// What the member has sent to show the last frame's `saved` answers. It is not checked yet.
    pub fn take_proof(&mut self) -> Option<HeldRounds> {
        self.last.proof.take().map(|proof| proof.0)
    }

    /// Cancel-safe. After an [`Error::Api`] the connection still carries transfers and answers;
    /// after any other error it is over.
    pub async fn next(&mut self) -> Result<ServerFrame, Error> {
        loop {
            match self.frames.next().await.transpose().map_err(broken)? {
                Some(Message::Binary(frame)) => {
                    if let Some(advice) = RetryAfter::from_frame(&frame) {
                        self.coming.advice = Some(advice);
                    } else if let Some(proof) = Proof::from_frame(&frame) {
                        self.coming.proof = Some(proof);
                    } else {
                        self.last = std::mem::take(&mut self.coming);
                        return decode(&frame).map_err(bad_reply);
                    }
                }
                Some(Message::Text(text)) => {
                    let body: ErrorBody = serde_json::from_str(&text).map_err(bad_reply)?;
                    return Err(body.error.into());
                }
                Some(Message::Close(_)) | None => {
                    return Err(Error::StreamBroken("the node closed it".into()));
                }
                Some(_) => {}
            }
        }
    }
}

fn broken(error: impl ToString) -> Error {
    Error::StreamBroken(error.to_string())
}

fn bad_reply(error: impl ToString) -> Error {
    Error::BadReply(error.to_string())
}
