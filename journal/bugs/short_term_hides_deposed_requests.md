# A forced recovery executed refused orders if the successor's term was short

- **Found by** the independent test of the recovery fixes.
- **Symptom.** A leader was cut off and stored orders alone. Its successor handed over within 500 ms, and the orders were refused. A later forced recovery from the first leader filled some of them, although other nodes had heard of the later terms.
- **Cause.** A log kept only the start of its last term, and the gossip sampled it once per `election_timeout`. It missed a term between two samples, and one whose first entry committed only in the next term. The evidence then began after the first replaced entries.
- **Fix.** A log keeps the starts of its last 16 terms, and the gossip takes every committed one. A clean stop records them too, because the next start does not read archived entries.
  - A start is evidence only if the regular protocol has committed that very entry, so no request that may have committed is discarded. An append that replaces entries removes their starts. A catch-up that skips entries removes the uncommitted ones. Starts of an earlier fork than the commit position's, or above the unforced commit, are not reported, because an override may have committed them.
  - Cost: none in formats or messages. Short terms now count among the 16.
  - A start is still lost if every replica that has it archives it and is killed before the next sample. No node has then heard of that term, which is the open case of [the first bug](forced_recovery_executes_refused_order.md).
- **Test.** `discards_the_requests_of_a_deposed_leader_whose_successor_hands_over_at_once` in `lotus-sim`, and the three tests of term starts in `crates/lotus-replication/src/log.rs`.
