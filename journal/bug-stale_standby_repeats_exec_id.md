# Two FIX rejections had the same ExecID

- **Found by** the independent test of the connectors area.
- **Symptom.** A standby reused the message numbers of its primary's unconfirmed orders in an unlisted symbol. Its rejections repeated their ids, so rule 1 dropped them.
- **Cause.** The id of a rejection that is not journaled depended only on the message number and the start of the numbers, so that a resend repeats it.
- **Fix.** It also depends on the `ClOrdID`. Cost: up to 4 more digits.
- **Test.** `gives_another_id_to_the_rejection_of_a_standbys_order_with_the_same_number` in crates/lotus-fix/tests/acceptor/recovery.rs.
