# A cancel of a filled order removed another one after a rejected replace

- **Found by** the independent test of the remainders area.
- **Symptom.** With orders 1 and 2 live, `Replace 1->2` was rejected for its price. Order 2 traded, and `Cancel 2`
  removed order 1.
- **Cause.** The gateway decided whether the new id of a failed replace stands for the old one, but it knew neither
  the live ids nor the reports that were under way. It guessed from the reject reason and a cache of recent ids, and
  held a cancel when in doubt. Each of two repairs of that guess caused a new bug.
- **Fix.** One rule replaces the guess: a replace links its new id to its old one until a report shows that the new id
  has named an order since the replace. That covers success, reuse and every duplicate, because a duplicate's order is
  either still live or has a report of its end. `Renames` applies reports to the links. The gateway runs it on the
  reports that it has, and sends the remaining links and its last report number with the cancel. The ledger runs the
  same code on the session's later reports. The result therefore does not depend on the gateway's delay, and the cache
  and the holds are gone. The sequencer keeps a cancel behind every queued request that names one of its ids. It used
  to pass a replace of its id, and then removed an order that the session had renamed.
  - A table of aliases in the ledger alone was rejected: it never sees a refused replace, and journaling those would
    defeat the throttle.
  - A refused replace has no position in the log. A fill whose report reaches the gateway after the replace counts as
    later, so the cancel removes nothing. The member cannot have known that the id was free.
  - A FIX replace from before the `Logon` may precede the connection's reports. [The replay decides](resent_replace_aliases_filled_order.md) for it.
  - Cost: each replica keeps its last 1,024 id changes, and up to 16,384 of the last 100 ms, at 48 bytes in memory and
    about 20 in a snapshot. Keeping 2 s made small snapshots ten times larger, and slowed their transfer. A cancel
    that needs an older report is refused as `Overloaded`. A cancel journals about 2 more bytes for each earlier id.
    A connection with a failed or unanswered replace decodes its reports. Under overload, a cancel of the old id of a
    queued replace is now rejected if the replace succeeds, as it is without overload.
- **Test.** crates/lotus-ledger/src/tests/cancel_chains.rs compares 1.2 million random steps with a sequential model.
  `cancels_no_other_order_by_the_id_of_a_filled_one_that_a_rejected_replace_duplicated` and
  `keeps_a_cancel_behind_the_queued_replace_of_its_order` are in crates/lotus-sim/src/tests/requests.rs. The history
  checker now derives each cancel's order from the journal, and catches the planted bug `IgnoreLateReports`.
