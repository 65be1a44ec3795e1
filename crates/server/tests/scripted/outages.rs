//! A silent ledger or a hung disk costs the server only a few connections or one thread.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use headwater_client::api::ErrorCode;
use headwater_format::{HeadId, TransferId};
use headwater_head::{Config, Incarnation, Member, Now, Reply};
use headwater_http::Scope;
use headwater_ledger::testkit::TestHead;
use headwater_ledger_net::LedgerClient;
use headwater_server::Call;
use headwater_store::{Disk, DiskFile, FakeDisk, Record, StoreConfig};

use crate::rig::Rig;

#[tokio::test]
async fn readers_open_only_a_few_connections_to_a_silent_ledger() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let ledger = LedgerClient::new(&format!("http://{}", silent.local_addr().unwrap()), None);
    let rig = Rig::start_with(|_| {}, |backend| backend.ledger = ledger.unwrap()).await;
    let clients = [Scope::Read, Scope::Pay, Scope::Admin].map(|scope| rig.client(scope));
    let polls = clients.iter().cycle().take(60).map(|it| Box::pin(it.deposit(TransferId([1; 32]))));
    let (first, _, _others) = select_all(polls).await;
    silent.set_nonblocking(true).unwrap();
    let connections = silent.incoming().map_while(Result::ok).count();
    assert!((1..=4).contains(&connections), "{connections}");
    assert_eq!(first.unwrap_err().code(), Some(ErrorCode::Busy));
}

#[tokio::test]
async fn a_hung_disk_takes_one_thread_however_often_the_status_is_asked() {
    let (_end_the_hang, hang) = mpsc::channel();
    let hang = Arc::new(Hang { until: Mutex::new(hang), calls: 0.into() });
    let disk = Arc::new(Hanging(Arc::new(FakeDisk::new(1)), hang.clone()));
    let (_log, db, _) =
        headwater_store::open(disk, HeadId([1; 32]), StoreConfig::default()).unwrap();
    let mut rig = Rig::start_with(|_| {}, |backend| backend.db = db).await;
    let client = rig.client(Scope::Read);
    let status = new_member(&rig.head).status();
    let member = async {
        while let Some(Call::Request { reply, .. }) = rig.calls.recv().await {
            let _ = reply.send(Reply::Status(status.clone().into()));
        }
    };
    let statuses = join_all([(); 5].map(|()| client.status()));
    let statuses = tokio::select! { all = statuses => all, () = member => panic!() };
    assert!(hang.calls.load(SeqCst) <= 1);
    for status in statuses {
        let status = status.unwrap();
        assert!(status.disk.is_none() && status.history.troubles[0].contains("does not answer"));
        let is_raised = |brief| status.alarms().iter().any(|alarm| alarm.brief == brief);
        assert!(is_raised("its figures are old") && !is_raised("history is failing"));
    }
}

/// What the status says beside a member with that certified and that saved snapshot.
async fn missing_snapshots(rig: &mut Rig, certified: u64, saved: u64) -> u64 {
    let (client, mut status) = (rig.client(Scope::Read), new_member(&rig.head).status());
    (status.certified, status.saved) = (Some(certified), saved);
    let member = async {
        let Some(Call::Request { reply, .. }) = rig.calls.recv().await else { panic!() };
        let _ = reply.send(Reply::Status(status.into()));
    };
    tokio::join!(client.status(), member).0.unwrap().history.missing_snapshots
}

#[tokio::test]
async fn history_is_not_called_whole_before_a_fetched_state_is_in_the_log() {
    let mut rig = Rig::start(|_| {}).await;
    for (logged, certified, missing) in [(0, 0, 0), (0, 40, 40), (1, 2, 0), (0, 7001, 7000)] {
        (0..logged).for_each(|_| rig.log_round(true));
        assert_eq!(missing_snapshots(&mut rig, certified, 0).await, missing, "{certified}");
    }
}

