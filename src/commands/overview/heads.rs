//! The operator's list of heads.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use headwater_client::api::{ApiError, ErrorCode, LastHour, NodeStatus};
use headwater_client::{Client, Error};
use headwater_files::Settings;
use headwater_http::{ServerConfig, ServiceUrl, Token};
use headwater_node::check_name;
use serde::Deserialize;

const MAX_HEADS: usize = 5_000;
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    heads: Vec<Listed>,
    api: Option<ServerConfig>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed {
    name: String,
    url: ServiceUrl,
    token_file: PathBuf,
    ca_file: Option<PathBuf>,
}

pub struct HeadList {
    pub heads: Vec<Head>,
    pub api: Option<ServerConfig>,
    pub settings: Settings,
}

pub struct Head {
    name: String,
    client: Client,
}

/// What a head said when it was last asked.
pub struct News {
    pub name: String,
    pub status: Result<NodeStatus, ApiError>,
}

impl HeadList {
    pub fn read(path: &Path) -> Result<Self> {
        let (File { heads, mut api }, settings) = Settings::read(path)?;
        ensure!(heads.len() <= MAX_HEADS, "list at most {MAX_HEADS} heads");
        headwater_http::raise_open_file_limit();
        let folder = path.parent().unwrap_or(Path::new(""));
        api.iter_mut().for_each(|api| api.resolve_paths(folder));
        let head = |(at, listed): (usize, Listed)| {
            Head::new(listed, folder).with_context(|| format!("{}: `heads[{at}]`", path.display()))
        };
        Ok(Self {
            heads: heads.into_iter().enumerate().map(head).collect::<Result<_>>()?,
            api,
            settings,
        })
    }
}

impl Head {
    fn new(Listed { name, url, token_file, ca_file }: Listed, folder: &Path) -> Result<Self> {
        check_name(&name)?;
        let (token, ca_file) =
            (Token::read(&folder.join(token_file))?, ca_file.map(|it| folder.join(it)));
        let client = Client::new(&url, token.secret(), ca_file.as_deref())?;
        Ok(Self { name, client: client.failing_at_rate_limits() })
    }

    pub async fn ask(&self) -> News {
        News { name: self.name.clone(), status: self.in_time(self.client.status()).await }
    }

    pub async fn last_hour(&self) -> Result<LastHour, ApiError> {
        self.in_time(self.client.last_hour()).await
    }

    async fn in_time<T>(
        &self,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, ApiError> {
        let silence = |why: String| ApiError::new(ErrorCode::NotReady, why);
        match tokio::time::timeout(PATIENCE, call).await {
            Ok(Ok(reply)) => Ok(reply),
            Ok(Err(Error::Api(error))) if error.code == ErrorCode::RateLimited => Err(error),
            // The node's refusal of the listed token must not sign the page's reader out.
            Ok(Err(error)) => Err(silence(error.to_string())),
            Err(_) => Err(silence(format!("no answer in time from {}", self.client.url()))),
        }
    }
}
