# FIX showed a key in place of a listed long name

- **Status.** Fixed.
- **Found by** reading.
- **Symptom.** A fill had `55=#hex` and `37=#hex-N`, so its `OrderID` differed from the acknowledgement's. A native client that got an empty `InstrumentName` never asked again.
- **Cause.** A gateway without a replica of the partition knew long names only from its reference data, which can lag behind the partition's log.
- **Fix.** The leader precedes each replay with the names in it. A FIX connection treats a live report without its name as a gap, which a replay fills. Both libraries forget an empty answer after a second.
  - Rejected: holding the report until the reference data arrives. A fill would then wait for the control group, and for ever after a forced recovery that lost the listing.
  - Rejected: names on the live stream. Each report would cost a lookup in a set of the names that its stream has carried.
- **Tests.** `names_a_long_symbol_that_the_gateway_has_never_seen` in the simulator, `asks_again_for_a_name_after_an_empty_answer` in Rust and its counterpart in Python.
