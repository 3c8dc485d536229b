# A shard refuses connections while another holds idle ones

Status: fixed. Found by: an intermittent failure of
`idle_connections_beyond_the_descriptor_limit_lock_nobody_out`. It passed 88 plain runs on a busy
host, and failed 2 of 24 when single threads of the node got `SCHED_IDLE` at random.

The connection limit is for the process, but a driver can close only its own unauthenticated
connections. If one shard had accepted most of a flood, another had the fewest connections, so it
was preferred for every new one, and refused it: "the limit of 1 is reached". Two things made the
imbalance grow. Shard 0 left unauthenticated peers out of its own count while the others included
them, and at the limit the fewest connections never rise, which ended every deferral after 20 ms.

At the limit, the driver with the most evictable connections now accepts, and all drivers count
alike. Equal fixed shares would waste capacity while a shard stalls, and borrowing beyond the limit
needs a second bound. Regression test: `displaces_an_idle_connection_of_another_shard_at_the_limit`.
