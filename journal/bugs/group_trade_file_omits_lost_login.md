# A group's trade file omitted the trades of a lost login

- **Found by:** the independent test of the storage area.
- **Symptom:** After a forced recovery had lost a login, its group's trade file and drop copy silently lacked its trades.
- **Cause:** The feed thread looked each session up in the control group's logins, and took an unknown one for another group's after 10 s.
- **Fix:** The filter and its timeout are gone. A trade page uses the ledger's permissions. The feed thread gets a copy-on-write clone of them when a drop copy starts, and each later copy carries its group. Cost: one lookup for each published copy.
- **Test:** `keeps_the_trades_of_a_login_that_only_a_partition_knows_in_its_risk_group` in `crates/lotus/tests/members/storage/copies.rs`.
