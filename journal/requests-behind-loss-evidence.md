# Requests behind a fence that proves a loss

## Problem

A gateway sends its never-sent requests together with the fence to a new leader. If every replica has returned with an old disk, that fence
proves the loss, but only once it is applied, and the requests in its entry were applied too. They took the report numbers of the lost entries.
After the forced recovery, a member that held a lost report was not refused, and so never learned of the loss. A review found this.

## Options

| Option | Verdict |
|---|---|
| Stop the partition when the fence arrives | Not built. A deposed leader can be behind a gateway without any loss; only a commit is proof. |
| Drop the requests and close the stream | Not built. The fence then counts without being checked, which weakens the evidence of the next. |
| **Give the requests the epoch that the fence ends** | Chosen, if the gateway's position is beyond the applied one. The ledger voids them on every replica, and the order path is unchanged. |

The position is now also checked when a stream closes because its requests were void.

## A wrong guess

The first test had one partition and passed without the fix: a gateway that reaches no leader ends its sessions, and a new connection sends nothing
behind a fence. It needs other partitions that keep trading.
