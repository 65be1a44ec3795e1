//! What the liar says in place of its node's messages.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use headwater_format::{Beat, Chunk, Hash, HeadId, HeaderRef, Seal, SecretKey, decode, encode};
use headwater_head::{Debt, Message, Owed};
use rand::{random, random_bool, random_range};
use serde::Deserialize;

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Lie {
    HideCertificates,
    WithholdHolds,
    /// Well signed, but for headers that nobody has.
    FalseHolds,
    ForgedVotes,
    SplitBeats,
    /// Repeats its first votes after each beat.
    OldVotes,
    FalseBlame,
    /// Shows its first certificates, and damages what is fetched.
    FalseRecovery,
    /// Changes a byte in some messages, and signs the result.
    Babble,
    /// Seals what the checker gives it, and signs and holds whatever a peer has signed.
    OwnLane,
    /// The same, but the first member is shown an empty lane.
    TwoLanes,
}

#[derive(Default, Deserialize)]
pub struct Order {
    lie: Option<Lie>,
    victims: Vec<u8>,
}

#[derive(Default)]
pub struct Plot {
    order: Order,
    told: u64,
    /// The last round that the node itself seals.
    last_true_round: u64,
    first_votes: Option<Beat>,
    first_certificates: Option<Message>,
    /// Each connection is two TLS sessions. This gives the binding of one for that of the other.
    pub other_halves: BTreeMap<[u8; 32], [u8; 32]>,
    pub smuggled: Vec<Vec<u8>>,
    parcels: BTreeMap<u64, (Seal, Vec<Chunk>)>,
}

impl Plot {
    /// Returns how many messages the last order has changed.
    pub fn obey(&mut self, order: Order) -> u64 {
        self.order = order;
        // No link has passed that one, so all change over at the same round.
        self.last_true_round += u64::from(self.has_own_lane());
        std::mem::take(&mut self.told)
    }

    pub fn has_own_lane(&self) -> bool {
        matches!(self.order.lie, Some(Lie::OwnLane | Lie::TwoLanes))
    }

    fn remember(&mut self, message: &Message) {
        match message {
            Message::Beat(beat) if !self.has_own_lane() => {
                let round = beat.seal.as_ref().map_or(0, |seal| seal.round);
                self.last_true_round = self.last_true_round.max(round);
                if beat.header.and(beat.hold).is_some() {
                    self.first_votes.get_or_insert(Beat { seal: None, ..(**beat).clone() });
                }
            }
            Message::Certificates(_) => _ = self.first_certificates.get_or_insert(message.clone()),
            _ => {}
        }
    }
}

/// The liar's end of one connection.
pub struct Mouth {
    head: HeadId,
    key: SecretKey,
    peer: u8,
    has_taken_over: AtomicBool,
}

impl Mouth {
    pub fn new(head: HeadId, key: SecretKey, peer: u8) -> Self {
        Self { head, key, peer, has_taken_over: false.into() }
    }

    fn signed(&self, beats: impl IntoIterator<Item = Beat>) -> Vec<Message> {
        let said =
            beats.into_iter().filter(|it| it.seal.is_some() || it.header.or(it.hold).is_some());
        said.map(|beat| beat.signed_by(self.head, &self.key).into()).collect()
    }

