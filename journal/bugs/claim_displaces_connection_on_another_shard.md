# A login with an invalid report number displaced the connection on another shard

- **Status:** fixed.
- **Found by** reading the gateway's shards.
- **Symptom.** A session was live on one gateway shard. A second login with an invalid report number reached another shard of that node while the partition's leader was overdue.
  It superseded the live connection and was then refused, so the member had neither.
- **Cause.** A login waits for an overdue leader only if its session has a connection, and that lookup covered one shard.
- **Fix.** The lookup uses the `GatewayHub`, which has the connections of the whole node.
- **Test.** `keeps_the_live_connection_at_another_shard_when_an_overdue_leader_refuses_a_claim`.
