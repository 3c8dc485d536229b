# A FIX copy that fills a gap repeats an order of an earlier connection

Status: fixed

- **Symptom.** An order is executed. The member's clock steps back, or a second engine with a slower clock logs on, and sends a copy with 43=Y under a new number.
  If that copy filled a gap, the gateway submitted it again. It then traded twice, or expired and got a false 380=4.
- **Cause.** A 122 after the `SendingTime` of the `Logon` was taken as proof that the original was sent on this connection.
- **Fix.** Such an order or replace is submitted only if its partition is replayed, and its 122 exceeds the `SendingTime` of every request of an earlier
  connection with a report. Otherwise it is answered like any copy that is not executed.
- **Test.** `submits_no_renumbered_copy_from_an_earlier_connection_with_a_faster_clock`.
