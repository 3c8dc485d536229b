# A kill switch that missed a switchover engaged at the next one

Status: fixed. Found by reading, and reproduced in the simulator.

A node queues a kill switch, a halt or a release until the control group has recorded it. One that arrived after the seal was refused by the write lock, stayed in the queue and its file,
and was recorded when that site next became the primary, possibly months later. A release could reach only the ids that it had read, so it undid no later kill switch.

A queued change now carries the version of the site's activation, and expires with that period as the primary. Clearing the queue on the standby site was not enough: a node that is down
during both switchovers keeps its file. That node also compares the write lock's version when it submits, since it does not yet know that its change has expired.
A change that some ledger had before its seal is not lost, because every activation queues the ledgers' restrictions again.

Test: `discards_a_kill_switch_that_missed_the_seal_before_the_site_trades_again`.
