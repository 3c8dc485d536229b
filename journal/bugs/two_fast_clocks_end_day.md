# Two fast clocks among six nodes ended the day

- **Found by:** the independent test of the admitted area.
- **Symptom:** with two clocks a week ahead, all day orders expired, and the schedule stayed closed afterwards.
- **Cause:** a leader bounded its clock only by the group's two other voters.
- **Fix:** the bound is the lower median of all members' clocks. For 3 s after a start, clocks that are not yet known
  count as early. Holding transitions after a jump was rejected, because a real outage looks the same. It costs one
  selection among the members per log entry. A wrong majority of the clocks that a node has heard
  [can still prevail](wrong_clocks_prevail_after_restart.md).
- **Test:** `keeps_the_day_when_two_replicas_among_six_nodes_have_fast_clocks` in `lotus-sim`.
