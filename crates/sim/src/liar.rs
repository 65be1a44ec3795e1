//! Colluding members. Each runs the real core, whose messages are rewritten and signed anew.
//!
//! They pool all that they see, so they have a certificate as soon as every honest member has
//! signed its header.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use headwater_format::{
    Beat, Certificate, Chunk, Domain, Hash, HeadView, HeaderRef, HeaderSignature, Invalid,
    Operation, PartSignature, Phase, Round, Seal, SealVersion, SecretKey, Transfer, decode, encode,
};
use headwater_head::{
    Debt, Event, Found, Incarnation, JobKind, LinkId, Message, Owed, Standing, Succession,
};
use headwater_store::{lean_results, results_from_lean};

use crate::lie::Lie;
use crate::node::Task;
use crate::relays::SliceLie;
use crate::traffic::Errand;
use crate::world::{Action, World};

/// What the liars of one head are up to.
#[derive(Default)]
pub struct Plot {
    /// Each with a bit for every member that it is told to.
    pub(crate) lies: BTreeSet<(Lie, u16)>,
    /// Their cores are not shown a close, and so go on signing and holding.
    pub ignores_close: bool,
    /// Contest with the highest certificate that they can make, in the window's last block.
    pub contests_last: bool,
    /// Bid high for the head's one place in the queue, with a certificate only just higher.
    pub creeps: bool,
    /// Offered again whenever the head is open.
    pub standing_close: Option<Transfer>,
    /// The honest members' signatures on each header.
    signatures: BTreeMap<(u64, Hash), BTreeMap<usize, HeaderSignature>>,
    /// By liar and round, whether a made-up seal went out ahead of its core's own.
    is_made_up: BTreeMap<(usize, u64), bool>,
    /// What was added to each round's lane.
    padding: BTreeMap<u64, Chunk>,
    /// By honest member: its processes, what they have said of each other, and its first seals.
    processes: BTreeMap<usize, Vec<Incarnation>>,
    successions: BTreeMap<usize, Vec<Succession>>,
    seals: BTreeMap<(usize, u64), (Seal, PartSignature)>,
}

impl Plot {
    pub(crate) fn tells(&self, lie: Lie) -> bool {
        self.lies.iter().any(|(told, _)| *told == lie)
    }

    /// Changes what a liar's own core learns of the ledger.
    pub(crate) fn blinker(&self, view: &mut HeadView) {
        if self.tells(Lie::FrozenHeight) || self.tells(Lie::LowHeight) {
            (view.events, view.events_through) = (Vec::new(), view.events_after);
        }
        if self.tells(Lie::WithholdProposals) {
            view.deposits.clear();
        }
        if let Some(head) = view.head.as_mut().filter(|_| self.ignores_close)
            && matches!(head.phase, Phase::Closed { .. })
        {
            head.phase = Phase::Open;
        }
    }
}

fn made_up_seal(round: u64) -> Seal {
    let (salt, chunks, proposals) = Default::default();
    Seal { round, version: SealVersion::V3(salt), chunks, clock_ms: 0, final_height: 0, proposals }
}

/// One that was made while the link was down comes with the greeting, and in no beat.
fn peers_seal(message: &Message, me: usize) -> Option<&Seal> {
    match message {
        Message::Beat(beat) => beat.seal.as_ref(),
        Message::Parcel { member, parcel, .. } if usize::from(*member) != me => Some(&parcel.seal),
        _ => None,
    }
}

impl World {
    pub(crate) fn liars(&self, head: usize) -> Vec<usize> {
        self.heads[head].seats.iter().copied().filter(|node| self.nodes[*node].lies).collect()
    }

    pub(crate) fn is_telling(&self, node: usize, lie: Lie) -> bool {
        self.nodes[node].lies && self.heads[self.nodes[node].head].plot.tells(lie)
    }

