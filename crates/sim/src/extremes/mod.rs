//! Worlds in which peers and mates send the extreme values of their messages' fields.
//!
//! Any number of nodes do so, so no promise is checked. All that counts is that no node panics.

mod inventor;

use std::io::{self, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use headwater_format::decode;
use headwater_group::Beat;
use headwater_head::{Incarnation, Message, Request};

use self::inventor::{extreme, invent, kinds_of};
use crate::dice::Dice;
use crate::{Outcome, Setup, World};

pub(crate) struct Extremes {
    dice: Dice,
    is_inside_groups: bool,
    /// By bit: the kinds of message that are changed. The others keep the world going.
    kinds: u64,
    percent: u64,
    /// Some numbers from recent messages, in a world in which whole messages are made up.
    usual: Option<[u64; 16]>,
}

/// One number is changed in each of some real messages.
pub fn simulate_extremes(seed: u64) -> Outcome {
    simulate(seed, None)
}

/// Some messages, heartbeats and handshakes are made up, whole or from some field on.
pub fn simulate_inventions(seed: u64) -> Outcome {
    simulate(seed, Some(Default::default()))
}

fn simulate(seed: u64, usual: Option<[u64; 16]>) -> Outcome {
    let mut dice = Dice::new(seed);
    let drawn = Setup::draw(&mut dice);
    let (members, towers) = (drawn.members.min(3), drawn.towers.min(1));
    let setup = Setup { heads: 1, members, towers, liars: 0, amends: dice.percent(25), ..drawn };
    let (is_inside_groups, percent) = (dice.percent(50), dice.one_of(&[3, 10, 40]));
    let setup = match !is_inside_groups && dice.percent(25) {
        true => setup.with_relays(&mut dice),
        false => setup.with_groups(&mut dice),
    };
    let mut world = World::new(setup, dice.any()).expect("nothing has been sent yet");
    let kinds = dice.any() & dice.any();
    world.extremes = Some(Extremes { dice, is_inside_groups, kinds, percent, usual });
    let _ = world.live().and_then(|()| {
        (0..world.nodes.len()).for_each(|node| _ = world.ask(node, Request::Status));
        world.run_blocks(1)
    });
    Outcome { verdict: Ok(()), fingerprint: world.fingerprint(), paths: world.paths }
}

impl World {
    /// What arrives in place of a peer's message. It has the sender's signatures.
    pub(crate) fn as_from_peer(&mut self, from: usize, message: Message) -> Message {
        let Some(mut changed) = self.with_extreme(&message, false) else { return message };
        let head = &self.heads[self.nodes[from].head];
        let key = &head.cast.firms[self.nodes[from].member].head;
        match &mut changed {
            Message::Beat(beat) => **beat = beat.clone().signed_by(head.id, key),
            Message::Parcel { parcel, .. } => {
                parcel.signature = parcel.seal.signed_by(head.id, key)
            }
            _ => {}
        }
        changed
    }

    pub(crate) fn as_from_mate(
        &mut self,
        message: headwater_group::Message,
    ) -> headwater_group::Message {
        self.with_extreme(&message, true).unwrap_or(message)
    }

    pub(crate) fn as_beat(&mut self, beat: Beat) -> Beat {
        self.invented(true, "extreme: in a heartbeat").unwrap_or(beat)
    }

    pub(crate) fn as_in_handshake(&mut self, from: usize, real: Incarnation) -> Incarnation {
        let Some((started_ms, nonce, term)) = self.invented(false, "extreme: in a handshake")
        else {
            return real;
        };
        let head = &self.heads[self.nodes[from].head];
        let key = &head.cast.firms[self.nodes[from].member].head;
        let lone = Incarnation::new(head.id, started_ms, nonce, key);
        Option::map_or(term, lone, |term| lone.in_term(term, head.id, key))
    }

    fn invented<T: BorshDeserialize>(
        &mut self,
        is_inside_group: bool,
        path: &'static str,
    ) -> Option<T> {
        let Extremes { dice, percent, usual, .. } =
            self.extremes.as_mut().filter(|it| it.is_inside_groups == is_inside_group)?;
        let invented = invent(&[], &usual.filter(|_| dice.percent(*percent))?, dice)?;
        self.paths.reach(path);
        Some(invented)
    }

    fn with_extreme<T>(&mut self, message: &T, is_inside_group: bool) -> Option<T>
    where
        T: BorshSerialize + BorshDeserialize,
    {
        let Extremes { dice, kinds, percent, usual, .. } =
            self.extremes.as_mut().filter(|it| it.is_inside_groups == is_inside_group)?;
        let mut fields = Fields::default();
        message.serialize(&mut fields).ok()?;
        if let Some(usual) = usual
            && let Some(field) = dice.pick(fields.numbers.iter().filter(|it| it.len() == 8))
        {
            usual[dice.index(usual.len())] = decode(&fields.bytes[field.clone()]).ok()?;
        }
        if *kinds >> (fields.bytes[0] % 64) & 1 == 0 || !dice.percent(*percent) {
            return None;
        }
        let changed = match usual {
            Some(usual) if dice.percent(50) => {
                invent(&fields.bytes[..dice.pick(fields.numbers)?.end], usual, dice)?
            }
            Some(usual) => invent(&[dice.index(kinds_of::<T>().into()) as u8], usual, dice)?,
            None => {
                let field = dice.pick(fields.numbers)?;
                let value = extreme(field.len(), dice).to_le_bytes();
                fields.bytes[field.clone()].copy_from_slice(&value[..field.len()]);
                decode(&fields.bytes).ok()?
            }
        };
        self.paths.reach(if is_inside_group {
            "extreme: from a mate"
        } else {
            "extreme: from a peer"
        });
        Some(changed)
    }
}

/// Finds the numbers in an encoding, as each is written by itself.
#[derive(Default)]
struct Fields {
    bytes: Vec<u8>,
    numbers: Vec<Range<usize>>,
}

impl Write for Fields {
    fn write(&mut self, piece: &[u8]) -> io::Result<usize> {
        if piece.len().is_power_of_two() && piece.len() <= size_of::<u128>() {
            self.numbers.push(self.bytes.len()..self.bytes.len() + piece.len());
        } else {
            // An entry of a group's log is encoded already. Its counts show by their high bytes.
            let is_count = |it: &[u8]| it[0] != 0 && it[2..] == [0; 6];
            let counts = (self.bytes.len()..).zip(piece.windows(8)).filter(|it| is_count(it.1));
            self.numbers.extend(counts.map(|(at, _)| at..at + 8));
        }
        self.bytes.write(piece)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
