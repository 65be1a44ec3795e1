//! Reading several sorted sources as one.

use std::cmp::Reverse;
use std::io;

use crate::values::Value;

pub trait Source {
    /// None at the end.
    fn row(&self) -> Option<(&[u8], Value<'_>)>;
    fn advance(&mut self) -> io::Result<()>;
}

/// Of the rows with one key, it has only the newest.
pub struct Merged<'a> {
    /// With their ages, and in the order of their next rows. None is at its end.
    sources: Vec<(Box<dyn Source + 'a>, Reverse<usize>)>,
    last_key: Vec<u8>,
}

fn rank<'a>(
    (source, age): &'a (Box<dyn Source + '_>, Reverse<usize>),
) -> (Option<&'a [u8]>, Reverse<usize>) {
    (source.row().map(|it| it.0), *age)
}

impl<'a> Merged<'a> {
    /// The oldest comes first.
    pub fn new(sources: Vec<Box<dyn Source + 'a>>) -> Self {
        let mut sources = Vec::from_iter(sources.into_iter().zip((0..).map(Reverse)));
        sources.retain(|it| it.0.row().is_some());
        sources.sort_by(|a, b| rank(a).cmp(&rank(b)));
        Self { sources, last_key: Vec::new() }
    }

    fn advance_first(&mut self) -> io::Result<()> {
        let (first, rest) = self.sources.split_first_mut().expect("it has a row");
        first.0.advance()?;
        if first.0.row().is_none() {
            self.sources.remove(0);
            return Ok(());
        }
        let before = {
            let own = rank(first);
            rest.partition_point(|it| rank(it) < own)
        };
        self.sources[..=before].rotate_left(1);
        Ok(())
    }
}

impl Source for Merged<'_> {
    fn row(&self) -> Option<(&[u8], Value<'_>)> {
        self.sources.first()?.0.row()
    }

    fn advance(&mut self) -> io::Result<()> {
        let Some((key, _)) = self.sources.first().and_then(|it| it.0.row()) else { return Ok(()) };
        key.clone_into(&mut self.last_key);
        while self.row().is_some_and(|it| it.0 == self.last_key) {
            self.advance_first()?;
        }
        Ok(())
    }
}