    /// Puts off the disk work of a liar that proposes no checkpoint. Returns any other task.
    pub(crate) fn shirk(&mut self, node: usize, task: Task) -> Option<Task> {
        let is_disk = matches!(&task, Task::Run(job) if job.kind() == JobKind::Disk);
        if is_disk && self.is_telling(node, Lie::WithholdProposals) {
            self.paths.reach(Lie::WithholdProposals.path());
            self.schedule(node, self.setup.block_us(), task);
            return None;
        }
        Some(task)
    }

    /// Keeps what could be used against its sender later.
    fn remember(&mut self, node: usize, event: &Event) {
        let id = self.heads[self.nodes[node].head].id;
        let plot = &mut self.heads[self.nodes[node].head].plot;
        let sender = |link| Some(self.nodes[self.network.peer_on(link)?].member);
        match *event {
            Event::LinkUp { peer, incarnation, .. } => {
                let known = plot.processes.entry(peer).or_default();
                known.extend((!known.contains(&incarnation)).then_some(incarnation));
            }
            Event::Message { link, message: Message::Supersedes(proof) } => {
                sender(link)
                    .into_iter()
                    .for_each(|it| plot.successions.entry(it).or_default().push(proof));
            }
            Event::Message { link, message: Message::Beat(ref beat) } => {
                let Some((member, seal)) = sender(link).zip(beat.seal.as_ref()) else { return };
                let signature = beat.parts(id).of_seal;
                plot.seals.entry((member, seal.round)).or_insert_with(|| (seal.clone(), signature));
            }
            _ => {}
        }
    }

    pub(crate) fn answer_as_liar(&mut self, node: usize, event: &Event) {
        if self.nodes[node].lies {
            self.remember(node, event);
        }
        if let Event::Message { link, message } = event
            && let Some(seal) = peers_seal(message, self.nodes[node].member)
            && self.is_telling(node, Lie::LowHeight)
            && seal.round > self.nodes[node].executed + 1
            && self.network.peer_on(*link).is_some_and(|from| !self.nodes[from].lies)
            && self.is_made_up(node, seal.round, true)
        {
            // Its own core cannot run a round above its height, and so seals none after that.
            let seal = Some(made_up_seal(seal.round));
            self.send(*link, &self.beat_of(node, Beat { seal, ..Beat::default() }));
        }
        if let Event::Message { link, message: Message::Ping(sent_us) } = *event
            && self.is_telling(node, Lie::KeepOldLinks)
        {
            self.send(link, &Message::Pong(sent_us));
        }
        if let Event::Message { link, message: Message::Announce { first, ref chunks } } = *event
            && self.is_telling(node, Lie::Slices(SliceLie::Complain))
        {
            self.complain(link, first, chunks.len());
        }
    }

    /// The first seal of a round stands for all members, or this would be another lie.
    fn is_made_up(&mut self, node: usize, round: u64, if_first: bool) -> bool {
        *self.heads[self.nodes[node].head].plot.is_made_up.entry((node, round)).or_insert(if_first)
    }

    fn head_key(&self, node: usize) -> SecretKey {
        self.heads[self.nodes[node].head].cast.firms[self.nodes[node].member].head.clone()
    }

    /// Sends what the liar says in place of `message`.
    pub(crate) fn send_as_liar(&mut self, node: usize, link: LinkId, message: &Message) {
        let Some(to) = self.network.peer_on(link) else { return };
        let mut messages = vec![message.clone()];
        for (lie, victims) in self.heads[self.nodes[node].head].plot.lies.clone() {
            let is_victim = victims >> self.nodes[to].member & 1 == 1 || lie == Lie::LowHeight;
            if !self.nodes[to].lies && is_victim {
                let told: Vec<_> = messages
                    .iter()
                    .flat_map(|true_one| match lie {
                        Lie::Slices(lie) => self.twist_slices((node, link), lie, true_one.clone()),
                        _ => self.twist((node, to), lie, true_one.clone()),
                    })
                    .collect();
                self.paths.reach_if(told != messages, lie.path());
                messages = told;
            }
        }
        messages.iter().for_each(|message| self.send(link, message));
    }

