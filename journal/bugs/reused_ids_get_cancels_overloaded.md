# Cancels of a throttled session that reused its ids were refused as `Overloaded`

- **Found by** the independent tests of the core and standby areas, as a lead under load. The review of the manual found the refused retry,
  and the independent test of the load area the refused first cancel of an order that reused the id of a stale chain.
- **Symptom.** Hundreds of cancels of a session with a low `session_rate` and the ids 1 to 8 were refused on a venue without overload.
- **Cause.** Throttled replaces among few ids form one ever longer chain, so nearly every cancel counted as a repetition and was
  charged for it. The debt got further replaces throttled. In debt, a cancel was
  [sent without any of its chain](stale_chain_throttles_first_cancel.md), and the ledger refused it unless its own id was live.
  A cancel that the gateway went on to refuse also used up the free ids of its retry.
- **Fix.** The report of a cancel proves that its chain leads to no live order, so later cancels neither carry nor pay for it. A
  cancel in debt carries the part of its chain that is paid for, so an order's first cancel finds it. What remains, repetitions
  that are pipelined beyond the rate, is refused as `Throttled` with the time to wait. A cancel is charged only once its window
  has admitted it, and one that expires or finds its partition unavailable leaves its free ids to the retry.
  Removing repeated ids from a chain was rejected: the retry of a failed replace then loses its order.
- **Test.** `answers_every_cancel_of_a_throttled_session_that_reuses_its_ids`,
  `admits_the_retry_of_a_refused_cancel_after_another_chain_has_used_up_the_rate` and
  `cancels_a_live_order_although_the_chain_of_its_id_exceeds_the_rate` in crates/lotus-sim/src/tests/requests.rs, and
  `charges_no_ids_to_the_retry_of_a_first_cancel_that_has_expired` in crates/lotus-ledger/src/renames/tests.rs.
