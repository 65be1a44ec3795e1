//! The command line, whose passwords no message quotes.
//!
//! A URL can be typed where anything else belongs, so an argument's type cannot protect it.

use std::env::args_os;
use std::ffi::OsString;
use std::sync::LazyLock;

use clap::Parser;
use clap::error::ErrorKind;
use headwater_http::ServiceUrl;
use headwater_release::Program;

/// A mistake that the arguments alone show, and that the parser cannot see. The command has done nothing.
#[derive(Debug)]
pub struct WrongUsage(pub &'static str);

impl std::fmt::Display for WrongUsage {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str(self.0)
    }
}

static SECRETS: LazyLock<Vec<String>> =
    LazyLock::new(|| args_os().flat_map(|it| secrets_in(&it.to_string_lossy())).collect());

/// Whether an earlier release asks if this staged program could start in its place. It adds `--help`
/// to its own command line for that.
pub fn is_trial() -> bool {
    let command = args_os().skip(1).find(|it| it != "--json");
    Program::started_as().is_some()
        && command.is_some_and(|it| it == "node" || it == "watch")
        && args_os().next_back().is_some_and(|it| it == "--help")
}

/// Exits after a mistake. The parser may quote any piece of an argument, so the complaint that is
/// shown is its second, about the same line without the secrets.
pub fn parse<T: Parser>() -> T {
    let arguments = args_os().take(args_os().len() - usize::from(is_trial()));
    T::try_parse_from(arguments).unwrap_or_else(|error| {
        if SECRETS.is_empty() {
            error.exit();
        }
        T::parse_from(args_os().map(|it: OsString| without_secrets(&it.to_string_lossy())));
        T::command().error(ErrorKind::InvalidValue, "a URL is given where none belongs").exit()
    })
}

pub fn without_secrets(text: &str) -> String {
    SECRETS.iter().fold(text.into(), |text, secret| text.replace(secret, ""))
}

fn secrets_in(argument: &str) -> Vec<String> {
    let option = argument.split_once('=').filter(|(name, _)| name.starts_with('-'));
    let value = option.filter(|(name, _)| !name.contains(':')).map_or(argument, |it| it.1);
    let has_password = value.rsplit_once('@').is_some_and(|(user, _)| user.contains(':'));
    match has_password || value.contains("://") {
        true => ServiceUrl::from(value).hidden_parts(),
        false => Vec::new(),
    }
}
