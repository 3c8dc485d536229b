# ITCH readers count a broken auction trade

Status: fixed

- **Symptom.** An auction trades 100 and 50, and the operator breaks the 100. Readers still count 150.
- **Cause.** `B` named the match number of two `C` messages, which are not printable. The volume was in a `Q` with another number.
- **Fix.** A second `B` breaks that `Q`, and a new `Q` carries the rest. The break's replay finds the cross, and a new log command carries it. Earlier commands thus keep their output, and a cross from before the upgrade can be corrected.
- **Not built.** One `Q` for each trade, or printable `C` messages, would need no correction. Either changes every auction for readers that expect its volume in one `Q`.
- **Cost.** A reader that takes the last message for the last price shows the auction price again until the next trade.
- **Tests.** `writes_a_file_of_one_day_whose_volume_excludes_broken_auction_trades` in `crates/lotus/tests/members/itch.rs`, and `finds_the_cross_of_an_auction_trade_after_breaks_under_either_rules_version`.