    pub fn twist(&self, message: Message, plot: &mut Plot) -> Vec<Message> {
        if self.has_taken_over.load(Relaxed) {
            return Vec::new();
        }
        plot.remember(&message);
        let lie = plot.order.lie.filter(|_| plot.order.victims.contains(&self.peer));
        let Some(lie) = lie else { return vec![message] };
        let told = match (lie, message.clone()) {
            (Lie::Babble, message) if random_bool(0.1) => match garbled(&message) {
                Some(Message::Beat(beat)) => self.signed([*beat]),
                other => other.into_iter().collect(),
            },
            (_, Message::Beat(beat)) => self.twist_beat(lie, *beat, plot),
            (
                Lie::HideCertificates | Lie::ForgedVotes,
                Message::Signature { .. } | Message::Certificates(_),
            ) => Vec::new(),
            (Lie::FalseBlame, Message::Standing(mut standing)) => {
                standing.owed = vec![Debt { member: 0, what: Owed::Seal }];
                standing.closes_in_blocks = Some(0);
                vec![Message::Standing(standing)]
            }
            (Lie::FalseRecovery, Message::Certificates(_)) => {
                plot.first_certificates.clone().into_iter().collect()
            }
            (Lie::FalseRecovery, Message::Fetched { .. }) => Vec::from_iter(garbled(&message)),
            (_, message) => vec![message],
        };
        plot.told += u64::from(told != [message]);
        told
    }

    fn twist_beat(&self, lie: Lie, beat: Beat, plot: &Plot) -> Vec<Message> {
        let Beat { header, hold, .. } = beat;
        let seal = Beat { seal: beat.seal.clone(), ..Beat::default() };
        let votes = |header, hold| Beat { header, hold, ..Beat::default() };
        match lie {
            Lie::HideCertificates => self.signed([seal]),
            Lie::WithholdHolds => self.signed([Beat { hold: None, ..beat }]),
            Lie::FalseHolds => {
                let number = hold.map(|it| it.number + random_range(0..3));
                let hold = number.map(|number| HeaderRef { number, hash: Hash(random()) });
                self.signed([Beat { hold, ..beat }])
            }
            Lie::ForgedVotes if header.or(hold).is_some() => {
                let forged =
                    votes(header, hold).signed_by(self.head, &SecretKey::from_seed([7; 32]));
                self.signed([seal]).into_iter().chain([forged.into()]).collect()
            }
            Lie::SplitBeats => self.signed([votes(None, hold), seal, votes(header, None)]),
            Lie::OldVotes => self.signed([beat].into_iter().chain(plot.first_votes.clone())),
            Lie::OwnLane | Lie::TwoLanes => {
                let is_last = seal.seal.is_some_and(|it| it.round == plot.last_true_round);
                self.has_taken_over.store(is_last, Relaxed);
                vec![beat.into()]
            }
            _ => vec![beat.into()],
        }
    }

    /// What it says to a peer's message, once it has taken over from the node.
    pub fn answer(&self, message: Message, plot: &mut Plot) -> Option<Vec<Message>> {
        self.has_taken_over.load(Relaxed).then(|| match message {
            Message::Ping(sent_us) if plot.has_own_lane() => vec![Message::Pong(sent_us)],
            Message::Beat(beat) if plot.has_own_lane() => {
                plot.told += 1;
                let (seal, chunks) = beat.seal.map(|it| self.parcel_like(it, plot)).unzip();
                let own = Beat { seal, header: beat.header, hold: beat.header, ..Beat::default() };
                chunks.into_iter().flatten().map(Message::Chunk).chain(self.signed([own])).collect()
            }
            _ => Vec::new(),
        })
    }

    fn parcel_like(&self, theirs: Seal, plot: &mut Plot) -> (Seal, Vec<Chunk>) {
        let (seal, chunks) = plot.parcels.entry(theirs.round).or_insert_with(|| {
            let chunks = Chunk::pack(std::mem::take(&mut plot.smuggled).iter().map(Vec::as_slice));
            (Seal { chunks: chunks.iter().map(Chunk::hash).collect(), ..theirs }, chunks)
        });
        match plot.order.lie == Some(Lie::TwoLanes) && self.peer == 0 {
            true => (Seal { chunks: Vec::new(), ..seal.clone() }, Vec::new()),
            false => (seal.clone(), chunks.clone()),
        }
    }
}

fn garbled(message: &Message) -> Option<Message> {
    let mut bytes = encode(message);
    let at = random_range(0..bytes.len());
    bytes[at] = [0, 255, bytes[at] ^ 1, bytes[at].wrapping_add(1)][random_range(0..4)];
    decode(&bytes).ok()
}