    fn twist(&mut self, (node, to): (usize, usize), lie: Lie, message: Message) -> Vec<Message> {
        let head = self.nodes[node].head;
        match (lie, message) {
            (_, Message::Beat(beat)) if lie != Lie::Babble => {
                self.twist_beat((node, to), lie, *beat)
            }
            (Lie::HideCertificates, Message::Signature { .. } | Message::Certificates(_)) => {
                Vec::new()
            }
            (Lie::TwoLeaders | Lie::TwoRuns | Lie::UnsignedSeals, mut message) => {
                match &mut message {
                    Message::Parcel { member, parcel, .. }
                        if usize::from(*member) == self.nodes[node].member =>
                    {
                        let key = self.fork((node, to), lie, &mut parcel.seal);
                        parcel.signature = parcel.seal.signed_by(self.heads[head].id, &key);
                    }
                    // Its own core has a third version, which would give it away.
                    Message::Seals(_) | Message::Signature { .. } => return Vec::new(),
                    _ => {}
                }
                vec![message]
            }
            (Lie::FalseSeals | Lie::ForgedBeats | Lie::OldSignatures, Message::Certificates(_))
            | (Lie::ForgedBeats | Lie::OldSignatures, Message::Signature { .. }) => Vec::new(),
            (Lie::FalseSeals, Message::Signature { header, .. }) => {
                self.show_false_seals((node, to), header.number);
                Vec::new()
            }
            (Lie::InRecovery, Message::Certificates(_)) => {
                let old = self.dice.pick(self.heads[head].model.certificates.values()).cloned();
                let mut old: Vec<_> = old.into_iter().collect();
                if self.dice.percent(20) {
                    old.iter_mut().for_each(|forged| forged.header.number += 100);
                }
                vec![Message::Certificates(old.into_iter().map(Arc::new).collect())]
            }
            (Lie::LowHeight, Message::Parcel { member, mut parcel, is_bulk, best })
                if usize::from(member) == self.nodes[node].member
                    && self.is_made_up(node, parcel.seal.round, false) =>
            {
                (parcel.seal, parcel.chunks) = (made_up_seal(parcel.seal.round), Vec::new());
                parcel.signature = parcel.seal.signed_by(self.heads[head].id, &self.head_key(node));
                vec![Message::Parcel { member, parcel, is_bulk, best }]
            }
            (Lie::InRecovery, Message::Parcel { member, mut parcel, is_bulk, best }) => {
                if usize::from(member) == self.nodes[node].member {
                    parcel.seal.clock_ms ^= 1;
                    parcel.signature =
                        parcel.seal.signed_by(self.heads[head].id, &self.head_key(node));
                } else if self.dice.percent(70) {
                    return Vec::new();
                } else {
                    parcel.seal.proposals.end = true;
                }
                vec![Message::Parcel { member, parcel, is_bulk, best }]
            }
            (Lie::InStateTransfer, Message::Fetched { asked, found }) => self
                .falsify(found)
                .map(|found| Message::Fetched { asked, found })
                .into_iter()
                .collect(),
            (
                Lie::FalseDebits | Lie::FalseReasons,
                Message::Fetched { asked, found: Found::Ran { rounds, mut results } },
            ) => {
                for (round, lean) in rounds.iter().zip(&mut results) {
                    let (header, inputs) = (round.header.clone(), round.inputs.clone());
                    let Some(mut results) = results_from_lean(&inputs, lean) else { continue };
                    match lie {
                        Lie::FalseDebits => {
                            results.debits.iter_mut().for_each(|it| it.1.entry.amount ^= 1)
                        }
                        _ => results.skipped.iter_mut().for_each(|it| it.1 = Invalid::OldMemo),
                    }
                    *lean = lean_results(&Round { header, inputs, results });
                }
                vec![Message::Fetched { asked, found: Found::Ran { rounds, results } }]
            }
            (Lie::Trickle { is_slow }, Message::Fetched { asked, mut found }) => {
                match &mut found {
                    Found::Ran { rounds, results } => {
                        rounds.truncate(
                            1 + rounds.iter().take_while(|it| it.certificate.is_none()).count(),
                        );
                        results.truncate(rounds.len());
                    }
                    Found::Rounds(rounds) => rounds.truncate(
                        1 + rounds.iter().take_while(|it| it.certificate.is_none()).count(),
                    ),
                    Found::Pieces(pieces) => pieces.truncate(1),
                    _ => return vec![Message::Fetched { asked, found }],
                }
                if let Some(link) = self.nodes[to].link_to(node) {
                    let event = Event::Message { link, message: Message::Fetched { asked, found } };
                    self.schedule(
                        to,
                        if is_slow { 2_800_000 } else { 900_000 },
                        Task::Event(event),
                    );
                }
                Vec::new()
            }
            (Lie::UnsealedTail, next @ Message::Synced { .. }) => {
                let chunks = Chunk::pack(std::iter::repeat_n(&[][..], 20_000));
                chunks.into_iter().map(Message::Chunk).chain([next]).collect()
            }
            (Lie::CheckFlood, next @ Message::Synced { .. }) => {
                let chunk = Chunk::pack(std::iter::repeat_n(&[][..], 1_000)).remove(0);
                let (chunks, proposals) = (vec![chunk.hash()], Default::default());
                let seal = Seal {
                    round: 1,
                    version: SealVersion::V1,
                    chunks,
                    clock_ms: 0,
                    final_height: 0,
                    proposals,
                };
                let pair = [
                    Message::Chunk(chunk),
                    self.beat_of(node, Beat { seal: Some(seal), ..Beat::default() }),
                ];
                std::iter::repeat_n(pair, 40).flatten().chain([next]).collect()
            }
            (
                Lie::KeepOldLinks,
                Message::Superseded(_) | Message::Displaced(_) | Message::LaterTerm(_),
            ) => Vec::new(),
            (Lie::FalseBlame, Message::Standing(_)) => {
                let owed = vec![Debt { member: 0, what: Owed::Seal }];
                vec![Message::Standing(Standing {
                    can_vote: true,
                    owed,
                    closes_in_blocks: Some(0),
                    closed_because: None,
                })]
            }
            (Lie::FalseTrouble, Message::Standing(standing)) => {
                vec![Message::Standing(Standing { can_vote: false, ..standing })]
            }
            (Lie::ReplayedTwin, next @ Message::Synced { .. }) => {
                [next].into_iter().chain(self.replays((node, to))).collect()
            }
            (Lie::Babble, message) if self.dice.percent(25) => {
                let mut bytes = encode(&message);
                let at = self.dice.up_to(bytes.len() as u64) as usize - 1;
                bytes[at] =
                    self.dice.one_of(&[0, 1, 255, bytes[at] ^ 1, bytes[at].wrapping_add(1)]);
                let garbled = decode(&bytes).ok();
                garbled.into_iter().chain(self.dice.percent(50).then_some(message)).collect()
            }
            (_, message) => vec![message],
        }
    }

