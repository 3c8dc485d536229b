# One-sided quote cancels stalled a partition

- **Found by** the independent test of the ledger.
- **Symptom.** 250 cancels of the bids of a session that had only offers, in 90,000 instruments, delayed another firm's cancel by 5 to 8 s.
- **Cause.** Both sides shared one bit for each instrument, which only a cancel of both cleared. Each request visited every book again, and was charged only for what it canceled.
- **Fix.** From rules version 5 each side has its own bit, and a withdrawal that exceeds its first step is a [job](../jobs.md). That cancel now takes 1 ms. It costs a second bit for each instrument and quoting session. Under version 4 each visited book takes a position in the log, so the visits stay.
- **Test.** The cases "one-sided quote cancels" and "quote cancel" of `bounds_the_cost_of_each_entry` in `lotus-ledger`. `finds_the_long_commands_of_rules_version_4` shows the first failing.
