//! The first messages on a new link.

use headwater_format::{Chunk, Parcel};
use headwater_mutants::mutant;
use headwater_step::Lanes;

use crate::links::Links;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::votes::Votes;

/// Sends all that `peer` may have lost with its last link, or with its disk.
pub(crate) fn greet(
    (me, peer): (usize, usize),
    votes: &Votes,
    lanes: &mut Lanes,
    links: &mut Links,
    out: &mut Outbox,
) {
    let sealed_by = |member: usize| {
        let executed = votes.signing().rounds().map(|round| round.inputs.parcels[member].clone());
        parcel_messages(
            member,
            executed.chain(lanes.parcels().parcels_of(member)).collect(),
            votes,
            lanes,
        )
    };
    let handed_back = if mutant("no-taking-back") { Vec::new() } else { sealed_by(peer) };
    let in_bulk = handed_back.iter().filter(|it| it.is_bulk()).count() as u32;
    let mut messages = vec![Message::Certificates(votes.certificates().recent())];
    // This member's seal for a round would have a running peer seal it too, so its own come first.
    messages.extend(handed_back.into_iter().chain(sealed_by(me)));
    let signatures = votes.signing().own_signatures();
    messages.extend(signatures.map(|(header, signature)| Message::Signature { header, signature }));
    links.greet(peer, messages, in_bulk, out);
    end_greeting(peer, votes, links, out);
    lanes.stream_again(peer, links, out);
}

/// `Synced` tells a peer that it has seen this member's best, and so lets it close. After a restore,
/// only the watchtower may have that.
pub(crate) fn end_greeting(peer: usize, votes: &Votes, links: &mut Links, out: &mut Outbox) {
    if !votes.tower().is_unheard() || mutant("vouch-before-the-watchtower") {
        links.say_synced(peer, out);
    }
}

/// If they are heavy together, they travel as bulk data, and votes overtake them.
pub(crate) fn parcel_messages(
    member: usize,
    parcels: Vec<Parcel>,
    votes: &Votes,
    lanes: &Lanes,
) -> Vec<Message> {
    let bytes = parcels.iter().flat_map(|parcel| &parcel.chunks).map(Chunk::byte_len).sum();
    let is_heavy = lanes.is_heavy_greeting(bytes);
    let message = |parcel: Parcel| {
        let is_bulk = is_heavy && !parcel.chunks.is_empty();
        let best = votes.certificates().best().filter(|_| is_bulk).cloned();
        Message::Parcel { member: member as u8, parcel: Box::new(parcel), is_bulk, best }
    };
    parcels.into_iter().map(message).collect()
}
