# An operator's mass cancel of one large instrument stalled all nodes

- **Found by** the independent test of sizes.
- **Symptom.** With a million stops, `mass-cancel --symbol` held every replica's thread for 0.2 s, and the nodes reset their links.
- **Cause.** A mass cancel of all firms was never a job, and its selection added all waiting orders in one step.
- **Fix.** The selection has a cursor for the waiting orders, under every rules version. From version 5 a large one, also that of a delisting, is a [job](../jobs.md) that takes each book's first order, and so needs no selection. The other firm's slowest cancel took 10 ms.
- **Test.** The cases "operator's cancel of …" and "delisting" of `bounds_the_cost_of_each_entry` in `lotus-ledger`.
