# A repeated `OrderCancelReject` left a filled order shown as new

- **Found by** the independent test of the connectors.
- **Symptom.** After a failover, a replay repeated the rejection of a replace, with 39=0, and the later fill. The documented rules applied the first and skipped the second.
- **Cause.** [An earlier fix](replayed_status_revives_filled_order.md) covered status reports, but message 9 also has a status and no `ExecID`.
- **Fix.** It counts as a status report if its order is live or was never entered. A live order is identified by its 37, because the request can name an earlier
  `ClOrdID` or that of a failed replace. Cost: a status report after each later repeated report of that order.
- **Test.** `restates_an_order_that_has_changed_since_its_repeated_cancel_rejection` in `crates/lotus-fix/tests/acceptor/rewinds.rs`.
- **The fault check** then failed at times, because its FIX client took such a status report for a protocol violation and reconnected for ever. It now accepts
  one with 97=Y and 17=0, as the manual requires of members. It does not check that report's content.
