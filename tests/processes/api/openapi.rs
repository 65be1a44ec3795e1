//! Holds docs/openapi.yaml against a running member.

use std::collections::BTreeSet;

use headwater_files::fingerprint;
use headwater_format::{Address, Output, SecretKey, encode};
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::{Net, member, spec, text};

pub struct Checker {
    pub spec: Value,
    http: reqwest::Client,
    url: String,
    token: String,
}

impl Checker {
    pub fn new(net: &Net) -> Self {
        let plan = net.plan().member(member(0));
        Self::of(include_str!("../../../docs/openapi.yaml"), plan.api_url(), plan.token.clone())
    }

    pub fn of(yaml: &str, url: String, token: String) -> Self {
        let mut spec: Value = serde_saphyr::from_str(yaml).unwrap();
        // Clients must allow new fields, but none may be missing from the file.
        for schema in spec["components"]["schemas"].as_object_mut().unwrap().values_mut() {
            if schema["type"] == "object" {
                schema["additionalProperties"] = false.into();
            }
        }
        let http = headwater_http::client_builder(&url, None).unwrap().build().unwrap();
        Self { spec, http, url, token }
    }

    #[track_caller]
    fn validate(&self, schema: &Value, value: &Value) {
        let whole = json!({ "allOf": [schema], "components": self.spec["components"] });
        if let Err(error) = jsonschema::draft202012::validate(&whole, value) {
            panic!("{value} is not a {schema}: {error}");
        }
    }

    pub async fn send(
        &self,
        method: Method,
        path: &str,
        token: &str,
        body: String,
    ) -> (u16, String) {
        let request = self.http.request(method, format!("{}{path}", self.url));
        let response = request.bearer_auth(token).body(body).send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    }

    #[track_caller]
    pub fn assert_error(&self, (status, body): (u16, String), expected: (u16, &str)) {
        let body: Value = serde_json::from_str(&body).unwrap();
        self.validate(&json!({ "$ref": "#/components/schemas/ErrorBody" }), &body);
        assert_eq!((status, text(&body["error"]["code"])), expected, "{body}");
    }

    /// Calls the operation of `template` that takes such a body at `path`, and checks both bodies against it.
    pub async fn call(&self, template: &str, path: &str, body: &Value) -> Value {
        let operations = self.spec["paths"][template].as_object().unwrap().iter();
        let fits = |(_, it): &(_, &Value)| it["requestBody"].is_null() == body.is_null();
        let (method, operation) = operations.max_by_key(fits).unwrap();
        let method: Method = method.to_uppercase().parse().unwrap();
        let schema = |of: &Value| of["content"]["application/json"]["schema"].clone();
        if !body.is_null() {
            self.validate(&schema(&operation["requestBody"]), body);
        }
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let anonymous = self.send(method.clone(), path, "", body.clone()).await;
        if operation["security"] == json!([]) {
            assert_eq!(anonymous.0, 200);
        } else {
            self.assert_error(anonymous, (401, "unauthorized"));
        }
        let (status, reply) = self.send(method, path, &self.token, body).await;
        assert_eq!(status, 200, "{path}: {reply}");
        let expected = schema(&operation["responses"]["200"]);
        if expected.is_null() {
            return reply.into();
        }
        let reply = serde_json::from_str(&reply).unwrap();
        self.validate(&expected, &reply);
        reply
    }
}

#[tokio::test]
async fn every_path_answers_as_the_openapi_file_says() {
    let net = Net::funded(spec(2)).await;
    let (checker, own) = (Checker::new(&net), net.address(member(0)));
    let outsider = Address::owner_only(SecretKey::from_seed([3; 32]).public());
    net.pay(member(0), Output { to_main_ledger: true, ..Output::new(7, own) }).await.unwrap();
    let transfer = net.prepare(member(0), Output::new(5, outsider)).await.unwrap();
    let hex: String = encode(&transfer).iter().map(|byte| format!("{byte:02x}")).collect();
    let answer =
        checker.call("/v1/transfers", "/v1/transfers?wait_ms=60000", &json!(transfer)).await;
    assert_eq!((text(&answer["outcome"]), &answer["id"]), ("saved", &json!(transfer.id())));
    assert_eq!(
        checker.call("/v1/transfers", "/v1/transfers", &json!({ "hex": hex })).await,
        answer
    );
    let feed = checker.call("/v1/payments", "/v1/payments", &Value::Null).await;
    let items = feed["payments"].as_array().unwrap();
    assert_eq!(items.iter().map(|item| text(&item["kind"])).collect::<BTreeSet<_>>().len(), 5);

    let paths = checker.spec["paths"].as_object().unwrap();
    for template in paths.keys().filter(|path| paths[*path].get("get").is_some()) {
        let id = if template.contains("deposits") { &items[0]["id"] } else { &answer["id"] };
        let path = (template.replace("{id}", text(id)).replace("{number}", "0"))
            .replace("{address}", &own.to_string())
            .replace("{owner}", &outsider.owner.to_string());
        if path == "/v1/stream" {
            let plain = checker.send(Method::GET, &path, &checker.token, String::new()).await;
            checker.assert_error(plain, (400, "bad_request"));
            continue;
        }
        let path = match template.as_str() {
            "/v1/addresses/{address}/origins" => {
                format!("{path}?entries={}", text(&items[0]["entry"]))
            }
            "/v1/mentions" => {
                format!("{path}?address={outsider}&after=0&last={}", answer["snapshot"])
            }
            "/v1/excerpts" => format!("{path}?snapshots=1"),
            _ => path,
        };
        let reply = checker.call(template, &path, &Value::Null).await;
        match template.as_str() {
            "/metrics" => {
                for line in
                    ["answers_total{outcome=\"saved\"} 3", "save_seconds_count 3", "entries 3"]
                {
                    let head = fingerprint(net.plan().manifests[0].head_id());
                    let unlabelled = text(&reply).replace(&format!("{{head=\"{head}\"}}"), "");
                    let unlabelled = unlabelled.replace(&format!("head=\"{head}\","), "");
                    assert!(
                        unlabelled.len() < text(&reply).len()
                            && unlabelled.contains(&format!("\nheadwater_{line}")),
                        "{line}: {reply}"
                    );
                }
            }
            "/v1/deposits/{id}" => assert_eq!(reply["stage"], "credited"),
            "/v1/owners/{owner}/page" => assert_eq!(reply["page"]["owners"][0]["total"], "5"),
            _ => {}
        }
    }

    let confirm = json!({ "confirm": net.plan().manifests[0].head_id() });
    let (first, funds) = (&net.plan().manifests[0], &net.plan().member(member(0)).funds_key);
    let stayers = headwater_format::Stayers::without(first, &[]);
    let stay = json!({ "order": headwater_client::api::StayOrder::new(first, stayers, funds) });
    let orders = [
        ("postpone", json!({ "blocks": 9 })),
        ("end", confirm.clone()),
        ("stay", stay),
        ("close", confirm),
    ];
    let posts = paths.values().filter(|path| path.get("post").is_some());
    let for_groups = [("hand-over", json!({})), ("retire", json!({ "node": "c" }))];
    assert_eq!(posts.count(), orders.len() + for_groups.len() + 3, "every POST is tried");
    let mut manifest = net.plan().manifests[0].amended();
    manifest.terms.min_deposit += 1;
    let approval = json!({ "manifest": manifest, "most_owned": { "0": "5" } });
    checker.call("/v1/head/approve", "/v1/head/approve", &approval).await;
    let status = checker.call("/v1/status", "/v1/status", &Value::Null).await;
    assert_eq!(status["amendment"]["step"], "approving");
    checker.call("/v1/head/take-back", "/v1/head/take-back", &Value::Null).await;
    for (order, body) in for_groups {
        let path = format!("/v1/group/{order}");
        let reply = checker.send(Method::POST, &path, &checker.token, body.to_string()).await;
        checker.assert_error(reply, (409, "conflict"));
    }
    for (order, body) in orders {
        let path = format!("/v1/head/{order}");
        checker.call(&path, &path, &body).await;
    }
}

