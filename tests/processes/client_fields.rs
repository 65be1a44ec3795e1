//! Every field of a reply in the OpenAPI files reaches the Rust client's caller.
//!
//! A member's replies arrive in the types that the member writes them from, which `api::openapi`
//! holds against the file. A wallet's have types of their own, so this reads samples into those.

use std::collections::BTreeSet;

use headwater_client::api::ErrorBody;
use headwater_client::service::*;
use headwater_format::{Address, SecretKey};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// A value with every field. `pick` chooses among alternatives.
fn sample(spec: &Value, schema: &Value, name: &str, pick: usize) -> Value {
    let key = SecretKey::from_seed([1; 32]).public();
    if let Some(target) = schema["$ref"].as_str() {
        return match target.rsplit('/').next().unwrap() {
            "Address" => json!(Address::owner_only(key)),
            "Hash" | "Bytes32" => json!(key),
            _ => sample(spec, spec.pointer(&target[1..]).unwrap(), name, pick),
        };
    }
    if let Some(all) = schema["oneOf"].as_array() {
        let filled = Vec::from_iter(all.iter().filter(|it| it["type"] != "null"));
        return sample(spec, filled[pick % filled.len()], name, pick);
    }
    if let Some(words) = schema["enum"].as_array() {
        return words[0].clone();
    }
    let inner = |schema, name| sample(spec, schema, name, pick);
    match (schema["type"].as_str().or(schema["type"][0].as_str()), &schema["properties"]) {
        (_, Value::Object(all)) => all.iter().map(|(name, it)| (name, inner(it, name))).collect(),
        (Some("object"), _) => json!({ "any": inner(&schema["additionalProperties"], name) }),
        (Some("array"), _) => json!([inner(&schema["items"], name)]),
        (Some("boolean"), _) => json!(true),
        (Some("integer" | "number"), _) => json!(1),
        _ if name == "key" => json!(key),
        _ => json!("11"),
    }
}

/// The JSON pointers of all that is no object and no list.
fn leaves(value: &Value, at: &str) -> Vec<String> {
    match value {
        Value::Object(all) => {
            all.iter().flat_map(|(name, it)| leaves(it, &format!("{at}/{name}"))).collect()
        }
        Value::Array(all) => leaves(&all[0], &format!("{at}/0")),
        _ => vec![at.into()],
    }
}

/// The fields in which junk makes no difference to a `T`.
fn dropped<T: DeserializeOwned + PartialEq>(spec: &Value, schema: &Value) -> BTreeSet<String> {
    let mut dropped = BTreeSet::new();
    for pick in 0..2 {
        let whole = sample(spec, schema, "", pick);
        let read = T::deserialize(&whole).unwrap_or_else(|why| panic!("{why}: {whole}"));
        dropped.extend(leaves(&whole, "").into_iter().filter(|leaf| {
            let mut spoilt = whole.clone();
            *spoilt.pointer_mut(leaf).unwrap() = json!([[]]);
            T::deserialize(&spoilt).is_ok_and(|it| it == read)
        }));
    }
    dropped
}

#[test]
fn an_error_has_all_its_fields() {
    for text in
        [include_str!("../../docs/openapi.yaml"), include_str!("../../docs/wallet-openapi.yaml")]
    {
        let spec: Value = serde_saphyr::from_str(text).unwrap();
        assert_eq!(
            dropped::<ErrorBody>(&spec, &spec["components"]["schemas"]["ErrorBody"]),
            [].into()
        );
    }
}

#[test]
fn each_call_to_a_wallet_gives_all_fields_of_its_reply() {
    #[derive(PartialEq, Deserialize)]
    struct Batch {
        payments: Vec<BatchItem>,
    }
    let spec: Value =
        serde_saphyr::from_str(include_str!("../../docs/wallet-openapi.yaml")).unwrap();
    let calls: Value =
        serde_json::from_str(include_str!("../../clients/cases/fields.json")).unwrap();
    let no_call = calls["wallet-openapi.yaml"]["no_call"].as_array().unwrap();
    let paths = spec["paths"].as_object().unwrap().values();
    let mut lost = Vec::new();
    for operation in paths.flat_map(|it| it.as_object().unwrap().values()) {
        if no_call.contains(&operation["operationId"]) {
            continue;
        }
        let schema = &operation["responses"]["200"]["content"]["application/json"]["schema"];
        let name = schema["$ref"].as_str().unwrap().rsplit('/').next().unwrap();
        let find = match name {
            "Payment" => dropped::<Report>,
            "Payments" => dropped::<Page<Report>>,
            "BatchReport" => dropped::<Batch>,
            "IncomingPage" => dropped::<Page<Incoming>>,
            "Statement" => dropped::<Page<StatementLine>>,
            "Balances" => dropped::<Balances>,
            "Offers" => dropped::<Offers>,
            "SubAccounts" => dropped::<SubAccounts>,
            "SubAccount" => dropped::<SubAccount>,
            "Token" => dropped::<SubAccountToken>,
            "Status" => dropped::<WalletStatus>,
            other => panic!("name the type that takes a {other}"),
        };
        lost.extend(find(&spec, schema).into_iter().map(|field| format!("{name}{field}")));
    }
    assert_eq!(lost, [""; 0]);
}
