# Drop copy numbers

**Problem.** A firm's drop copy needs gap-free numbers for replay, and the order path must not pay for them.

- The partition's report position costs nothing, but has gaps, so a client cannot detect a loss, and it reveals other firms' traffic.
- A counter per firm is one more cache miss for every report on every replica.
- Chosen: the number of a firm's last copy is the sum of its sessions' last report numbers. Any ledger, live or in a snapshot, gives it with one lookup per session, and nothing is counted on the order path.

If each of 350 subscribers filtered the ring of reports itself, the work would be 350 times the report rate. One index per replica follows the ring instead, only for firms that have a subscriber. After a failover it extends backwards through the ring, so that a subscriber that is a few reports behind needs no replay of the log.
