# A waiting resume undid a later halt

- **Found by:** the independent test of the rules area, also as `resume_ends_volatility_auction`.
- **Symptom:** `resume --all` reopened instruments after a later `halt --all`, and `resume --auction 0` ended the next
  volatility auction.
- **Cause:** the command polled by sending its request again, and judged completion by the state.
- **Fix:** it has a random id, which `OperatorMarket` (format 3) logs, so it applies once in each partition and is
  confirmed by that id. It also stops if it sees its effect reversed, so that it does not overtake the later command in
  a partition that returns.
- **Test:** `ignores_a_repetition_after_a_later_request_and_a_failover` in `lotus-sim`.
