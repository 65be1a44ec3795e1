//! Carries the object store's requests, and leaves a connection or an address that fails them.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use headwater_http::{Endpoint, Endpoints, ServiceUrl};
use object_store::client::{HttpError, HttpRequest, HttpResponse, HttpService};

#[derive(Debug)]
pub struct Gateway(Endpoints);

impl Gateway {
    pub fn new(url: &ServiceUrl, ca_file: Option<&Path>) -> Result<Self> {
        Endpoints::new(url.origin()?, ca_file).map(Self)
    }
}

#[async_trait::async_trait]
impl HttpService for Gateway {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (endpoint, request) = (self.0.current().await, &request);
        let send = |to: Arc<Endpoint>| async move { to.http().call(request.clone()).await };
        let reply = endpoint.ask(Duration::ZERO, send, is_served).await;
        if !is_served(&reply) {
            self.0.leave(&endpoint);
        }
        reply
    }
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
    async fn a_request_after_a_failure_takes_a_new_connection() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        tokio::spawn(async move {
            for status in [503, 200] {
                tokio::spawn(answer_all(listener.accept().await.unwrap().0, status));
            }
        });
        let gateway = Gateway::new(&url.as_str().into(), None)?;
        for status in [503, 200, 200] {
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            *request.uri_mut() = url.parse()?;
            assert_eq!(gateway.call(request).await?.status(), status);
        }
        Ok(())
    }
}
