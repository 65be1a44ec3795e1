//! Says what a manifest changes of the one before it.

use anyhow::{Context, Result};
use headwater_format::{HeadAsset, Manifest, MemberKeys};
use serde_json::json;

use crate::output::Output;

pub fn show(new: &Manifest, out: Output) -> Result<()> {
    let before = new.edition().checked_sub(1).context("that is a head's first manifest")?;
    let old = new.through(before);
    new.may_replace(&old).context("it cannot replace the manifest before it")?;
    let changes = [members(&old, new), terms(&old, new), assets(&old, new)].concat();
    let [fingerprint, replaces] = [new, &old].map(|it| it.hash().fingerprint());
    let (head, edition) = (new.head_id(), new.edition());
    let listed: String = changes.iter().map(|change| format!("change       {change}\n")).collect();
    out.result(
        &json!({ "fingerprint": fingerprint, "head": head, "edition": edition, "replaces": replaces, "changes": changes }),
        format_args!(
            "fingerprint  {fingerprint}\nhead         {head}\nreplaces     {replaces}\n{listed}\
             Compare the whole fingerprint with every other firm, and then run `headwater amend approve`."
        ),
    );
    Ok(())
}

fn members(old: &Manifest, new: &Manifest) -> Vec<String> {
    let mut changes = Vec::new();
    for (was, funds) in old.funds_keys().iter().enumerate() {
        match new.member_funded_by(funds) {
            None => changes.push(format!("member {was} leaves; its funds key is {funds}")),
            Some(now) if now != was => changes.push(format!("member {was} becomes member {now}")),
            Some(_) => {}
        }
    }
    for (member, card) in new.members.iter().enumerate().filter(|it| !old.members.contains(it.1)) {
        let MemberKeys { head, fuel, funds } = card.keys;
        let keys = format!("the head key {head} and the fuel key {fuel}");
        changes.push(match old.member_funded_by(&funds) {
            None => format!("a firm joins as member {member}, with the funds key {funds}, {keys}"),
            Some(was) => format!("member {was} gets {keys}"),
        });
    }
    changes
}

fn terms(old: &Manifest, new: &Manifest) -> Vec<String> {
    let (before, after) = (json!(old.terms), json!(new.terms));
    let changed = after.as_object().into_iter().flatten().filter(|it| before[it.0] != *it.1);
    let describe = |(name, value): (&String, _)| {
        format!("{} goes from {} to {value}", name.replace('_', "-"), before[name]).replace('"', "")
    };
    let fuel: u64 = headwater_guard::fuel_plan(&new.terms).iter().sum();
    let advice =
        format!("so every fuel key, and every watchtower's, should have {fuel} before you approve");
    changed
        .map(describe)
        .chain((new.terms.dispute_fee > old.terms.dispute_fee).then_some(advice))
        .collect()
}

fn assets(old: &Manifest, new: &Manifest) -> Vec<String> {
    let describe = |HeadAsset { unit, min_deposit }: &HeadAsset| {
        format!("the head takes {}, in deposits of at least {}", unit.code, unit.show(*min_deposit))
    };
    new.assets.iter().filter(|it| !old.assets.contains(it)).map(describe).collect()
}
