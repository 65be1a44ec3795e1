//! Worlds in which every lane is announced and passed on, and the lies that this allows.

use headwater_format::{Chunk, Hash};
use headwater_head::{LinkId, Message, Notice, Slice, Tuning};

use crate::dice::Dice;
use crate::world::{Action, World};
use crate::{Setup, Verdict};

const LONGEST_DELAY_US: u64 = 400_000;
/// With their bookkeeping, a few of these fill what a peer may send ahead of announcements.
const FLOOD_TRANSFERS: usize = 1_500;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SliceLie {
    /// Passes nothing on.
    Withhold,
    /// Passes slices on late.
    Delay,
    /// Passes on other bytes, of the same size or not.
    Garble,
    /// Sends junk for the slices that are to come, and for those of other relays.
    Flood,
    /// Gives its own relays false bytes, to have them blamed.
    Frame,
    /// Asks for every chunk, to have every relay passed over.
    Complain,
    /// Announces and seals chunks, and gives their bytes to nobody.
    Default,
}

impl SliceLie {
    /// The head must go on saving while these are told.
    pub const HARMLESS: [Self; 5] =
        [Self::Withhold, Self::Delay, Self::Garble, Self::Flood, Self::Complain];
    /// An author tells these, and may stall the head until it stops.
    pub const STALLING: [Self; 2] = [Self::Frame, Self::Default];

    pub(crate) fn path(self) -> &'static str {
        match self {
            Self::Withhold => "lie: slice withheld",
            Self::Delay => "lie: slice delayed",
            Self::Garble => "lie: slice garbled",
            Self::Flood => "lie: slices unannounced",
            Self::Frame => "lie: false slice for a relay",
            Self::Complain => "lie: false complaint",
            Self::Default => "lie: announced bytes withheld",
        }
    }
}

impl Setup {
    /// Every lane counts as heavy.
    pub fn relaying(self) -> Self {
        Self { tuning: Tuning { relay_above_bytes_per_s: 0, ..self.tuning }, ..self }
    }

    pub(crate) fn is_relaying(&self) -> bool {
        self.tuning.relay_above_bytes_per_s == 0
    }

    pub(crate) fn with_relays(self, dice: &mut Dice) -> Self {
        let members = self.members.max(dice.one_of(&[2, 4, 4, 4, 4, 5, 5, 6]));
        let liars = if dice.percent(70) { 1 + dice.index(members - 1) } else { 0 };
        let mut setup = Self { heads: 1, members, liars, ..self };
        setup.terms.max_entries = setup.terms.max_entries.max(members as u64 + 6);
        setup.store.history_bytes *= members.div_ceil(self.members) as u64;
        if dice.percent(15) { setup.with_groups(dice) } else { setup }.relaying()
    }
}

impl World {
    /// These are never healed, so the head must make its progress in spite of them.
    pub(crate) fn begin_slice_lies(&mut self) {
        for lie in SliceLie::HARMLESS {
            let victims = if self.dice.percent(60) { u16::MAX } else { self.dice.any() as u16 };
            if self.setup.liars > 0 && self.dice.percent(30) {
                self.heads[0].plot.lies.insert((crate::Lie::Slices(lie), victims));
            }
        }
    }

    pub(crate) fn twist_slices(
        &mut self,
        (node, link): (usize, LinkId),
        lie: SliceLie,
        message: Message,
    ) -> Vec<Message> {
        let Message::Slice(slice) = &message else { return vec![message] };
        let is_own = usize::from(slice.author) == self.nodes[node].member;
        match lie {
            SliceLie::Withhold if !is_own => Vec::new(),
            SliceLie::Default if is_own => Vec::new(),
            SliceLie::Delay if !is_own => {
                let delay_us = self.dice.within(0..=LONGEST_DELAY_US);
                self.agenda.after(delay_us, Action::Send(link, Box::new(message)));
                Vec::new()
            }
            SliceLie::Garble if !is_own => vec![self.garbled(slice)],
            SliceLie::Frame if slice.is_to_pass_on => vec![self.garbled(slice)],
            SliceLie::Flood if !is_own => {
                let junk = Chunk::pack(std::iter::repeat_n(&[][..], FLOOD_TRANSFERS));
                let near = (slice.first.saturating_sub(2)..).take(8);
                let flood = near.map(|first| Slice { first, chunks: junk.clone(), ..*slice });
                flood.map(Message::Slice).chain([message.clone()]).collect()
            }
            _ => vec![message],
        }
    }

    fn garbled(&mut self, slice: &Slice) -> Message {
        let mut slice = slice.clone();
        let at = self.dice.index(slice.chunks.len());
        let mut transfers: Vec<_> = slice.chunks[at].transfers().map(<[u8]>::to_vec).collect();
        match transfers[0].last_mut().filter(|_| self.dice.percent(70)) {
            Some(byte) => *byte ^= 1,
            None => transfers[0].extend(Hash::default().0),
        }
        slice.chunks[at] = Chunk::pack(transfers.iter().map(Vec::as_slice)).remove(0);
        Message::Slice(slice)
    }

    pub(crate) fn complain(&mut self, link: LinkId, first: u64, chunks: usize) {
        self.paths.reach(SliceLie::Complain.path());
        let numbers = (first..=u64::MAX).take(chunks).flat_map(|number| [number; 5]);
        self.send(link, &Message::Want(numbers.collect()));
    }

    /// Notes what an honest member does for a heavy lane.
    pub(crate) fn watch_slices(&mut self, node: usize, message: &Message) {
        match message {
            Message::Slice(slice) if usize::from(slice.author) != self.nodes[node].member => {
                self.paths.reach("a slice was passed on");
            }
            Message::Slice(slice) if !slice.is_to_pass_on => {
                self.paths.reach("a slice went direct")
            }
            Message::Want(_) => self.paths.reach("a chunk was asked of its author"),
            _ => {}
        }
    }

    /// Whatever liars give an honest member to pass on, or pass on in its name.
    pub(crate) fn check_blame(&self, node: usize, notice: &Notice) -> Verdict {
        let Notice::ProtocolBroken { peer, offence } = *notice else { return Ok(()) };
        let is_liar = |node: usize| self.nodes[node].lies;
        let is_just = is_liar(node) || is_liar(self.heads[self.nodes[node].head].seats[peer]);
        require!(Blame, is_just, "node {node} blamed honest member {peer}: {offence}");
        Ok(())
    }
}
