# Repeated cancels got other orders' first cancels throttled

- **Found by** the independent test of the revisions area.
- **Symptom.** After 40 throttled replaces of each of 20 orders, each cancel was sent twice. Six orders stayed live.
- **Cause.** The connection had one credit for the ids of all chains, which a repeated cancel also spent.
- **Fix.** Each remembered replace records its first cancel, and only a later cancel is charged for its id.
- **Test.** `admits_a_first_cancel_after_repeated_cancels_of_other_orders` in crates/lotus-sim/src/tests/requests.rs.
