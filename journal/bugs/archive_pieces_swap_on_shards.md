# A replica stores a peer's entries in the wrong order

Status: fixed

- **Found by** `scripts/fault-check` at its default load on a busy host, after a drain.
- **Symptom.** The returning replica stopped, because its digest differed from the leader's. Its archive had two adjacent runs of about 500 entries exchanged, under valid checksums. In history before its last snapshot, the same fault would have passed the digests: the replica would have replayed wrong reports, and passed them on to backups and later replicas.
- **Cause.** The source sent the first queued piece whose link had capacity, and tested that again for each piece. On a shard other than 0, the capacity includes a channel that another thread drains. If it did so between two tests, the second piece passed the first. Pieces had no position, so the receiver numbered their entries in the order of arrival.
- **Why no simulation found it.** The simulator runs a shard's turn atomically, so a value of another shard never changes within one. The fault check first saw it only as a node that never became ready.
- **Fix.** Each receiver is tested once. A piece also carries its index, and a chunk whose pieces arrive in any other order is requested again. No release had shards, so no released data is affected.
- **Tests.** `sends_no_piece_before_an_earlier_one_when_the_link_drains_meanwhile` in `crates/lotus-replication/src/archiver.rs`, and `stores_a_chunk_only_if_its_pieces_arrive_in_order` in `consensus/tests.rs`.
