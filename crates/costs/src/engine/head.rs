//! An honest head for one new wallet: the real state, which saves a round at each poll.

use std::collections::HashMap;

use anyhow::{Result, bail};
use headwater_book::{
    Coin, Event, HeadStatus, Links, Listing, Proven, Question, SavedLink, Spends, Teller, Unsigned,
};
use headwater_format::*;
use headwater_ledger::testkit::{LEDGER_ID, TestHead};
use headwater_state::State;

const LANES: usize = 2;
const EPOCH_MS: u64 = 1_800_000_000_000;
const STATUS_EVERY_MS: u64 = 50;

pub struct Head {
    state: State,
    /// Each with its first output, if it has any.
    pub saved: HashMap<TransferId, Entry>,
    links: Vec<(TransferId, SavedLink)>,
}

impl Head {
    pub fn new(payers: &[Address], balance: u64) -> Self {
        let manifest = TestHead::new(LEDGER_ID, 0, LANES, Terms::default()).manifest;
        let mut head =
            Self { state: State::new(&manifest, 0), saved: HashMap::new(), links: Vec::new() };
        let deposit = |(number, payers): (u64, &[Address])| {
            let entries = payers.iter().map(|it| Entry::new(balance, *it)).collect();
            let id = TransferId(hash_of("deposit", &number).0);
            HeadEvent { height: 1, kind: EventKind::Absorbed { number, id, entries } }
        };
        head.round(0, &[], (0..).zip(payers.chunks(100)).map(deposit).collect());
        head
    }

    pub fn id(&self) -> HeadId {
        self.state.header().head
    }

    pub fn balance(&self, address: Address) -> u64 {
        self.state.balance(&address, Asset::COIN).0
    }

    fn round(&mut self, now_ms: u64, transfers: &[Vec<u8>], events: Vec<HeadEvent>) -> Round {
        let number = self.state.header().number + 1;
        let parcel = |lane| {
            let chunks = Chunk::pack(transfers.iter().filter(|_| lane == 0).map(Vec::as_slice));
            let seal = Seal {
                round: number,
                version: SealVersion::V3(Default::default()),
                chunks: chunks.iter().map(Chunk::hash).collect(),
                clock_ms: EPOCH_MS + now_ms,
                final_height: 1,
                proposals: Proposals::default(),
            };
            Parcel { seal, signature: Default::default(), chunks }
        };
        let parcels = (0..LANES).map(parcel).collect();
        self.state.replay(RoundInputs { number, parcels, events, forged: Vec::new() })
    }

    /// The state checks whose witnesses a transfer has. A service signs on other threads, so
    /// signatures are left out.
    pub fn run(&mut self, now_ms: u64, transfers: &[Unsigned]) -> Vec<Event> {
        let witnessed = |it: &Unsigned| {
            let witnesses = it.keys().map(|key| Witness { key, signature: Signature::default() });
            encode(&Transfer { body: it.body(), witnesses: witnesses.collect() })
        };
        let round =
            self.round(now_ms, &Vec::from_iter(transfers.iter().map(witnessed)), Vec::new());
        let Header { number: snapshot, time_ms, ledger_height: height, .. } = round.header;
        let mut answers = Vec::new();
        for (it @ Unsigned { tag, id, .. }, position) in transfers.iter().zip(0..) {
            let body = &it.body();
            if let Some(why) = round.results.skip_reason(position) {
                answers.push((*tag, Answer::for_invalid(why)));
                continue;
            }
            answers.push((*tag, Answer::Saved { snapshot }));
            self.saved.extend(body.outputs.first().map(|it| (*id, it.entry())));
            let link =
                || SavedLink { snapshot, time_ms, first_withdrawal: None, body: Body::clone(body) };
            self.links.extend(body.link().map(|_| (*id, link())));
        }
        let status = HeadStatus { links_from: Some(1), is_saving: true, height, ..<_>::default() };
        let status = (now_ms % STATUS_EVERY_MS == 1).then_some(Event::Status(status));
        status.into_iter().chain((!answers.is_empty()).then_some(Event::Answers(answers))).collect()
    }

    fn proven(&self, account: Address) -> Proven {
        let header = self.state.header();
        Proven {
            record: self.state.record(&account).unwrap_or(Account::initial(&account)),
            snapshot: header.number,
            accounts: header.summary().and_then(|it| it.accounts).unwrap_or_default(),
            time_ms: header.time_ms,
        }
    }

    pub fn answer(&self, question: Question) -> Result<Event> {
        let header = self.state.header();
        Ok(match question {
            Question::Record(account) => Event::Record(account, self.proven(account)),
            Question::Links { book, after, .. } => {
                let first = self.links.iter().rposition(|it| it.0 == after).map_or(0, |at| at + 1);
                let links = self.links[first..].iter().map(|it| it.1.clone()).collect();
                Event::Links(Links {
                    links,
                    end: Some(self.proven(book.account)),
                    ..<_>::default()
                })
            }
            // It asks before its first link, when nothing has been spent.
            Question::Spends { .. } => {
                Event::Spends(Spends { through: header.number, is_last: true, ..<_>::default() })
            }
            Question::Entries { pocket, .. } => {
                let (entries, _) = self.state.entries(&pocket.address, pocket.asset, None, 1 << 20);
                let coins = entries.into_iter().map(|(id, amount)| Coin { id, amount }).collect();
                let teller = Teller { member: 0, is_own: true, is_in_use: true, nodes: 1 };
                Event::Entries(pocket, Unproven::new(Listing { coins, unlisted: 0, teller }))
            }
            Question::Clock => Event::Clock { time_ms: header.time_ms },
            other => bail!("plain payments should not need {other:?}"),
        })
    }
}
