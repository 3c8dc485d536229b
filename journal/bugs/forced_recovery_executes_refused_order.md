# A forced recovery from a deposed leader executes refused orders

Status: open with `--unconfirmed keep` and no evidence; no fix exists

- **Found by** the independent test of the connectors area.
- **Symptom.** A leader was cut off and stored orders alone, and its successor refused them. Later the two other disks were lost. The forced recovery committed the first leader's tail, and the orders traded.
- **Cause.** An override keeps the survivor's whole log.
- **Fix with evidence.** The requests are discarded wherever another node has heard of the successor, which a cluster of over three nodes learns within seconds.
  - Each node gossips and stores the committed first entry of each partition's last 16 terms, and [those that an absent replica needs](many_terms_hide_deposed_requests.md). Terms never decrease along the committed log, so an entry of an earlier term at that index was never committed, nor was any after it. The survivor's entries before that index are in the successor's log too, and keep their effect.
  - The leader that logs the generation adds `DiscardRequests` for those entries, and the ledger ignores their member requests. Other commands keep their effect, because archiving and the renumbering depend on them. Truncating the log instead would need a Raft log that shrinks without an append, on each forced replica.
  - Evidence counts only within one fork, above the survivor's known commit, and for entries that no generation has published. The discard belongs to one generation, so a repeated proposal changes nothing.
  - The highest committed position, which nodes already kept, does not suffice: it passes the tail with the successor's first requests.
  - Cost: one more gossip message per partition, a new command, and one more list in the snapshots and amendments of format 3. If two old disks had elected a leader unnoticed and were then lost too, their history would count against the survivor's unconfirmed tail.
  - The tests of renumbering asserted that the refused order executes. They now run without this evidence, and are otherwise unchanged. The operator's sequences and the interrupted recoveries also run with it.
- **Fix without evidence.** No other node survives with the evidence, as in a cluster of three. Take two runs that differ only in whether the leader's last append reached a standby before the cut. In one the successor acknowledges those orders, and in the other it refuses them. Every surviving disk is the same. Keeping the tail breaks P4 in the second run. Dropping it loses, in the first, acknowledged orders that a reachable replica holds, which the manual promises to keep. So the leader starts no generation until the operator has chosen, and `force-recovery` first writes the requests to a file ([design](../recovery-identity.md)).
- **No rule decides it.** In those two runs the survivor gets no message after the cut, whatever the protocol, so its disk, memory and clock are equal. The successor must answer in both, because one lost replica may not stop trading, and it cannot acknowledge orders that it never received. So one run needs `keep` and the other `discard`. Only the members know which; with `keep` in the second run, refused orders trade.
- **Test.** `discards_the_requests_of_a_deposed_leader_that_its_successor_has_replaced` and `keeps_the_requests_of_a_deposed_leader_that_its_successor_has_committed` in `lotus-sim`. Without evidence: `awaits_the_operator_for_the_requests_of_a_deposed_leader_whose_successor_is_unknown` there, and `lists_the_unconfirmed_requests_of_a_survivor_and_requires_a_choice` on real processes.
