//! The first messages on a new link.

use headwater_mutants::mutant;

use crate::lanes::Parts;
use crate::message::Message;
use crate::votes::Votes;

/// All that `peer` may have lost with its last link, or with its disk.
pub(crate) fn greeting(me: usize, peer: usize, votes: &Votes, parts: &Parts) -> Vec<Message> {
    let mut messages = vec![Message::Certificates(votes.certificates().recent())];
    for member in [me, peer].into_iter().filter(|&it| it == me || !mutant("no-taking-back")) {
        let executed = votes.signing().rounds().map(|round| round.inputs.parts[member].clone());
        let sealed = executed.chain(parts.parts_of(member));
        messages.extend(sealed.map(|part| Message::Part { member: member as u8, part }));
    }
    messages.extend(parts.streamed_tail(me).cloned().map(Message::Chunk));
    let signatures = votes.signing().own_signatures();
    messages.extend(signatures.map(|(number, signature)| Message::Signature { number, signature }));
    messages.push(Message::Synced);
    messages
}
