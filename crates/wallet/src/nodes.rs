//! The members' nodes. The wallet chooses among them itself, as it must leave one that answers and
//! cannot save.

use std::path::Path;

use anyhow::Result;
use headwater_client::Client;
use headwater_format::HeadId;
use headwater_http::ServiceUrl;

#[derive(Clone)]
pub struct Node {
    pub client: Client,
    /// The same for the nodes of one group.
    pub(crate) member: usize,
    /// It is the firm's own, so its word is taken for which rounds concern an address.
    pub(crate) is_own: bool,
}

impl Node {
    /// `urls` has one, or a group's with commas between them.
    pub fn of_member(
        (head, member, is_own): (HeadId, usize, bool),
        urls: impl Into<ServiceUrl>,
        token: &str,
        ca_file: Option<&Path>,
    ) -> Result<Vec<Self>> {
        let node = |url: ServiceUrl| {
            // The verifier checks what it says.
            let client = Client::new(url, token, ca_file)?.for_head(head).on_its_word();
            Ok(Self { client, member, is_own })
        };
        urls.into().each().into_iter().map(node).collect()
    }
}
