//! A real server and database, and the member's end of the channels.

use std::sync::Arc;

use bytes::Bytes;
use headwater_client::api::ServerFrame;
use headwater_client::{Client, StreamReceiver};
use headwater_format::{Answer, Round, RoundInputs, RoundResults};
use headwater_head::Tuning;
use headwater_http::{Scope, Server, ServerConfig, Token, TokenConfig};
use headwater_ledger::testkit::{LEDGER_ID, TestHead, terms};
use headwater_ledger_net::LedgerClient;
use headwater_server::{Backend, Call};
use headwater_store::{Database, FakeDisk, Log, Record, StoreConfig};
use tempfile::TempDir;
use tokio::sync::{mpsc, oneshot, watch};

pub type Answers = mpsc::UnboundedSender<Vec<(u64, Answer)>>;

pub struct Rig {
    pub calls: mpsc::Receiver<Call>,
    pub saved: watch::Sender<u64>,
    pub head: TestHead,
    pub log: Log,
    pub db: Database,
    pub url: String,
    pub folder: TempDir,
    /// Dropping it stops the server.
    pub running: Option<oneshot::Sender<()>>,
    config: ServerConfig,
}

/// One token for each scope, in the order of the scopes.
pub fn config(folder: &TempDir) -> ServerConfig {
    let tokens = [Scope::Read, Scope::Pay, Scope::Admin].map(|scope| {
        let file = folder.path().join(format!("{scope:?}"));
        Token::create(&file).unwrap();
        TokenConfig::new(file, scope)
    });
    ServerConfig { listen: "127.0.0.1:0".parse().unwrap(), ..ServerConfig::new(tokens.into()) }
}

impl Rig {
    pub async fn start(adjust: impl FnOnce(&mut ServerConfig)) -> Self {
        Self::start_tuned(Tuning::default(), adjust).await
    }

    pub async fn start_tuned(tuning: Tuning, adjust: impl FnOnce(&mut ServerConfig)) -> Self {
        Self::start_with(adjust, |backend| backend.tuning = tuning).await
    }

    pub async fn start_with(
        adjust: impl FnOnce(&mut ServerConfig),
        adjust_backend: impl FnOnce(&mut Backend),
    ) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut config = config(&folder);
        adjust(&mut config);
        config.resolve_paths(folder.path());
        if let Some(tls) = &config.tls {
            tls.create_self_signed(&["127.0.0.1".into()]).unwrap();
        }
        let head = TestHead::new(LEDGER_ID, 1, 2, terms());
        let disk = Arc::new(FakeDisk::new(1));
        let (log, db, _) = headwater_store::open(disk, head.id, StoreConfig::default()).unwrap();
        let server = Server::bind(&config).await.unwrap();
        let (url, (send, calls), saved) = (server.url(), mpsc::channel(16), watch::Sender::new(0));
        let mut backend = Backend {
            is_exposed: watch::channel(false).1,
            release: String::new(),
            node: "a".into(),
            upgrade: watch::channel(None).1,
            awaited_release: watch::channel(None).1,
            shares_fuel_key: watch::channel(false).1,
            calls: send,
            names: watch::channel(Vec::new()).1,
            preparations: mpsc::channel(1).0,
            stages: tokio::sync::watch::channel(Vec::new()).1,
            saved_transfers: Default::default(),
            link_bytes_sent: Box::leak(Box::default()),
            saved: saved.subscribe(),
            tuning: Tuning::default(),
            db: db.clone(),
            manifest: watch::channel(head.manifest.clone().into()).1,
            // Never asked here.
            ledger: LedgerClient::new(&url, None).unwrap(),
            plain_cursors_until: 0,
            cores: 1,
            cursor_key: [7; 32],
            data_dir: folder.path().into(),
        };
        adjust_backend(&mut backend);
        let (running, stopped) = oneshot::channel();
        tokio::spawn(
            headwater_server::Api::new(server, backend).serve(async { _ = stopped.await }),
        );
        Self { calls, saved, head, log, db, url, folder, running: Some(running), config }
    }

    pub fn token(&self, scope: Scope) -> Token {
        Token::read(&self.config.tokens[scope as usize].file).unwrap()
    }

    pub fn client(&self, scope: Scope) -> Client {
        let ca_file = self.config.tls.as_ref().map(|tls| tls.certificate.as_path());
        Client::new(&self.url, self.token(scope).secret(), ca_file).unwrap().on_its_word()
    }

    pub async fn submission(&mut self) -> (Vec<(u64, Bytes)>, Answers) {
        match self.calls.recv().await.unwrap() {
            Call::Submit { transfers, answers, .. } => (transfers, answers),
            Call::Request { request, .. }
            | Call::Order { order: headwater_head::Order { request, .. }, .. } => {
                panic!("expected transfers, got {request:?}")
            }
        }
    }

    /// Logs the next snapshot, which is empty.
    pub fn log_round(&mut self, with_certificate: bool) {
        let certificate = self.head.certify();
        let header = certificate.header.clone();
        let (number, parcels, events, forged) = (header.number, vec![], vec![], vec![]);
        let inputs = RoundInputs { number, parcels, events, forged };
        let round = Round { header, inputs, results: RoundResults::default() };
        let mut records = vec![Record::Round(round.into())];
        records.extend(with_certificate.then(|| Record::Certified(certificate.into())));
        self.log.append(&records).unwrap();
    }
}

pub async fn take_answers(stream: &mut StreamReceiver, count: usize) -> Vec<(u64, Answer)> {
    let mut answers = Vec::new();
    while answers.len() < count {
        let ServerFrame::Answers(more) = stream.next().await.unwrap() else { panic!() };
        answers.extend(more);
    }
    answers
}

pub fn all(transfers: &[(u64, Bytes)], answer: Answer) -> Vec<(u64, Answer)> {
    transfers.iter().map(|(tag, _)| (*tag, answer)).collect()
}
