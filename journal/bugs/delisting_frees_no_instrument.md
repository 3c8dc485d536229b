# A delisted instrument keeps its memory

Status: open

- **Found by** a review of [the design for many instruments](../many-instruments.md#not-done-a-delisting-frees-only-its-locate-code).
- **Symptom.** A venue that lists and delists series every day grows without a bound. Delisted instruments count against the limit of 2,000,000, which has never been run.
- **Cause.** Requests name instruments by index, so a ledger never reuses a slot. The control group cannot delete a record either.
- **Fix.** Open, and none was tried. The design entry lists what deletion and reuse need.
- **Test.** `known_issue_delisting_frees_no_instrument` in `lotus-ledger`, for the slot.
