//! Writes `vectors/lies.json`, and holds this library to it. Python and TypeScript run the same file.

#![recursion_limit = "256"]

mod chains;
mod members;
mod proofs;
mod scripted;

use std::collections::BTreeMap;
use std::path::Path;

use headwater_format::Manifest;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Lies {
    manifests: BTreeMap<String, Manifest>,
    proofs: Vec<proofs::Case>,
    members: Vec<members::Case>,
}

fn lies() -> Lies {
    Lies { manifests: chains::manifests(), proofs: proofs::cases(), members: members::cases() }
}

#[test]
fn the_file_of_lies_is_what_the_code_gives() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/lies.json");
    let text = format!("{:#}\n", serde_json::to_value(lies()).unwrap());
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    let is_same = std::fs::read_to_string(path).unwrap() == text;
    assert!(is_same, "vectors/lies.json differs; see vectors/README.md");
}

#[test]
fn each_proof_gets_its_verdict() {
    let Lies { manifests, proofs, .. } = lies();
    let story = || {
        let wrong = proofs.iter().filter(|it| it.flaw(&manifests[&it.manifest]) != it.error);
        assert_eq!(Vec::from_iter(wrong.map(|it| &it.name)), [""; 0]);
    };
    story();
    for rule in ["holds-vouch-by-number", "versions-may-fall"] {
        assert_eq!(headwater_mutants::with_mutant(rule, story), None, "{rule}");
    }
}

#[tokio::test]
async fn a_client_believes_just_the_members_that_prove_their_word() {
    let (Lies { manifests, members, .. }, mut wrong) = (lies(), Vec::new());
    for case in &members {
        let manifest = case.manifest.as_ref().map(|it| &manifests[it]);
        let outcome = scripted::ask(case, manifest, false).await;
        if outcome.is_ok() != case.is_believed {
            wrong.push((&case.name, outcome));
        }
    }
    assert_eq!(wrong, []);
}

#[tokio::test]
async fn a_rate_limit_only_slows_a_proof() {
    let Lies { manifests, members, .. } = lies();
    for case in members.iter().filter(|it| it.is_believed) {
        let manifest = case.manifest.as_ref().map(|it| &manifests[it]);
        assert_eq!(scripted::ask(case, manifest, true).await, Ok(()), "{}", case.name);
    }
}
