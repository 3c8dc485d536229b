# The tail of a FIX mass status was repeated as a complete list

- **Found by** the independent test of the FIX area.
- **Symptom.** After a failover, 905 of 5,000 orders arrived again, followed by 912=Y.
- **Cause.** The confirmed position was noted inside the list.
- **Fix.** A position stops before the first report of every incomplete list, in all partitions. Suppressing the
  tail by message number was rejected, because a stored rewind owes those reports.
- **Test.** `confirms_no_position_inside_a_list` in crates/lotus-fix/tests/acceptor/rewinds.rs.
