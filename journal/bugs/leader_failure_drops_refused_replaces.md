# A leader's failure dropped the refused replaces of an ended connection

Status: fixed

- **Found by** the independent test of the fix of [`restart_ends_aliases`](restart_ends_aliases.md).
- **Symptom.** A connection ended while its partition's leader hung. Seconds later, the restarted client's cancel of a refused replace's new id got `UnknownOrder`, although the first gateway was healthy.
- **Cause.** The gateway forgot the replaces once it had written them to a stream, and the message had no answer.
- **Fix.** The partition confirms the command when it applies it. Until then the gateway repeats it on each new stream, for up to 1,024 connections. A repetition can only make a cancel ambiguous.
- **What remains** of the earlier bug: a cancel at another gateway can reach a recovering partition first, and cannot wait for a gateway that may have failed.
- **Test.** `refuses_a_restarted_clients_cancel_of_a_replace_whose_connection_has_ended_in_a_failover` in `crates/lotus-sim/src/tests/requests.rs`.
