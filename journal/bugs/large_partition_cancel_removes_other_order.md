# From a partition's 65,537th instrument on, a cancel removes another order

- **Found by** the independent test of the ledger area.
- **Symptom.** After a replace had been rejected as a duplicate, the cancel of its new id removed the old order.
- **Cause.** The packed record has 16 bits for the instrument index. A higher one was logged in `postcard`, which omits `chain_state`.
- **Fix.** From rules version 5 such a cancel is logged as a tag, the whole index and the packed record. Until the upgrade is finalized, the leader logs it without its chain if the named order is live, and otherwise refuses it with `Overloaded`; the order's own id still cancels it.
- **Test.** `keeps_the_chain_state_of_a_cancel_at_every_instrument_index` in `lotus-ledger`.
