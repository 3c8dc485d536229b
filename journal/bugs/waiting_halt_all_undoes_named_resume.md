# A waiting `halt --all` undid a later `resume SYMBOL`

- **Found by:** the independent test of the fixes of operators' commands, as a lead.
- **Symptom:** both succeeded, and the instrument was halted.
- **Cause:** the nodes ordered `halt --all` only against `resume --all`.
- **Fix:** the leader omits the instruments that a later command has resumed. Refusing the halt would leave the others trading.
  Both the operators' clocks and the commands' ages must show that order, so a wrong clock exempts nothing. If they disagree, or the leader has missed the resume, the instrument is halted.
- **Since 0.4.0** the resume [names the halts that it ends](../operator-command-order.md).
- **Test:** `gives_halts_and_resumes_the_same_result_in_both_orders` in `lotus-sim`.
