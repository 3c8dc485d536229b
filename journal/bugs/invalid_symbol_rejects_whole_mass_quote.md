# One invalid symbol made FIX reject a whole mass quote

Status: fixed

- **Found by** the independent test of the public interfaces area.
- **Symptom.** The message got a session-level `Reject`, so the stale quotes of its other entries stayed. Messages Z and a got one too.
- **Cause.** Such a symbol has no key, so no partition could reject it.
- **Fix.** The gateway rejects the sides of that entry under the text that it got, and submits the others. A resend gets the same rejections, which after a failover can follow the outcome. Z and a get 380=2.
- **Test.** `rejects_only_the_entry_whose_symbol_no_instrument_can_have` and the next test in `crates/lotus-fix/tests/acceptor/quotes.rs`.
