# A no-op cancel of a duplicated id got another order's first cancel throttled

- **Found by** the independent test of the cancels area.
- **Symptom.** Beyond the no-op allowance, a cancel of an ended order made the first cancel of a live one count as a repetition.
- **Cause, fix and test.** Those of [ended_alias_bypasses_no_op_allowance](ended_alias_bypasses_no_op_allowance.md).
