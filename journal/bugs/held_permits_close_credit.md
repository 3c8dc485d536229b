# One session's held requests closed a gateway's credit for all firms

Status: fixed

- **Found by** a review of [the credit](../admission-credit.md).
- **Symptom.** One firm has more unanswered requests than twice the limit, for example behind a slow replay. The gateway then refuses every firm's orders in that partition for as long as they keep sending.
- **Cause.** Only a response raises the limit, none was admitted, and each refusal renewed the limit's expiry.
- **Fix.** A refusal only marks the limit as reached, and the next response renews it. Without a response it ends after four deadlines.
- **Test.** `admits_other_firms_although_one_holds_permits_beyond_the_limit` in `crates/lotus-gateway/src/window/tests.rs`.