    fn twist_beat(&mut self, (node, to): (usize, usize), lie: Lie, true_one: Beat) -> Vec<Message> {
        let (head, mut beat) = (self.nodes[node].head, true_one.clone());
        let (id, mut key, mut before) = (self.heads[head].id, self.head_key(node), Vec::new());
        match (lie, &mut beat.seal, &mut beat.hold) {
            (Lie::HideCertificates, ..) => beat.header = None,
            (Lie::WithholdHolds, ..) => beat.hold = None,
            (Lie::FalseHolds, _, Some(hold)) => {
                hold.number = hold.number.saturating_add(self.dice.up_to(1000));
                if self.dice.percent(50) {
                    return vec![beat.into()];
                }
            }
            (Lie::TwoLanes | Lie::FalseChunks, Some(seal), _) => {
                let chunk = self.padding(head, seal.round);
                seal.chunks.push(if lie == Lie::TwoLanes { chunk.hash() } else { Hash([7; 32]) });
                before.push(Message::Chunk(chunk));
            }
            (Lie::FutureTime, Some(seal), _) => {
                seal.clock_ms = seal.clock_ms.saturating_add(365 * 86_400_000);
            }
            (Lie::LowHeight, Some(seal), _) if self.is_made_up(node, seal.round, false) => {
                *seal = made_up_seal(seal.round);
            }
            (Lie::PastTime, Some(seal), _) => seal.clock_ms = 0,
            (Lie::InflatedHeight, Some(seal), _) => {
                let more = [5, 10, 11, 1000, u64::MAX][seal.round as usize % 5];
                (seal.final_height, seal.clock_ms) = (seal.final_height.saturating_add(more), more);
            }
            // A garbled seal can be for round 0, which version 1 has no bytes for.
            (Lie::OldSeals, Some(seal), _) if seal.round > 0 => seal.version = SealVersion::V1,
            (Lie::TwoLeaders | Lie::TwoRuns | Lie::UnsignedSeals, seal, _) => {
                key = seal.as_mut().map_or(key, |seal| self.fork((node, to), lie, seal));
                // Its own core has a third version, which would give it away.
                beat.header = None;
                let hold = beat.hold.take().map(|it| Beat { hold: Some(it), ..Beat::default() });
                before.extend(hold.map(|hold| self.beat_of(node, hold)));
            }
            (Lie::FalseSeals, ..) => {
                if let Some(header) = beat.header.take() {
                    self.show_false_seals((node, to), header.number);
                }
            }
            (Lie::SplitBeats, seal, _) => {
                let (seal, header) = (seal.take(), beat.header.take());
                let long_held = HeaderRef { number: 0, hash: Hash([to as u8; 32]) };
                let parts = [
                    Beat { header, hold: Some(long_held), ..Beat::default() },
                    Beat { seal, ..Beat::default() },
                ];
                before.extend(parts.map(|part| self.beat_of(node, part)));
            }
            (Lie::ForgedBeats, seal, _) => {
                let seal = seal.take().map(|seal| Beat { seal: Some(seal), ..Beat::default() });
                before.extend(seal.map(|seal| self.beat_of(node, seal)));
                key = SecretKey::from_seed([7; 32]);
            }
            (Lie::OldSignatures, ..) => {
                before.extend(beat.header.take().map(|header| Message::Signature {
                    header,
                    signature: key.sign(Domain::Header, &header.hash).into(),
                }))
            }
            (Lie::FalseTwin, Some(_), _) => {
                let proof = self.nodes[to].incarnation().map(|it| Succession::new(&it, id, &key));
                before.extend(proof.map(Message::Superseded));
                beat.seal = None;
            }
            _ => {}
        }
        if beat.seal.is_some() || beat.header.or(beat.hold).is_some() {
            let is_true = beat == true_one && key.public() == self.head_key(node).public();
            before.push(if is_true { beat } else { beat.signed_by(id, &key) }.into());
        }
        before
    }

