# `rejoin` omitted the lost trades that had expired

- **Found by** the independent test of the site area.
- **Symptom.** It exported only the retained parts, and said that the files had everything.
- **Cause.** Nothing compared the start of the retained history with the promotion's position.
- **Fix.** The export walks back through the site's archive until a snapshot precedes the loss. Entries that it finds nowhere are listed in `lost-gaps.csv`, and the command then calls the files incomplete.
- **Test.** `exports_expired_lost_trades_from_the_archive_and_keeps_that_at_its_path` in crates/lotus/tests/members/standby/rejoin.rs.
