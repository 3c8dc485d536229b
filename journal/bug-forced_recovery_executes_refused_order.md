# A forced recovery from a deposed leader executes refused orders

Status: open

- **Found by** the independent test of the connectors area.
- **Symptom.** A leader was cut off and stored orders alone, and its successor refused them. Later the two other disks were lost. The forced recovery committed the first leader's tail, and the orders traded.
- **Cause.** An override keeps the survivor's whole log.
- **Fix.** None was built. Take two runs that differ only in whether the leader's last append reached a standby before the cut. In one the successor acknowledges those orders, and in the other it refuses them. The survivor's disk is the same. Keeping the tail breaks P4 in the second run. Dropping it loses, in the first, acknowledged orders that a reachable replica holds, which the manual promises to keep.
  - A rule can therefore only choose which promise to break. Voiding the tail needs a ledger command, and must spare an override with a majority of intact disks, which loses nothing today.
  - This argument covers only the survivor's disk. A node without a replica may still know a position that the successor committed. The survivor's entries from that index on were never committed, and could be voided. That partial fix is untried: it misses the entries below the index, and a node keeps only the highest position, which soon passes the tail.
  - Until then, let a deposed leader rejoin as soon as possible, which discards its tail.
- **Test.** `tests/known-issues/connectors/forced_recovery_executes_refused_order.py` is expected to fail.