#[tokio::test]
async fn every_mistake_gets_a_json_error_with_its_code() {
    let net = Net::funded(spec(2)).await;
    let (checker, own) = (Checker::new(&net), net.address(member(0)).to_string());
    let mistyped =
        format!("{}{}", &own[..own.len() - 1], if own.ends_with('q') { 'p' } else { 'q' });
    let (bad, zeros) = ((400, "bad_request"), "0".repeat(64));
    for (path, expected) in [
        ("/v2/status".to_owned(), (404, "not_found")),
        ("/v1/transfers".to_owned(), (405, "method_not_allowed")),
        ("/v1/transfers/abc".to_owned(), bad),
        ("/v1/transfers/%ff".to_owned(), bad),
        (format!("/v1/transfers/{zeros}/receipt"), (404, "not_saved")),
        (format!("/v1/addresses/{mistyped}/balance"), bad),
        (format!("/v1/addresses/{own}/entries?limit=0"), bad),
        (format!("/v1/addresses/{own}/entries?limt=5"), bad),
        (format!("/v1/addresses/{own}/payments?from=yesterday"), bad),
        ("/v1/snapshots?wait_ms=60001".to_owned(), bad),
        ("/v1/snapshots/-1".to_owned(), bad),
        (format!("/v1/snapshots/{}", u64::MAX), (404, "not_saved")),
        ("/v1/withdrawals/0".to_owned(), (404, "not_saved")),
    ] {
        let reply = checker.send(Method::GET, &path, &checker.token, String::new()).await;
        checker.assert_error(reply, expected);
    }
    for (path, body, expected) in [
        ("/v1/transfers", "", bad),
        ("/v1/transfers", "{\"hex\": \"xyz\"}", bad),
        ("/v1/transfers", "{\"body\": 1", bad),
        ("/v1/transfers", &" ".repeat(256 * 1024 + 1), (413, "too_large")),
        ("/v1/head/close", "", (400, "confirmation_needed")),
        ("/v1/head/end", &json!({ "confirm": zeros }).to_string(), (400, "confirmation_needed")),
        ("/v1/head/postpone", &json!({ "blocks": u64::MAX }).to_string(), bad),
    ] {
        let reply = checker.send(Method::POST, path, &checker.token, body.into()).await;
        checker.assert_error(reply, expected);
    }
    let (max, null) = (u64::MAX, Value::Null);
    checker.call("/v1/payments", &format!("/v1/payments?from={max}&wait_ms=1"), &null).await;
    let foreign = format!("/v1/payments?from={max}.{max}&wait_ms=1");
    let reply = checker.send(Method::GET, &foreign, &checker.token, String::new()).await;
    checker.assert_error(reply, (409, "conflict"));
    let last = headwater_client::api::HeadMark::of(net.plan().manifests[0].head_id()).put_on(max);
    for from in [format!("1.{last}"), format!("{max}.{last}"), format!("{max}.n{last}")] {
        checker.call("/v1/payments", &format!("/v1/payments?from={from}&wait_ms=1"), &null).await;
    }
    let never_given = format!("/v1/payments?from=1.n{last}");
    let reply = checker.send(Method::GET, &never_given, &checker.token, String::new()).await;
    checker.assert_error(reply, bad);
    let entries = format!("/v1/addresses/{own}/entries?after={max}");
    checker.call("/v1/addresses/{address}/entries", &entries, &null).await;
    net.send(0, 1, 1).await;
}
