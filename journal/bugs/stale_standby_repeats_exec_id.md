# Two FIX rejections had the same ExecID

- **Found by** the independent test of the connectors area.
- **Symptom.** A standby reused the message numbers of its primary's unconfirmed orders in an unlisted symbol. Its rejections repeated their ids, so rule 1 dropped them.
- **Cause.** The id of a rejection that is not journaled depended only on the message number and the start of the numbers, so that a resend repeats it.
- **Fix.** It first also depended on the `ClOrdID`. Such a rejection [is now journaled](request_gets_second_outcome_after_failover.md), so its id is a report number.
- **Test.** `names_the_session_in_each_exec_id_except_one_from_before_the_upgrade` in crates/lotus-fix/tests/acceptor/recovery.rs.
