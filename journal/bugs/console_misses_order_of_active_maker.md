# The console cannot cancel a listed order that is replaced faster than it is traced

Status: open

- **Found by** the independent test of the fix of [replace_defeats_operator_cancel](replace_defeats_operator_cancel.md).
- **Symptom.** An order has had 250,000 replaces today, and has 900 a second. After 18 s the console says that nothing was canceled. `cancel-order` with the member's id is not affected.
- **Cause.** Each attempt traces the order's whole life, in about 4 s, while the ledger records only the session's last 1,024 changes.
- **Fix.** Untried: a later trace could continue at the end of the previous one.
- **Test.** `known_issue_console_misses_order_of_active_maker` in `lotus-ledger`, which is expected to fail.
