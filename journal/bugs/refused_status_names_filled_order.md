# A refused FIX status request named a filled order as refused

Status: fixed

- **Found by** the independent test of the clients area.
- **Symptom.** A member asked for the status of a filled order, and the request was refused with 380=4. 379 had the order's `ClOrdID`, so the manual's rule for retries entered the order again.
- **Cause.** Message j named every request by its `ClOrdID`, and that of a status request is its order's.
- **Fix.** With 380=4 or a dropped copy's 380=0, a status request is named by `OrdStatusReqID`, or else `[N/A]`. 380=1 describes the order and keeps its id. Telling members to check 372 would have left the existing programs exposed.
- **Cost.** A program that matches the refusal of its status request by `ClOrdID` must use 45 or 790.
- **Test.** `names_no_order_in_the_refusal_of_a_status_request` in `crates/lotus-fix/tests/acceptor/recovery.rs`.
