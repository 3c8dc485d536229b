# Throttled replaces got their orders' cancels throttled

- **Found by** the independent test of the sessions area.
- **Symptom.** After 40 mostly throttled replaces of each of 20 orders, 16 cancels got `Throttled`.
- **Cause.** The ids of a long chain were charged to the rate that the replaces had just exhausted.
- **Fix.** Each replace pays for one id, so only repeated cancels of a long chain are charged.
- **Test.** `admits_the_cancels_of_long_chains_of_throttled_replaces` in crates/lotus-sim/src/tests/requests.rs.
