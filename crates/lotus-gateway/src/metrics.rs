//! What a gateway counts. Every request and every outcome passes through exactly one gateway.

use lotus_runtime::{Counter, CounterFamily, Histogram, Metrics};
use lotus_types::RefuseReason;

const REQUESTS: CounterFamily =
    CounterFamily { name: "requests", label: "lane", help: "Requests that members have sent" };
const RESPONSES: CounterFamily =
    CounterFamily { name: "responses", label: "outcome", help: "Outcomes other than refusals" };
const REFUSALS: CounterFamily =
    CounterFamily { name: "refusals", label: "reason", help: "Requests that were not sequenced" };

pub(super) struct GatewayMetrics {
    /// From a request's earliest possible arrival to the delivery of its report.
    pub response_latency: Histogram,
    pub invalid_count: Counter,
    request_counts: [Counter; 2],
    report_counts: [Counter; 2],
    refusal_counts: [Counter; 7],
}

impl GatewayMetrics {
    pub fn new(metrics: &Metrics) -> Self {
        let reasons = [
            "deadline_expired",
            "overloaded",
            "unavailable",
            "throttled",
            "overtaken",
            "insufficient_credit",
            "ambiguous_order_id",
        ];
        Self {
            response_latency: metrics.register_stage("response"),
            invalid_count: metrics.register_counter(&RESPONSES, "invalid"),
            request_counts: ["order", "cancel"]
                .map(|lane| metrics.register_counter(&REQUESTS, lane)),
            report_counts: ["accepted", "rejected"]
                .map(|outcome| metrics.register_counter(&RESPONSES, outcome)),
            refusal_counts: reasons.map(|reason| metrics.register_counter(&REFUSALS, reason)),
        }
    }

    #[inline]
    pub fn count_request(&self, is_cancel: bool) {
        self.request_counts[usize::from(is_cancel)].increment();
    }

    #[inline]
    pub fn count_report(&self, is_rejected: bool) {
        self.report_counts[usize::from(is_rejected)].increment();
    }

    pub fn count_refusal(&self, reason: RefuseReason) {
        let [expired, overloaded, unavailable, throttled, overtaken, no_credit, ambiguous] =
            &self.refusal_counts;
        let counter = match reason {
            RefuseReason::DeadlineExpired => expired,
            RefuseReason::Overloaded => overloaded,
            RefuseReason::Unavailable => unavailable,
            RefuseReason::Throttled => throttled,
            RefuseReason::Overtaken => overtaken,
            RefuseReason::InsufficientCredit => no_credit,
            RefuseReason::AmbiguousOrderId => ambiguous,
        };
        counter.increment();
    }
}
