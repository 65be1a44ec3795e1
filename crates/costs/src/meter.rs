//! Adds up the time of each part of the work.

use std::fmt;
use std::time::{Duration, Instant};

#[derive(Default)]
pub(crate) struct Meter(Vec<(&'static str, Duration)>);

impl Meter {
    pub fn time<T>(&mut self, part: &'static str, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = work();
        let took = began.elapsed();
        match self.0.iter_mut().find(|it| it.0 == part) {
            Some((_, total)) => *total += took,
            None => self.0.push((part, took)),
        }
        result
    }

    pub fn into_costs(mut self, about: String, units: [(&'static str, u64); 2]) -> Costs {
        self.0.sort();
        Costs { about, units, parts: self.0 }
    }
}

#[derive(Debug)]
pub struct Costs {
    about: String,
    /// What the times are divided by, and how many there were of each.
    pub units: [(&'static str, u64); 2],
    pub parts: Vec<(&'static str, Duration)>,
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\n{:16}", self.about, "us for each")?;
        self.units.iter().try_for_each(|(unit, _)| write!(f, "{unit:>10}"))?;
        let all = ("all", self.parts.iter().map(|it| it.1).sum());
        for (part, time) in self.parts.iter().chain([&all]) {
            write!(f, "\n{part:16}")?;
            for (_, count) in self.units {
                write!(f, "{:10.2}", time.as_secs_f64() * 1e6 / count as f64)?;
            }
        }
        Ok(())
    }
}
