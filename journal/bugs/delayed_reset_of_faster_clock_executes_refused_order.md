# A delayed FIX `Logon` with 141=Y from a faster clock executed a refused order

- **Found by** the independent test of the session fixes.
- **Symptom.** The primary's reset and order were delayed. The standby logged on with 34=3, resent the order and got 380=4. The order then traded.
- **Cause.** A restart cleared the highest `Logon` number, [below which a `Logon` awaits a reply](delayed_logon_of_faster_clock_executes_refused_order.md).
- **Fix.** A restart keeps that number unless its 52 is over 4 minutes after that of the previous `Logon`. No two clocks differ by more, so every
  overtaken `Logon` is then refused for its 52.
- **Rejected.** Holding back only the restart itself would let a second delayed attempt trade.
- **Cost.** After a restart within those 4 minutes, each `Logon` with a lower number takes a round trip.
- **Test.** `attaches_no_delayed_reset_from_a_faster_clock` in `lotus-fix`.
