//! Sends the largest honest value of every kind of message through the real decoder.

use std::sync::Arc;

use bytes::Bytes;
use headwater_api::{CloseReason, Debt, Owed, Standing};
use headwater_format::limits::MAX_INPUTS;
use headwater_format::*;
use headwater_step::{Announced, Slice};
use headwater_store::{FetchedRound, Offer, SkippedTransfer, decode_part, encode_part};

use super::*;
use crate::config::Now;
use crate::config::tests::{process, two_members};
use crate::incarnation::Succession;
use crate::interface::Effect;
use crate::jobs::fetch::{packed, unpacked};
use crate::message::{Found, Onward, Retirement, StayVote};
use crate::notice::Notice;
use crate::outbox::Outbox;

const ZERO: Hash = Hash([0; 32]);
const SIGNATURE: Signature = Signature([0; 64]);
const OF_HEADER: HeaderSignature = HeaderSignature { signature: SIGNATURE, beside: Some([ZERO]) };
const OF_PART: PartSignature = PartSignature { signature: SIGNATURE, beside: Some([ZERO; 2]) };
const NAMED: HeaderRef = HeaderRef { number: 1, hash: ZERO };
const ASKED: Fetch = Fetch::Receipt { id: TransferId([0; 32]) };

/// Bytes that do not pack.
struct Noise(u64);

impl Noise {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb)
    }

    fn bytes(&mut self, length: usize) -> Vec<u8> {
        std::iter::repeat_with(|| self.next().to_le_bytes()).flatten().take(length).collect()
    }

    fn key(&mut self) -> [u8; 32] {
        self.bytes(32).try_into().unwrap()
    }

    fn entry(&mut self) -> Entry {
        let (owner, account) = (PublicKey(self.key()), Some(PublicKey(self.key())));
        let address = Address { owner, account, number: self.next() as u32 | 1 };
        Entry { amount: self.next() | 1, address, asset: Asset(self.next() as u32 | 1) }
    }
}

fn header() -> Header {
    let member_totals = vec![1; MAX_MEMBERS];
    let totals = AssetTotals {
        asset: Asset(1),
        member_totals: member_totals.clone(),
        other_total: 1,
        deposited: 1,
        withdrawn: 1,
    };
    let version = HeaderVersion::V3 {
        manifest: ZERO,
        record: ZERO,
        time_fall: Some(TimeFall { number: 1, peak_ms: 1 }),
        accounts: ZERO,
        assets: vec![totals; MAX_ASSETS - 1],
        edition: 1,
        changing: Some(Box::new(Changing::Agreed { manifest: ZERO, round: 1 })),
        landmarks: vec![ZERO; MAX_LANDMARKS],
    };
    Header { version, number: 1, member_totals, ..Header::first(&two_members().1.manifest) }
}

fn certificate() -> Arc<Certificate> {
    let (signatures, unpaid) = (vec![OF_HEADER; MAX_MEMBERS], vec![Noise(0).entry(); MAX_UNPAID]);
    Arc::new(Certificate { header: header(), signatures, unpaid })
}

fn chunk(transfer: &[u8]) -> Chunk {
    Chunk::pack([transfer]).remove(0)
}

/// Full, of chunks that each have one transfer of so many bytes.
fn parcel(bytes: usize, noise: &mut Noise) -> Parcel {
    let count = MAX_PARCEL_BYTES / weight(size_of::<u32>() + bytes, 1);
    let chunks = Vec::from_iter((0..count).map(|_| chunk(&noise.bytes(bytes))));
    let most_owned = vec![(Asset(1), 1); MAX_ASSETS];
    let proposals = Proposals {
        deposits: vec![DepositId::default(); MAX_APPROVED],
        checkpoint: Some(CheckpointRef { number: 1, digest: ZERO }),
        end: true,
        amend: Some(Box::new(AmendProposal { manifest: ZERO, most_owned })),
    };
    let seal = Seal {
        round: 1,
        version: SealVersion::V3(ZERO.into()),
        chunks: chunks.iter().map(Chunk::hash).collect(),
        clock_ms: 1,
        final_height: 1,
        proposals,
    };
    Parcel { seal, signature: OF_PART, chunks }
}

