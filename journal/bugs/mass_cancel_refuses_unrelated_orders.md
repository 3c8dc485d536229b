# A large mass cancel refused unrelated orders

- **Found by** the independent test of the risk controls.
- **Symptom.** During one firm's large mass cancel, other firms' marketable orders were refused in any book with a stop.
- **Cause.** An order was declined if its book had any stop, and any job had yet to pass that book.
- **Fix.** From rules version 5 its trades must trigger a stop, and a job must select an order in that book. A book of up to 256 orders is searched for one. A larger one is looked up in the index of the owner's orders, which is complete only from the job's first step, and counts as having one until then.
- **Test.** `declines_an_order_near_a_stop_only_if_its_cascade_could_reach_a_selected_order` in `lotus-ledger`.
