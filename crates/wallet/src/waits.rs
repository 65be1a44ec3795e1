//! How long orders have waited for their endings, since the wallet's start.

use std::iter;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use serde::Serialize;

use crate::Time;

/// They double from 1 ms to over two minutes.
const BUCKETS: u32 = 18;

#[derive(Debug, Clone, Serialize)]
pub struct Waits {
    count: u64,
    sum_ms: u64,
    buckets: Vec<Bucket>,
}

/// With the orders that waited longer than the bucket before, and no longer than this.
#[derive(Debug, Clone, Serialize)]
struct Bucket {
    up_to_ms: u64,
    count: u64,
}

impl Default for Waits {
    fn default() -> Self {
        let buckets = (0..BUCKETS).map(|power| Bucket { up_to_ms: 1 << power, count: 0 });
        Self { count: 0, sum_ms: 0, buckets: buckets.collect() }
    }
}

impl Waits {
    pub fn add_ended(&mut self, arrivals_ms: &[u64], now: Time) {
        for wait_ms in arrivals_ms.iter().map(|it| now.0.saturating_sub(*it)) {
            (self.count, self.sum_ms) = (self.count + 1, self.sum_ms + wait_ms);
            if let Some(bucket) = self.buckets.iter_mut().find(|it| wait_ms <= it.up_to_ms) {
                bucket.count += 1;
            }
        }
    }
}

impl EncodeMetric for Waits {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let longer = self.count - self.buckets.iter().map(|it| it.count).sum::<u64>();
        let buckets = self.buckets.iter().map(|it| (it.up_to_ms as f64 / 1e3, it.count));
        let buckets = Vec::from_iter(buckets.chain(iter::once((f64::INFINITY, longer))));
        encoder.encode_histogram::<NoLabelSet>(self.sum_ms as f64 / 1e3, self.count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
