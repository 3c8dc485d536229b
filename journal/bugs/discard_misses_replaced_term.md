# A forced recovery executed refused orders that entries of an earlier term had replaced

- **Found by** the independent test of forks, from reading, and reproduced in the simulator.
- **Symptom.** Leader A was cut off with uncommitted entries. B won the next term, and stored an order that reached no standby. A then won again and committed its own
  entries at those indexes, so the order was refused. A later forced recovery from B executed it.
- **Cause.** [The discard](forced_recovery_executes_refused_order.md) looked for a committed term start at the index of a survivor's entry. Here the logs differ where
  B's term starts, and the committed log starts no term there.
- **Fix.** Each term start also states the term of its predecessor. The committed log has no term between the two, so the discard also begins where the survivor starts such a term.
  This covers every first difference: both logs have the same term before it, so at least one of them starts a term there.
  The cost is one more number for each term start, in the gossip and in `committed-positions`.
- **Test.** `discards_the_requests_of_a_deposed_leader_that_entries_of_an_earlier_term_have_replaced` in `lotus-sim`.
