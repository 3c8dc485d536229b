# Cancels that the ledger refused were journaled without limit

- **Found by** the independent test of the cancels area.
- **Symptom.** A client that did not read, at a gateway that had missed reports, got every cancel of a failed replace
  refused as `Overloaded`. Each was journaled.
- **Cause.** The refusal was not counted as a no-op, and the gateway fetched the missed reports only for delivery.
- **Fix.** It is counted. A connection with a failed replace fetches missed reports even while its client does not read,
  so the refusals end.
- **Test.** `charges_the_cancels_that_the_ledger_refuses_as_no_ops` in crates/lotus-sim/src/tests/requests.rs.
