# The operator cannot cancel a listed order that has been replaced since

Status: open

- **Found by** a review of the fix of [refilled icebergs](refilled_iceberg_escapes_operator_cancel.md).
- **Symptom.** The console answers "Nothing was canceled", and the order stays, if a replace has cost it its queue position since the listing. `cancel-order` with a FIX `OrderID` has the same race. A cancel by the member's order id is not affected.
- **Cause.** A member can reuse an order id, so the cancel also names the order's reference, which such a replace changes.
- **Fix.** Open. The order would have to keep the sequence of its acceptance, which does not fit in its one cache line. Only an iceberg order keeps it, in its extension.
- **Test.** The known-issue script `replace_defeats_operator_cancel.py`.
