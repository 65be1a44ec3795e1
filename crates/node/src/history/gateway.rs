//! Carries the object store's requests, and leaves a connection or an address that fails them.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use futures_util::TryStreamExt;
use headwater_http::{Endpoint, Endpoints, ServiceUrl};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};

/// Of any reply but an object. A page of a thousand of the longest keys, all escaped, has half of it.
const MOST_REPLY_BYTES: usize = 8 << 20;

#[derive(Debug)]
pub struct Gateway {
    endpoints: Endpoints,
    has_versions: Arc<AtomicBool>,
}

impl Gateway {
    /// It sets `has_versions` once a reply shows that the bucket has them.
    pub fn new(
        url: &ServiceUrl,
        ca_file: Option<&Path>,
        has_versions: Arc<AtomicBool>,
    ) -> Result<Self> {
        Ok(Self { endpoints: Endpoints::new(url.origin()?, ca_file)?, has_versions })
    }
}

#[async_trait::async_trait]
impl HttpService for Gateway {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (endpoint, request) = (self.endpoints.current().await, &request);
        let send = |to: Arc<Endpoint>| async move { to.http().call(request.clone()).await };
        let reply = endpoint.ask(Duration::ZERO, send, is_served).await;
        if !is_served(&reply) {
            self.endpoints.leave(&endpoint);
        }
        let (head, mut body) = reply?.into_parts();
        let says = |name, other| head.headers.get(name).is_some_and(|it| it != other);
        if says("x-amz-version-id", "null") || says("x-amz-delete-marker", "false") {
            self.has_versions.store(true, Relaxed);
        }
        // Whoever asks for an object or a page bounds it. The library would read any other to its end.
        if !(request.method().is_safe() && head.status.is_success()) {
            body = read_body(body).await?.into();
        }
        Ok(HttpResponse::from_parts(head, body))
    }
}

pub async fn read_body(body: HttpResponseBody) -> Result<Vec<u8>, HttpError> {
    let (mut chunks, mut all) = (body.bytes_stream(), Vec::new());
    while let Some(chunk) = chunks.try_next().await? {
        all.extend_from_slice(&chunk);
        if all.len() > MOST_REPLY_BYTES {
            let error = io::Error::other(format!("its reply has over {MOST_REPLY_BYTES} bytes"));
            return Err(HttpError::new(HttpErrorKind::Decode, error));
        }
    }
    Ok(all)
}

fn is_served(reply: &Result<HttpResponse, HttpError>) -> bool {
    reply.as_ref().is_ok_and(|it| !it.status().is_server_error())
}

#[cfg(test)]
mod tests {
    use object_store::client::HttpRequestBody;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    async fn answer_all(mut socket: TcpStream, status: u16) -> Result<()> {
        let (asked, mut answers) = socket.split();
        let mut lines = BufReader::new(asked).lines();
        while let Some(line) = lines.next_line().await? {
            if line.is_empty() {
                let reply = format!("HTTP/1.1 {status} X\r\ncontent-length: 0\r\n\r\n");
                answers.write_all(reply.as_bytes()).await?;
            }
        }
        Ok(())
    }

    #[tokio::test]
    async fn an_error_that_never_ends_is_not_read_to_its_end() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        tokio::spawn(async move {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            socket.read_line(&mut String::new()).await.unwrap();
            socket.write_all(b"HTTP/1.1 403 X\r\n\r\n").await.unwrap();
            while socket.write_all(&[b' '; 1 << 16]).await.is_ok() {}
        });
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = url.parse()?;
        let gateway = Gateway::new(&url.as_str().into(), None, Default::default())?;
        assert!(
            gateway.call(request).await.unwrap_err().to_string().contains("its reply has over")
        );
        Ok(())
    }

    #[tokio::test]
    async fn a_request_after_a_failure_takes_a_new_connection() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        tokio::spawn(async move {
            for status in [503, 200] {
                tokio::spawn(answer_all(listener.accept().await.unwrap().0, status));
            }
        });
        let gateway = Gateway::new(&url.as_str().into(), None, Default::default())?;
        for status in [503, 200, 200] {
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            *request.uri_mut() = url.parse()?;
            assert_eq!(gateway.call(request).await?.status(), status);
        }
        Ok(())
    }
}
