//! What a node has noted of its last hour. It keeps that in memory, so a restart begins anew.

use serde::{Deserialize, Serialize};

use crate::{duration, listed, wait};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LastHour {
    /// Between two points, unless the node could not take one.
    pub step_ms: u64,
    /// The oldest first.
    pub points: Vec<Point>,
    /// The newest first.
    pub spells: Vec<Spell>,
}

/// The status's figures at one time, which are of the 5 to 10 s before it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub ago_ms: u64,
    pub saved_per_s: f32,
    /// See [`crate::NodeStatus::wait_ms`].
    pub wait_ms: Option<f32>,
    /// See [`crate::Recent::worst_ms`].
    pub p99_ms: Option<f32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldUp {
    Slow,
    Stalled,
}

/// A time in which the head was held up in one way, by the same members.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Spell {
    pub hold_up: HoldUp,
    /// By name, as an amendment can change their numbers.
    pub members: Vec<String>,
    pub began_ago_ms: u64,
    /// None while it lasts.
    pub ended_ago_ms: Option<u64>,
    /// The longest of its points' waits, or the longest that work had waited in a stall.
    pub wait_ms: f32,
}

impl Spell {
    pub fn in_words(&self) -> String {
        let how = match self.hold_up {
            HoldUp::Slow => "Slow",
            HoldUp::Stalled => "Stalled",
        };
        let length = duration(self.began_ago_ms.saturating_sub(self.ended_ago_ms.unwrap_or(0)));
        let until =
            self.ended_ago_ms.map_or("so far".into(), |it| format!("until {} ago", duration(it)));
        let cause = match &self.members[..] {
            [] => String::new(),
            members => format!(", waiting for {}", listed(members)),
        };
        format!(
            "{how} for {length} {until}{cause}, with waits of up to {}.",
            wait(self.wait_ms.into())
        )
    }
}