fn events(noise: &mut Noise) -> Vec<HeadEvent> {
    let absorbed = (0..MAX_UNCREDITED).map(|_| {
        let entries = (0..MAX_DEPOSIT_ENTRIES).map(|_| noise.entry()).collect();
        EventKind::Absorbed { number: 1, id: DepositId::default(), entries }
    });
    let paid = vec![EventKind::WithdrawalsPaid { count: 1 }; MAX_UNPAID];
    let others = [EventKind::Announced { manifest: ZERO }, EventKind::Turned { manifest: ZERO }];
    absorbed.chain(paid).chain(others).map(|kind| HeadEvent { height: 1, kind }).collect()
}

/// Rounds of nearly a whole reply, and then one with every parcel full.
fn rounds(noise: &mut Noise) -> Vec<FetchedRound> {
    let round = |members, events, noise: &mut Noise| {
        let parcels = Vec::from_iter((0..members).map(|_| parcel(MAX_CHUNK_BYTES - 260, noise)));
        let forged = vec![0; parcels.iter().map(|it| it.chunks.len()).sum()];
        let inputs = RoundInputs { number: 1, parcels, events, forged };
        FetchedRound { header: header(), inputs, certificate: Some(certificate()) }
    };
    let mut first = round(2, Vec::new(), noise);
    let excess = encoded_len(&first) + 1 - REPLY_BYTES;
    let last = first.inputs.parcels[0].chunks.last_mut().unwrap();
    *last = chunk(&noise.bytes(last.byte_len() - size_of::<u32>() - excess));
    vec![first, round(MAX_MEMBERS, events(noise), noise)]
}

fn rounds_before(noise: &mut Noise) -> Found {
    let headers = vec![header(); MOST_UNCERTIFIED as usize];
    Found::RoundsBefore(rounds(noise), Onward { headers, certificate: certificate() })
}

/// A round of sweeps from distinct sub-accounts.
fn history(noise: &mut Noise) -> Vec<u8> {
    let mut sweep = |position| {
        let inputs = (0..MAX_INPUTS).map(|_| EntryId(noise.key())).collect();
        let witnesses = vec![Witness { key: PublicKey(noise.key()), signature: SIGNATURE }];
        let transfer = Transfer { body: Body::new(inputs, vec![noise.entry().into()]), witnesses };
        let debits = (0..MAX_INPUTS).map(|_| noise.entry().into()).collect();
        AppliedTransfer { position, transfer, debits }
    };
    let count = MAX_MEMBERS * (MAX_PARCEL_BYTES / weight(encoded_len(&sweep(0).transfer), 1));
    let transfers = (0..count as u32).map(sweep).collect();
    let certificate = Some(Certificate::clone(&certificate()));
    let round = AppliedRound { header: header(), certificate, events: events(noise), transfers };
    let part = encode_part(&[round]).unwrap().1;
    assert_eq!(decode_part(&part).unwrap().1[0].transfers.len(), count);
    part
}

fn receipt(noise: &mut Noise) -> Receipt {
    let (link, signed) = (HeaderLink::Whole(Box::new(header())), SignedLink::from(&*certificate()));
    let ancestors = vec![Ancestor::Whole(Box::new(header())); MAX_ANCESTORS];
    let outputs = vec![noise.entry().into(); MAX_TRANSFER_BYTES / ENTRY];
    Receipt {
        id: TransferId([0; 32]),
        transfer: Some(Body::new(vec![EntryId([0; 32])], outputs)),
        index: 1,
        salt: Some(ZERO),
        proof: vec![ZERO; u32::BITS as usize],
        snapshot: HeaderProof {
            links: vec![link.clone(); MOST_LINKS as usize],
            certificate: signed.clone(),
            descent: Some(Box::new(Descent { certificate: signed, ancestors })),
        },
        later: vec![link; MAX_OPEN_ROUNDS as usize],
        holds: vec![Hold { number: 1, header: Some(ZERO), signature: OF_PART }; MAX_MEMBERS],
    }
}

