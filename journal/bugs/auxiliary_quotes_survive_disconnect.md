# Cancel on disconnect left the quotes of an auxiliary login

- **Found by:** the independent test of the controls area.
- **Symptom:** Such quotes rested in each partition in which the session had had no protected order.
- **Cause:** An auxiliary login turned the policy off there.
- **Fix:** From rules version 5 it keeps the last ordinary login's policy, also for a session that has sent the partition nothing. Letting a `Disconnect` consume the policy was rejected: a partition without orders logs none, so partitions would again differ. Cost: after the grace period, such a quote lasts only until the leader's next scan, at most 20 s.
- **Test:** `covers_an_auxiliary_quote_without_an_earlier_order_from_rules_version_5` in `crates/lotus-ledger/src/tests/format_3.rs`.