#[tokio::test]
async fn a_followers_disk_is_not_called_whole_because_its_group_has_saved() {
    let mut counted = Vec::new();
    // Far behind; a little behind a fetched state; and on a backup that has got nothing yet.
    for (is_backup, checkpoint, saved) in
        [(false, None, 96), (false, Some(30), 32), (true, None, 40)]
    {
        let mut rig = Rig::start(|_| {}).await;
        rig.log_round(true);
        let backup = rig.db.clone();
        let mut restored = Rig::start_with(|_| {}, |backend| backend.db = backup).await;
        if let Some(number) = checkpoint {
            rig.db.begin_checkpoint(number, &[]).unwrap();
            rig.db.put_pieces(number, &[[1]]).unwrap();
            rig.db.finish_checkpoint(number).unwrap();
        }
        let rig = if is_backup { &mut restored } else { &mut rig };
        counted.push(missing_snapshots(rig, saved, saved).await);
    }
    assert_eq!(counted, [95, 31, 39]);
}

#[tokio::test]
async fn snapshots_that_a_settlement_has_undone_are_not_missing() {
    let mut rig = Rig::start(|_| {}).await;
    rig.log_round(true);
    let last = rig.db.certificate(1).unwrap().unwrap();
    rig.log.append(&[Record::Closing, Record::Settled(last)]).unwrap();
    assert_eq!(missing_snapshots(&mut rig, 315, 1).await, 0);
}

#[tokio::test]
async fn missing_snapshots_are_counted_rightly_while_the_disk_cannot_be_measured() {
    for was_measured in [true, false] {
        let hang = Arc::new(Hang { until: Mutex::new(mpsc::channel().1), calls: 0.into() });
        let disk = Arc::new(Hanging(Arc::new(FakeDisk::new(1)), hang.clone()));
        let (log, db, _) =
            headwater_store::open(disk, HeadId([1; 32]), StoreConfig::default()).unwrap();
        let mut rig = Rig::start_with(|_| {}, |backend| backend.db = db).await;
        rig.log = log;
        rig.log_round(true);
        if was_measured {
            assert_eq!(missing_snapshots(&mut rig, 1, 1).await, 0);
            (2..=10).for_each(|_| _ = rig.head.certify());
            rig.log.append(&[Record::Rebase(10)]).unwrap();
            rig.log_round(true);
        }
        let (_end_the_hang, until) = mpsc::channel();
        *hang.until.lock().unwrap() = until;
        let (newest, missing) = if was_measured { (11, 9) } else { (1, 0) };
        assert_eq!(missing_snapshots(&mut rig, newest, newest).await, missing);
    }
}

pub fn new_member(head: &TestHead) -> Member {
    let (head_key, fuel_key) = (head.members[0].head.clone(), head.members[0].fuel.clone());
    let incarnation = Incarnation::new(head.id, 1, 1, &head_key);
    let (manifest, tuning) = (head.manifest.clone(), Default::default());
    let config = Config { manifest, head_key, fuel_key, incarnation, has_tower: false, tuning };
    Member::new(config, Default::default(), Now { mono_us: 1, wall_ms: 1 })
}

struct Hang {
    until: Mutex<mpsc::Receiver<()>>,
    calls: AtomicUsize,
}

/// Hangs when it is asked for its free space.
struct Hanging(Arc<dyn Disk>, Arc<Hang>);

impl Disk for Hanging {
    fn free_bytes(&self) -> io::Result<u64> {
        self.1.calls.fetch_add(1, SeqCst);
        let _ = self.1.until.lock().unwrap().recv_timeout(Duration::from_secs(10));
        self.0.free_bytes()
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        Arc::new(Self(self.0.folder(name), self.1.clone()))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn written_ms(&self, name: &str) -> io::Result<u64> {
        self.0.written_ms(name)
    }

    fn secret(&self) -> u64 {
        self.0.secret()
    }
}
