//! A configured URL, whose password cannot be shown.

use std::convert::Infallible;
use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::Context;
use headwater_format::hash_of;
use reqwest::{Client, Method, RequestBuilder, Url};
use serde::Deserialize;

/// One URL, or several of one service with commas between them.
///
/// `Display` and `Debug` leave out the user, the password, the path and the query, which go only
/// into requests. A short hash tells paths apart.
///
/// Any text makes one, because a parser that refused it would quote it. It is checked
/// when a client is made.
#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(transparent)]
pub struct ServiceUrl(String);

impl ServiceUrl {
    pub fn list<'a>(urls: impl IntoIterator<Item = &'a Self>) -> Self {
        Self(urls.into_iter().map(|url| url.0.as_str()).collect::<Vec<_>>().join(","))
    }

    /// The URLs of a list.
    pub fn each(&self) -> Vec<Self> {
        let mut all: Vec<Self> = Vec::new();
        for piece in self.0.split(',') {
            match all.last_mut() {
                // A password may have a comma.
                Some(last) if self.has_secret() && !piece.contains("://") => {
                    last.0 = format!("{},{piece}", last.0);
                }
                _ => all.push(Self(piece.trim_start().into())),
            }
        }
        all
    }

    /// With the password, for a configuration file that is being written.
    pub fn expose_secret(&self) -> &str {
        &self.0
    }

    /// A request to exactly this URL.
    pub fn request(&self, http: &Client, method: Method) -> RequestBuilder {
        http.request(method, &self.0)
    }

    /// `path` begins with a slash.
    pub fn join(&self, path: &str) -> Self {
        Self(format!("{}{path}", self.0.trim_end().trim_end_matches('/')))
    }

    /// Only the scheme, the host and the port.
    pub fn origin(&self) -> anyhow::Result<Self> {
        Ok(Self(self.parsed()?.origin().ascii_serialization()))
    }

    pub fn has_secret(&self) -> bool {
        self.0.contains('@')
    }

    /// The pieces of its text that are never shown.
    pub fn hidden_parts(&self) -> Vec<String> {
        let hidden = |url: Self| {
            let [_, user, _, path, query] = url.parts();
            [user, path, query].map(String::from)
        };
        self.each().into_iter().flat_map(hidden).filter(|it| it.len() > 1).collect()
    }

    /// The scheme, the user and password, the host, the path, and the query. It goes by the text, so that a
    /// URL which cannot be parsed gives nothing away either.
    fn parts(&self) -> [&str; 5] {
        let is_scheme = |(it, _): &(&str, &str)| it.chars().all(|it| it.is_ascii_alphabetic());
        let start = self.0.split_once("://").filter(is_scheme).map_or(0, |(it, _)| it.len() + 3);
        let (scheme, rest) = self.0.split_at(start);
        let (user, rest) = rest.split_at(rest.rfind('@').map_or(0, |at| at + 1));
        let (place, query) = rest.split_at(rest.find(['?', '#']).unwrap_or(rest.len()));
        let (host, path) = place.split_at(place.find('/').unwrap_or(place.len()));
        [scheme, user, host, path, query]
    }

    pub fn is_valid(&self) -> bool {
        self.parsed().is_ok()
    }

    pub fn is_https(&self) -> bool {
        self.parsed().is_ok_and(|url| url.scheme() == "https")
    }

    pub(crate) fn parsed(&self) -> anyhow::Result<Url> {
        let url = Url::parse(&self.0).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        url.with_context(|| format!("{self} is not a URL like http://127.0.0.1:7400"))
    }
}

/// None if the host is a name.
pub(crate) fn ip_of(url: &Url) -> Option<IpAddr> {
    url.host_str()?.trim_matches(['[', ']']).parse().ok()
}

impl fmt::Display for ServiceUrl {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let shown = |url: Self| {
            let [scheme, _, host, path, _] = url.parts();
            match path.trim_end().trim_end_matches('/') {
                "" => format!("{scheme}{}", host.trim_end()),
                path => format!("{scheme}{host}/[{:.6}]", hash_of("url path", &path).to_string()),
            }
        };
        f.write_str(&self.each().into_iter().map(shown).collect::<Vec<_>>().join(","))
    }
}

impl fmt::Debug for ServiceUrl {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}", self.to_string())
    }
}

impl FromStr for ServiceUrl {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(text.into())
    }
}

impl<T: AsRef<str> + ?Sized> From<&T> for ServiceUrl {
    fn from(text: &T) -> Self {
        Self(text.as_ref().into())
    }
}

impl From<&Self> for ServiceUrl {
    fn from(url: &Self) -> Self {
        url.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Endpoints;

    #[test]
    fn no_password_is_shown_however_it_is_written() {
        for password in
            ["hunter", "hun,ter", "12/hunter", "hun@ter", "hun?ter", "1#hunter", "h ter"]
        {
            for start in ["https://", "http://", "htps://", "https:/", ""] {
                let list = format!("https://a.example, {start}acme:{password}@b.example:7300/x/");
                let url = ServiceUrl::from(&list);
                let refusal = Endpoints::new(&url, None).err().map(|it| format!("{it:#}"));
                let all = format!("{url} {url:?} {refusal:?}");
                assert!(!all.contains("ter") && !all.contains("acme"), "{all}");
            }
        }
    }

    #[test]
    fn a_request_carries_the_password_and_its_errors_cannot() {
        let url = ServiceUrl::from("https://acme:a,b@a.example/base/,https://b.example");
        let shown = url.to_string();
        assert!(shown.starts_with("https://a.example/[") && shown.ends_with("],https://b.example"));
        assert!(!shown.contains("base"), "a gateway may have its key in the path");
        assert_ne!(url.each()[0].to_string(), ServiceUrl::from("https://a.example/x").to_string());
        let http = crate::client_builder("http://127.0.0.1", None).unwrap().build().unwrap();
        let request = url.each()[0].join("/v1/info").request(&http, Method::GET).build().unwrap();
        assert_eq!(request.url().as_str(), "https://a.example/base/v1/info");
        assert_eq!(request.headers()["authorization"], "Basic YWNtZTphLGI=");
    }
}
