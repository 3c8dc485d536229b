# A change of a rate refilled a firm's bucket repeatedly

Status: fixed

- **Found by** an independent review of [the gateway shards](../gateway-shards.md). No release had it.
- **Symptom.** For some milliseconds after `set-limits`, each login gave the firm another second of its rate.
- **Cause.** The shards follow the reference data separately, and each filled the shared bucket whenever its rate differed from the stored one.
- **Fix.** The bucket stores the version of its rate, and ignores an older one.
- **Test.** `refills_the_firm_bucket_once_while_a_gateway_still_has_the_earlier_rate` in `crates/lotus-gateway/src/throttle.rs`.
