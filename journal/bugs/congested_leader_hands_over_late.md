# A leader behind a backlog keeps its partitions for seconds

Status: fixed

- **Found by** the independent test of the overload area.
- **Symptom.** A leader whose link to its peers is too slow for its load keeps its partitions for up to 10 s, in which they refuse orders and hold cancels.
- **Cause.** Bytes keep arriving, so the standbys neither suspected the leader nor found it late. Its own hand-over needs prompt acknowledgements, which the backlog prevents.
  It also stopped being degraded whenever its round trips took longer than 2.5 heartbeats.
- **Fix.** The standbys [find such a leader late](../network-congestion.md#a-link-that-has-lost-its-bandwidth), and elect a successor. The script's outage fell from 5.5 to 0.4 s.
- **Test.** `replaces_a_leader_whose_output_has_lost_most_of_its_bandwidth` in `crates/lotus-sim/src/tests/congestion.rs`.
