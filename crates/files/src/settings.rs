//! A TOML file as it was once read, to tell what has been changed in it since.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use crate::text::{parse_toml, read_text, read_toml};

#[derive(Clone)]
pub struct Settings {
    path: PathBuf,
    table: Table,
}

impl Settings {
    /// Both come from one read, so that no edit can fall between them.
    pub fn read<T: DeserializeOwned>(path: &Path) -> Result<(T, Self)> {
        let text = read_text(path)?;
        Ok((parse_toml(path, &text)?, Self { path: path.into(), table: parse_toml(path, &text)? }))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Its [`differences`] from what the file says now.
    pub fn changes(&self, except: &[&str]) -> Result<Vec<String>> {
        Ok(differences(&self.table, &read_toml(&self.path)?, except))
    }
}

/// The names, such as `api.listen`, of the settings that differ. A table that only one side has is
/// named as a whole. In `except`, a `*` stands for any one name.
pub fn differences(one: &Table, other: &Table, except: &[&str]) -> Vec<String> {
    let mut found = Vec::new();
    for name in BTreeSet::from_iter(one.keys().chain(other.keys())) {
        let split = except.iter().map(|it| it.split_once('.').unwrap_or((it, "")));
        let within = Vec::from_iter(split.filter(|it| [name, "*"].contains(&it.0)).map(|it| it.1));
        match (one.get(name), other.get(name)) {
            (one, other) if one == other || within.contains(&"") => {}
            (Some(Value::Table(one)), Some(Value::Table(other))) => {
                let inner = differences(one, other, &within);
                found.extend(inner.iter().map(|it| format!("{name}.{it}")));
            }
            _ => found.push(name.clone()),
        }
    }
    found
}

#[test]
fn an_exception_covers_its_setting_but_not_the_coming_or_going_of_its_table() {
    let one = "cores = 1\npeers.1 = 'a'\ndesks.a = { key = 'a', since = 1 }\ntower.file = 'a'";
    let other = "cores = 1\ndesks.a = { key = 'b', since = 2 }\ndesks.b.key = 'b'";
    let except = ["peers", "desks.*.key", "tower.file"];
    let found = differences(&one.parse().unwrap(), &other.parse().unwrap(), &except);
    assert_eq!(found, ["desks.a.since", "desks.b", "tower"]);
}
