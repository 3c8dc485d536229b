# Journal queries, the machine check and packaging

## A book at any sequence number

Stopping the replay after a log entry gives the full book, but one entry can produce many events: an order that trades
is at least two sequence numbers. `journal book` therefore applies the replay's feed messages to the subscriber's book.
The cost is that it shows displayed quantities and no owners. After retention the feed no longer starts at 1, so the
first book comes from the snapshot that starts the retained history.

## Tracing an order

An id is unique only among one session's live orders in one instrument, and the id that a member quotes is often the
last of a replace chain. Filtering by id mixes orders and misses the start of the chain. Keeping every live order's
reports needs memory for every replace of every market maker. The trace replays twice instead: once to find the orders
that ever had the id, and once to collect their reports. Neither alternative was built or timed.

## The estimate of `lotus doctor`

A request waits for the log write in progress and then its own, and crosses three links twice each, so the estimate is
two syncs and three round trips. It is a model and has not been calibrated against `lotus bench`. Round trips to nodes
are TCP handshakes, because an admin request would add TLS and HTTP, which orders do not pay for each time.

## Dropped log lines

A warning sent through the log queue is lost exactly when it is needed. The logger thread compares the drop counter
before each line and writes the warning directly, so the scheduler does no extra work.

## Exit statuses

A violation keeps status 1, which is the specified interface of `lotus sim`. Only `doctor` gained a status (6), so that
provisioning can tell an unsuitable machine from a measurement that failed.

## Licences

`cargo-deny` and `cargo-about` would each have to be installed before the tests. A script over `cargo tree` and
`cargo metadata` checks 219 crates and writes 640 kB of notices in 1.7 s. Eight packages ship no licence file; the
notices give their licence, repository and stated authors.
