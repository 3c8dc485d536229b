# `halt --all` delayed every cancel

- **Found by** the independent test of sizes.
- **Symptom.** With 5 million quotes, a cancel waited 4.5 to 4.9 s.
- **Cause.** One command halted every instrument of the partition and withdrew their quotes.
- **Fix.** From rules version 5 a halt or resumption of the venue is a [job](../jobs.md). A request or an uncross for an instrument that it has yet to reach halts that one first, so nothing trades after the command. The instruments of a resumption start their auctions at different times.
- **Test.** The cases "halt of the venue" and "resumption of the venue" of `bounds_the_cost_of_each_entry` in `lotus-ledger`, and `crates/lotus-ledger/src/tests/jobs.rs`.
