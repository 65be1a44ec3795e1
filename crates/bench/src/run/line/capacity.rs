//! Drives lines against a stand-in member that saves everything at once.

use futures_util::{SinkExt, StreamExt};
use headwater_client::api::ClientFrame;
use headwater_format::{SecretKey, encode};
use tokio::net::TcpListener;
use tokio_tungstenite::tungstenite::Message;

use super::*;
use crate::audit::Waits;
use crate::plan::{Kind, Plan};
use crate::signing::{KeyRing, Signed, Terms};
use crate::workload::Workload;

async fn save_everything(listener: TcpListener) {
    while let Ok((socket, _)) = listener.accept().await {
        tokio::spawn(async move {
            socket.set_nodelay(true).unwrap();
            let mut socket = tokio_tungstenite::accept_async(socket).await.unwrap();
            while let Some(Ok(Message::Binary(frame))) = socket.next().await {
                let Ok(ClientFrame::Submit(transfers)) = ClientFrame::decode(frame) else { return };
                let answers =
                    transfers.iter().map(|(tag, _)| (*tag, Answer::Saved { snapshot: 1 }));
                let frame = encode(&ServerFrame::Answers(answers.collect()));
                let _ = socket.send(Message::Binary(frame.into())).await;
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "measures the driver alone: cargo test --release -p headwater-bench -- --ignored --nocapture"]
async fn the_driver_alone() {
    const SECONDS: f64 = 6.0;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), "", None)
        .unwrap()
        .on_its_word();
    tokio::spawn(save_everything(listener));
    for rate in [20_000.0, 500_000.0] {
        let mut workload =
            Workload::parse(include_str!("../../../../../workloads/peak.toml"), 1.0).unwrap();
        workload.phases.truncate(1);
        (workload.phases[0].rate, workload.phases[0].for_s) = ([rate; 2], SECONDS);
        let began = Instant::now();
        let plan = Plan::new(&workload, 0).unwrap();
        let planned = began.elapsed();
        let keys = KeyRing::new(&plan, &[(); 16].map(|()| SecretKey::generate()));
        let board = Arc::new(Board::new(Signed::new(plan, keys, Terms::default(), |_, _| true)));
        println!("planned in {planned:.1?}, signed in {:.1?}", began.elapsed() - planned);

        board.signed.plan.steps_of(Kind::Load).for_each(|step| _ = board.mark_saved(step, 0, 1, 0));
        let send_queues =
            SendQueue::for_lines(&board, |_| true, Kind::is_offered, 1_000_000, usize::MAX);
        let clock = Clock::starting_at(crate::run::clock::unix_ms() + 500);
        let cpu_us = || crate::run::usage::cpu_us(std::process::id()).unwrap() as f64;
        let cpu_before_us = cpu_us();
        let lines = send_queues.into_iter().enumerate().map(|(index, send_queue)| {
            let (board, nodes) = (board.clone(), vec![client.clone()]);
            let line = Line {
                board,
                index,
                nodes,
                clock,
                gap_us: gap_us(rate),
                wind_up_us: 60_000_000,
                give_up_us: 60_000_000,
            };
            tokio::spawn(line.run(send_queue))
        });
        futures_util::future::try_join_all(lines).await.unwrap();
        let cores = (cpu_us() - cpu_before_us) / 1e6 / SECONDS;

        let mut waits = Waits::default();
        for (step, trace) in
            board.signed.plan.steps.iter().zip(board.traces()).filter(|(s, _)| s.kind.is_offered())
        {
            assert!(trace.is_saved());
            waits.record(trace.saved_us - step.due_us);
        }
        let [p50, p99] = [0.5, 0.99].map(|quantile| waits.quantile_ms(quantile));
        println!("{rate}/s: p50 {p50} ms, p99 {p99} ms, {cores:.1} cores with the stand-in");
    }
}