    /// Later, when its victim is sure to have run the round.
    fn show_false_seals(&mut self, (node, to): (usize, usize), round: u64) {
        let shown = self.false_seals(node, round).zip(self.nodes[node].link_to(to));
        if let Some((shown, link)) = shown {
            self.agenda.after(100_000, Action::Send(link, Box::new(shown)));
        }
    }

    /// Makes a version of the liar's seal for `to` alone, and returns the key to sign it with.
    fn fork(&self, (node, to): (usize, usize), lie: Lie, seal: &mut Seal) -> SecretKey {
        seal.clock_ms ^= to as u64;
        if lie == Lie::TwoRuns
            && let SealVersion::V2(salt) | SealVersion::V3(salt) = &mut seal.version
        {
            salt.0[0] ^= to as u8;
        }
        if lie == Lie::UnsignedSeals { SecretKey::from_seed([7; 32]) } else { self.head_key(node) }
    }

    /// Each member's first seal of the round, or one that it never made.
    fn false_seals(&mut self, node: usize, round: u64) -> Option<Message> {
        let seals = &self.heads[self.nodes[node].head].plot.seals;
        let any = seals.iter().find(|((_, at), _)| *at == round)?.1;
        let shown = |member| {
            let (mut seal, signature) = seals.get(&(member, round)).unwrap_or(any).clone();
            seal.final_height ^= u64::from(self.dice.percent(30));
            (seal, signature)
        };
        Some(Message::Seals((0..self.setup.members).map(shown).collect()))
    }

