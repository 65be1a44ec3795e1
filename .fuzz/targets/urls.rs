//! No configured URL causes a panic, and no part of its password is shown.
#![no_main]

// Taken by its path, so that the fuzzer need not build TLS.
#[path = "../../crates/http/src/url.rs"]
#[allow(dead_code)]
mod url;

use url::ServiceUrl;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let Ok(any) = text.parse::<ServiceUrl>();
    let _ = (any.to_string(), any.hidden_parts(), any.origin());

    // With a scheme in it, the text would begin another URL of a list.
    if !text.contains("://") {
        let Ok(secret) = format!("http://user:x{text}@localhost").parse::<ServiceUrl>();
        assert_eq!(secret.to_string(), "http://localhost");
    }
});
