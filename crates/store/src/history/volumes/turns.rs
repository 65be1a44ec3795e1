//! A queue in which callers take turns, so that one with much to ask delays only itself.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

/// Whose share of the object store's time a question takes. Reads have the default one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Caller(pub u64);

impl Caller {
    pub const PEERS: Self = Self(1);
}

pub struct Turns<T> {
    /// None is empty.
    lines: VecDeque<(Caller, VecDeque<T>)>,
    free_places: usize,
}

impl<T> Turns<T> {
    pub fn new(places: usize) -> Self {
        Self { lines: VecDeque::new(), free_places: places }
    }

    /// False if the caller already has as many places as it would leave to others.
    pub fn push(&mut self, caller: Caller, item: T) -> bool {
        let line = self.lines.iter_mut().find(|it| it.0 == caller).map(|it| &mut it.1);
        if line.as_ref().map_or(0, |it| it.len()) >= self.free_places {
            return false;
        }
        match line {
            Some(line) => line.push_back(item),
            None => self.lines.push_back((caller, [item].into())),
        }
        self.free_places -= 1;
        true
    }

    pub fn pop(&mut self) -> Option<T> {
        let (caller, mut line) = self.lines.pop_front()?;
        let item = line.pop_front();
        self.lines.extend((!line.is_empty()).then_some((caller, line)));
        self.free_places += 1;
        item
    }
}
