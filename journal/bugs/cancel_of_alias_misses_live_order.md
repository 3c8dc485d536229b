# Cancel of alias misses live order

Status: open

- **Found by** the cluster seeds 7003199, 7015917, 7019930, 7022610 at `45682ad7`.
- **Symptom.** A cancel that names the new id of a failed replace can get `UnknownOrder` while the order stays live. A replace that keeps its id creates no such alias.
- **Cause.** One cause is known: the gateway calls `record_absent_ids` when it delivers a report, after it has observed later ones. Whether that explains every seed is unknown.
- **Test.** `tests/known-issues/seeds/cancel_of_alias_misses_live_order.py`.
