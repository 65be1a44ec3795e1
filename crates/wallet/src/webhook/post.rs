//! The body of a post, with one payment or many.

use headwater_format::hash_of;
use serde::Serialize;

use crate::incoming::Incoming;

/// A batch ends with the payment that takes it past this, well within the 1 MiB that proxies often allow.
const BATCH_BYTES: usize = 768 << 10;

pub struct Post {
    pub id: String,
    pub body: Vec<u8>,
    /// Of payments.
    pub count: usize,
}

#[derive(Serialize)]
struct Event<'a> {
    r#type: &'static str,
    data: &'a Incoming,
}

fn write(body: &mut Vec<u8>, data: &Incoming) {
    serde_json::to_writer(body, &Event { r#type: data.event(), data }).expect("a vector takes all");
}

impl Post {
    pub fn of(payment: &Incoming) -> Self {
        let mut body = Vec::new();
        write(&mut body, payment);
        Self { id: payment.entry.to_string(), body, count: 1 }
    }

    /// Of the first few. Its id covers them all, so a receiver that skips an id which it has had loses none.
    pub fn batch(payments: &[Incoming]) -> Self {
        let (mut body, mut entries) = (Vec::from(r#"{"type":"batch","events":["#), Vec::new());
        for payment in payments {
            body.extend((!entries.is_empty()).then_some(b','));
            write(&mut body, payment);
            entries.push(payment.entry);
            if body.len() > BATCH_BYTES {
                break;
            }
        }
        body.extend(b"]}");
        Self { id: hash_of("webhook batch", &entries).to_string(), body, count: entries.len() }
    }
}