fn largest_found(kind: FoundKind, noise: &mut Noise) -> Found {
    match kind {
        FoundKind::Rounds => Found::Rounds(rounds(noise)),
        FoundKind::RoundsBefore => rounds_before(noise),
        FoundKind::Ran => Found::Ran { rounds: rounds(noise), results: vec![Vec::new(); 2] },
        FoundKind::Packed => {
            let found = rounds_before(noise);
            assert!(unpacked(packed(found.clone())) == found);
            packed(found)
        }
        FoundKind::Index => Found::Index(vec![ZERO; INDEX / HASH]),
        FoundKind::Pieces => {
            let mut pieces = vec![vec![0; REPLY_BYTES / MOST_PIECES]; MOST_PIECES - 1];
            pieces.push(vec![0; MAX_PIECE_BYTES]);
            Found::Pieces(pieces)
        }
        FoundKind::History => Found::History(Offer::Part(history(noise))),
        FoundKind::Nothing => Found::Nothing,
        FoundKind::EarlierCheckpoint => Found::EarlierCheckpoint(certificate()),
        FoundKind::Skipped => {
            let (id, bytes) = (TransferId([0; 32]), vec![0; MAX_TRANSFER_BYTES]);
            let skipped = SkippedTransfer { id, reason: Invalid::InputMissing, bytes };
            Found::Skipped { file: 1, transfers: vec![skipped; 128] }
        }
        FoundKind::Held => Found::Held(vec![1..2; 1 << 16]),
        FoundKind::Receipt => Found::Receipt(Box::new(receipt(noise))),
    }
}

/// There are several where it is not plain which is the longest.
fn largest(kind: MessageKind, noise: &mut Noise) -> Vec<Message> {
    let head = two_members().1;
    let (id, key) = (head.manifest.head_id(), &head.members[0].head);
    let leader = process(&head, 0, 1).in_term(1, id, key);
    let retirement = Retirement { node: "n".repeat(MAX_NAME_BYTES), signature: SIGNATURE };
    let (tiny, full) = (chunk(&[]), chunk(&[0; MAX_CHUNK_BYTES - size_of::<u32>()]));
    let streamed = MAX_STREAMED_WEIGHT / weight(tiny.byte_len(), 1);
    let seal = parcel(0, noise).seal;
    vec![match kind {
        // The test takes each kind of content by itself.
        MessageKind::Fetched | MessageKind::Served => return Vec::new(),
        MessageKind::Parcel => {
            let message = |bytes| {
                let (parcel, best) = (Box::new(parcel(bytes, noise)), Some(certificate()));
                Message::Parcel { member: 0, parcel, is_bulk: true, best }
            };
            return [0, MAX_TRANSFER_BYTES, MAX_CHUNK_BYTES - 260].map(message).into();
        }
        MessageKind::Certificates => {
            Message::Certificates(vec![certificate(); MAX_LISTED_CERTIFICATES])
        }
        MessageKind::Chunk => Message::Chunk(full),
        MessageKind::Beat => {
            let (seal, header, hold) = (Some(seal), Some(NAMED), Some(NAMED));
            Beat { seal, header, hold, signature: SIGNATURE }.into()
        }
        MessageKind::Seals => Message::Seals(vec![(seal, OF_PART); MAX_MEMBERS]),
        MessageKind::Announce => {
            Message::Announce { first: 1, chunks: vec![Announced::new(&tiny, ZERO, 1); streamed] }
        }
        MessageKind::Slice => {
            let mut chunks = vec![tiny.clone(); (SLICE_BYTES - 1) / tiny.byte_len()];
            chunks.push(full);
            Message::Slice(Slice { author: 1, is_to_pass_on: true, first: 1, chunks })
        }
        MessageKind::Want => {
            let awaited = MAX_OPEN_ROUNDS as usize * seal.chunks.len() + streamed;
            Message::Want(vec![1; usize::from(MOST_ASKS) * awaited])
        }
        MessageKind::Retires => Message::Retires(vec![retirement; MAX_RETIREMENTS]),
        MessageKind::Retired => Message::Retired(vec![retirement; MAX_RETIREMENTS]),
        MessageKind::Ballast => {
            let bytes = vec![0; MAX_BALLAST_BYTES as usize];
            Message::Ballast { due_us: 1, bytes, wanted: MAX_BALLAST_BYTES }
        }
        MessageKind::Synced => Message::Synced { in_bulk: 1 },
        MessageKind::Signature => Message::Signature { header: NAMED, signature: OF_HEADER },
        MessageKind::Ping => Message::Ping(1),
        MessageKind::Pong => Message::Pong(1),
        MessageKind::LaterTerm => Message::LaterTerm(leader),
        MessageKind::Standing => Message::Standing(Standing {
            can_vote: true,
            owed: vec![Debt { member: 1, what: Owed::Seal }; MAX_MEMBERS],
            closes_in_blocks: Some(1),
            closed_because: Some(CloseReason::Stalled),
        }),
        MessageKind::Fetch => Message::Fetch(ASKED),
        MessageKind::Displaced => Message::Displaced(leader),
        MessageKind::Supersedes => Message::Supersedes(Succession::new(&leader, id, key)),
        MessageKind::Superseded => Message::Superseded(Succession::new(&leader, id, key)),
        MessageKind::Fenced => Message::Fenced,
        MessageKind::Hearing => Message::Hearing { queued_us: 1 },
        MessageKind::AskClock => Message::AskClock { until_ms: 1 },
        MessageKind::Clock => Message::Clock(TimeWord::new(id, 1, 1, key)),
        MessageKind::RanInVersion1 => Message::RanInVersion1 { through: 1 },
        MessageKind::Level => Message::Level,
        MessageKind::Stay => Message::Stay(Box::new(StayVote {
            first: ZERO,
            signature: OF_HEADER,
            consent: SIGNATURE,
        })),
        MessageKind::Stayers => Message::Stayers(Some((ZERO, Stayers(vec![1; MAX_MEMBERS])))),
    }]
}

