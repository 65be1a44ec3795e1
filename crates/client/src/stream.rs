//! The WebSocket: pipelined transfers out, answers and saved snapshots in.

use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use headwater_api::{ErrorBody, Follow, READ_BUFFER_BYTES, ServerFrame, submit_frames};
use headwater_format::decode;
use headwater_http::websocket::{self, Message, Socket};
use reqwest::Method;

use crate::{Client, Error};

pub struct StreamSender(SplitSink<Socket, Message>);
pub struct StreamReceiver(SplitStream<Socket>);

impl Client {
    /// Opens a WebSocket. Keep receiving while sending: the server stops reading from a client
    /// that does not take its answers.
    pub async fn stream(&self) -> Result<(StreamSender, StreamReceiver), Error> {
        let request = websocket::request(self.request(Method::GET, "/v1/stream"));
        let accept = |response| websocket::accept(response, READ_BUFFER_BYTES);
        let socket = self.nodes.exchange(request, accept).await?;
        let (sink, stream) = socket.split();
        Ok((StreamSender(sink), StreamReceiver(stream)))
    }
}

impl StreamSender {
    /// Sends encoded transfers at once, in order, each with a tag that its answers will carry.
    pub async fn submit(&mut self, transfers: &[(u64, impl AsRef<[u8]>)]) -> Result<(), Error> {
        for frame in submit_frames(transfers) {
            self.0.feed(Message::Binary(frame)).await.map_err(broken)?;
        }
        self.0.flush().await.map_err(broken)
    }

    /// Asks for saved snapshots. A connection takes this once.
    pub async fn follow(&mut self, follow: Follow) -> Result<(), Error> {
        self.0.send(Message::Binary(follow.frame())).await.map_err(broken)
    }
}

impl StreamReceiver {
    /// Cancel-safe. After an [`Error::Api`] the connection still carries transfers and answers;
    /// after any other error it is over.
    pub async fn next(&mut self) -> Result<ServerFrame, Error> {
        loop {
            match self.0.next().await.transpose().map_err(broken)? {
                Some(Message::Binary(frame)) => return decode(&frame).map_err(bad_reply),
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
