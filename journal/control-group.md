# The control group: results in the log, state by gossip

## Problem

The node list, the placement and live reference data need one authority. Every node needs them in order to
start, trade and fail over, and must be able to do so while that authority has no quorum.

## Options

Only the chosen one was built.

- Every node as a Raft learner. The leader would track up to 128 followers, and a restarted node would
  learn nothing without a leader.
- Commands in the log, and the log index as the version. During a rolling upgrade two releases would have
  to evaluate every command identically. After a forced recovery the log can be shorter than the version
  that other nodes have applied, so indexes would be reused for other changes. Padding the log does not
  close that hole, because the new leader's own empty entry already takes a lost index.
- Chosen: the leader evaluates one change at a time and logs the resulting records, with a version that is
  independent of the index. Any node serves "the records after version V". A forced recovery then continues
  from the newest state of any reachable node; a test wipes all voters and loses no record.

## Details that mattered

- A page of changes omits keys that a later version overwrote, so a prefix of a transfer can show half of
  an atomic write. Pages are applied together after the last.
- The result of a submission is itself a record, one per node. It arrives with the effects, which gives
  read-your-writes, and a compare-and-set on it makes retransmissions harmless without a session table.
- A node whose state file is damaged has replicas that its layout does not list. Deleting them would turn
  one bad file into a wiped disk, so a node deletes nothing until a write of its own has committed.
- At first the lower id always dialed. In a test that replaced all three founders and then wiped the oldest
  remaining node, that node knew no living peer and nobody dialed it. A node that joined now dials all
  earlier ones, and an authenticated dialer is accepted before the layout lists it.
- A replaced machine gets a new id. With the old id, the old machine could return and vote beside it.
- A rolling restart makes the node execute itself again. Exiting would depend on a service manager, which
  a local cluster does not have.

## Compaction

The log grew by a whole layout with every move, and a voter read all of it at each start. Voters now write the records as an archive
snapshot every 256 entries and declare the rest expired, so the partitions' catch-up, repair and removal of files apply unchanged.

- The snapshot holds the node's current records, which gossip may have advanced beyond the entry. Any later state is as good, so no
  second copy of the state is kept for an exact one.
- Using the file `state` as the snapshot was rejected. It is written lazily and counts as empty when damaged, so a voter could vote
  without holding what the log had dropped.
- Compacting by size was rejected. Replicas would choose different indexes, and a peer could not replace a damaged snapshot.

Two of about 15,000 cluster seeds then never repaired a damaged snapshot. The peers had superseded it, but still served its expired entry
from their open file, which hid the expiry. A source now refuses expired entries.

## Costs

A change takes one commit, and the leader makes one at a time. Each node rewrites its whole state file per
batch of changes.
