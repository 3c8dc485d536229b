# An outdated estimate of a silent node's clock replaced a newer one

- **Found by:** a review of [the relayed clocks](restarts_in_turn_forget_clocks.md). It was shown only in a unit test.
- **Symptom:** a restarted node took whichever estimate of a silent node's clock came last. A peer that had lost contact before that clock was
  corrected, or an answer that had waited in a queue, could so move the median.
- **Cause:** an estimate had no age.
- **Fix:** it carries the time since the heartbeat behind it, to which each relay adds the duration of its query. The newest one is kept. It changes the peer protocol.
- **Test:** `keeps_the_newest_relayed_wall_time` in `lotus-transport`.