    /// What the victim's earlier processes have left behind.
    fn replays(&self, (node, to): (usize, usize)) -> Vec<Message> {
        let (plot, member) = (&self.heads[self.nodes[node].head].plot, self.nodes[to].member);
        let mut messages = Vec::new();
        for &process in plot.processes.get(&member).into_iter().flatten() {
            let (mut backdated, mut lone) = (process, process);
            (backdated.started_ms, lone.term) = (0, None);
            messages.extend([backdated, lone, process].map(Message::Displaced));
            messages.push(Message::LaterTerm(process));
        }
        let proofs = plot.successions.get(&member).into_iter().flatten();
        let victim = self.nodes[to].incarnation();
        let best = proofs.max_by_key(|proof| victim.is_some_and(|it| proof.ends(&it)));
        messages.into_iter().chain(best.map(|&it| Message::Superseded(it))).collect()
    }

    /// The beat, signed with that node's head key.
    pub fn beat_of(&self, node: usize, beat: Beat) -> Message {
        beat.signed_by(self.heads[self.nodes[node].head].id, &self.head_key(node)).into()
    }

    pub fn hold_of(&self, node: usize, number: u64, hash: Hash) -> Message {
        self.beat_of(node, Beat { hold: Some(HeaderRef { number, hash }), ..Beat::default() })
    }

    fn padding(&mut self, head: usize, round: u64) -> Chunk {
        if !self.heads[head].plot.padding.contains_key(&round) {
            let errands = [
                Errand::Theft,
                Errand::ForgedThenGood,
                Errand::Rivals,
                Errand::draw(&mut self.dice),
            ];
            let made = errands.into_iter().flat_map(|errand| self.wallets(head).run(errand));
            let mut transfers: Vec<Vec<u8>> = made.flatten().collect();
            let ids =
                transfers.iter().flat_map(|it| headwater_format::Transfer::decode_with_id(it));
            self.heads[head].history.made_by_liars.extend(ids.map(|it| it.0));
            transfers.push(b"no transfer".to_vec());
            let chunk = Chunk::pack(transfers.iter().map(Vec::as_slice)).remove(0);
            self.heads[head].plot.padding.insert(round, chunk);
        }
        self.heads[head].plot.padding[&round].clone()
    }

    fn falsify(&mut self, mut found: Found) -> Option<Found> {
        let how = self.dice.index(6);
        match &mut found {
            _ if how == 0 => return self.dice.percent(50).then_some(Found::Nothing),
            Found::Ran { results, .. } if self.dice.percent(50) => {
                for lean in results.iter_mut().filter(|it| !it.is_empty()) {
                    let at = self.dice.index(lean.len());
                    lean[at] ^= 1;
                }
            }
            Found::Rounds(rounds) | Found::RoundsBefore(rounds, _) | Found::Ran { rounds, .. } => {
                let at = self.dice.index(rounds.len());
                let round = &mut rounds[at];
                match how {
                    1 => round.inputs.forged.insert(0, 0),
                    2 => round.inputs.parcels.iter_mut().for_each(|parcel| parcel.chunks.clear()),
                    3 => {
                        round.inputs.parcels[0].seal.clock_ms ^= 1;
                        (round.header.inputs, round.certificate) = (round.inputs.digest(), None);
                    }
                    4 => {
                        round.inputs.parcels[0].seal.clock_ms ^= 1;
                        round.header.inputs = round.inputs.digest();
                        round
                            .certificate
                            .iter_mut()
                            .for_each(|it| Arc::make_mut(it).header = round.header.clone());
                        rounds.truncate(at + 1);
                    }
                    _ => _ = rounds.drain(..at),
                }
            }
            Found::History(offer) => self.falsify_history(offer),
            Found::Index(index) if how > 3 => index[0].0[0] ^= 1,
            Found::Pieces(pieces) if how > 1 => {
                let piece = self.dice.index(pieces.len());
                let at = self.dice.index(pieces[piece].len());
                pieces[piece][at] ^= 1;
            }
            Found::Pieces(pieces) => pieces.truncate(1),
            Found::Index(_)
            | Found::EarlierCheckpoint(_)
            | Found::Packed(_)
            | Found::Skipped { .. }
            | Found::Held(_)
            | Found::Receipt(_)
            | Found::Nothing => {}
        }
        Some(found)
    }

