# Never leaving or misidentifying a node process

## Problem

`lotus up`, `demo` and `bench` start nodes and pause them with SIGSTOP. None may outlive its
parent, even after SIGKILL, and `lotus down` must never signal an unrelated process. These choices
were made by reasoning; only the chosen ones were built.

## Ending nodes with their parent

| Option | Verdict |
|---|---|
| Signal handler and `Drop` | does not run on SIGKILL |
| The node exits when a pipe from its parent closes | a paused node never reads it |
| `PR_SET_PDEATHSIG` | Linux only; fires when the spawning *thread* ends, and fault schedules restart nodes from threads; `up --detach` could not cancel it after a successful start |
| A shell that leads the nodes' process group and kills it at end of file on a pipe | chosen; one line on the pipe cancels it |

## Finding a node again

A pid is reused, and a command line can match another cluster's node. Instead the parent locks the
pid file and passes it as the node's standard input. The kernel releases the lock when the node
exits, so the file is believed exactly while the node lives, and the node needs no code for it.
What remains is the instant between testing the lock and sending the signal.

## Ports

Binding port 0 gives an ephemeral port, which an outgoing connection can take while its node is
down. Ports are drawn from below that range. Probing alone races with a cluster that has chosen its
ports but not yet bound them, so a UDP socket on the same number holds each block while its
controller lives. A stopped cluster holds nothing; if its port is taken, its restart names the address.
