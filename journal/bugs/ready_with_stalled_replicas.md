# `/ready` answered 200 on a node that stored nothing

- **Found by:** the independent test of the storage area.
- **Symptom:** With one disk full, every node was ready. Stopping another node then stopped trading.
- **Cause:** The probe ignored stalled replicas.
- **Fix:** It answers 503 while a voting replica is stalled. Cost: a load balancer withdraws that gateway meanwhile.
- **Test:** `is_neither_ready_nor_trading_with_stalled_disks` in `crates/lotus/tests/members/node_commands.rs`.