    /// An honest member has signed a header. Liars whose cores have another version sign it too.
    pub(crate) fn overhear(
        &mut self,
        signer: usize,
        number: u64,
        hash: Hash,
        signature: HeaderSignature,
    ) {
        let (head, member) = (self.nodes[signer].head, self.nodes[signer].member);
        let plot = &mut self.heads[head].plot;
        plot.signatures.entry((number, hash)).or_default().insert(member, signature);
        if !plot.lies.iter().any(|(lie, _)| lie.signs_anything()) {
            return;
        }
        for liar in self.liars(head) {
            let Some(link) = self.nodes[liar].link_to(signer) else { continue };
            let header = Some(HeaderRef { number, hash });
            self.send(link, &self.beat_of(liar, Beat { header, hold: header, ..Beat::default() }));
        }
    }

    /// The highest certificate that the liars can make.
    pub fn liars_best(&self, head: usize) -> Option<Certificate> {
        let (head, honest) = (&self.heads[head], self.setup.members - self.setup.liars);
        let ((_, hash), signed) =
            head.plot.signatures.iter().rfind(|(_, by)| by.len() == honest)?;
        let snapshot = head.model.executed(hash)?;
        let own =
            head.cast.firms[honest..].iter().map(|firm| snapshot.header.signed_by(&firm.head));
        Some(Certificate {
            header: snapshot.header.clone(),
            signatures: signed.values().copied().chain(own).collect(),
            unpaid: snapshot.withdrawals[snapshot.header.withdrawals.first_unpaid as usize..]
                .to_vec(),
        })
    }

    /// A liar's close with an old certificate, or with none.
    pub fn stale_close(&mut self, head: usize) -> Option<Transfer> {
        let key = self.head_key(*self.liars(head).first()?);
        let known = self.heads[head].model.certificates.values();
        let certificate = self.dice.pick(known).filter(|_| self.dice.percent(70)).cloned();
        self.heads[head].may_close = true;
        self.paths.reach("lie: stale close");
        let close = Operation::Close { head: self.heads[head].id, by: key.public(), certificate };
        Some(self.paid_for(close, self.setup.terms.dispute_fee, Some(&key)))
    }

    pub(crate) fn dispute_dishonestly(&mut self, head: usize) {
        if self.phase(head) == Some(Phase::Open) {
            self.heads[head]
                .plot
                .standing_close
                .clone()
                .into_iter()
                .for_each(|close| self.offer(close));
        }
        let Some(Phase::Closed { blocks_left, .. }) = self.phase(head) else { return };
        let (plot, shown) = (&self.heads[head].plot, self.number_on_ledger(head));
        let (operation, path) = match blocks_left {
            _ if self.setup.liars == 0 => return,
            0 if plot.creeps || plot.ignores_close => (
                Operation::Settle { head: self.heads[head].id, last: None },
                "liars hurried to settle",
            ),
            1 if plot.contests_last => {
                match self.liars_best(head).filter(|best| best.number() > shown) {
                    Some(certificate) => {
                        (Operation::Contest { certificate }, "lie: contest in the last block")
                    }
                    None => return,
                }
            }
            1.. if plot.creeps => {
                match self.heads[head].model.certificates.range(shown + 1..).next() {
                    Some((_, next)) => {
                        (Operation::Contest { certificate: next.clone() }, "lie: creeping contest")
                    }
                    None => return,
                }
            }
            _ => return,
        };
        self.paths.reach(path);
        let transfer = self.paid_for(operation, 3 * self.setup.terms.dispute_fee, None);
        self.offer(transfer);
    }
}
