//! Reading a reply from a server that need not be honest.

use bytes::Bytes;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use reqwest::{Body, Response};

/// Why a reply's body was not read.
#[derive(Debug)]
pub enum ReadError {
    TooLong,
    Broken(anyhow::Error),
}

/// Whoever answers may send any amount, so every client states the most that an honest reply has.
pub async fn read_reply(response: Response, most_bytes: usize) -> Result<Bytes, ReadError> {
    match Limited::new(Body::from(response), most_bytes).collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => Err(ReadError::TooLong),
        Err(error) => Err(ReadError::Broken(anyhow::Error::from_boxed(error))),
    }
}