fn assert_taken(message: &Message, what: impl std::fmt::Debug) {
    let bytes = Bytes::from(encode(message));
    let in_call = matches!(message, Message::Served { .. });
    let frame = if message.is_bulk() || in_call { MAX_MESSAGE_BYTES } else { MAX_ORDERED_BYTES };
    assert!(bytes.len() <= frame && message.fits(), "{what:?} has {} bytes", bytes.len());
    assert!(Message::decode_shared(&bytes).is_ok_and(|it| it == *message), "{what:?} is refused");
}

#[test]
fn the_largest_message_of_each_kind_is_taken() {
    for kind in (0..).map_while(MessageKind::from_repr) {
        for message in largest(kind, &mut Noise(0)) {
            assert_eq!(MessageKind::from(&message), kind);
            assert_taken(&message, kind);
        }
    }
}

#[test]
fn the_largest_reply_of_each_kind_is_taken() {
    for kind in (0..).map_while(FoundKind::from_repr) {
        let found = largest_found(kind, &mut Noise(0));
        assert_eq!(FoundKind::from(&found), kind);
        let asked =
            if kind == FoundKind::History { Fetch::History { from: 1, until: 2 } } else { ASKED };
        assert_taken(&Message::Fetched { asked, found: found.clone() }, kind);
        assert_taken(&Message::Served { asked, found }, kind);
    }
}

#[test]
fn a_reply_that_its_asker_would_refuse_is_not_sent() {
    let (mut serving, out) = (crate::sync::Serving::default(), &mut Outbox::new(Now::default()));
    let links = crate::links::Links::new(Arc::new(crate::config::Identity::new(&two_members().0)));
    serving.guests.admit(7, (1, u64::MAX), out);
    serving.on_fetch(Some(1), 7, ASKED, out).unwrap();
    let too_long = Found::Index(vec![ZERO; 2 * INDEX / HASH]);
    serving.on_served((Some(1), 7), ASKED, Ok(too_long), &links, out);
    assert!(matches!(
        &out.take_effects()[1..],
        [
            Effect::Notice(Notice::CannotServe(_)),
            Effect::Send { message: Message::Served { found: Found::Nothing, .. }, .. }
        ]
    ));
}
