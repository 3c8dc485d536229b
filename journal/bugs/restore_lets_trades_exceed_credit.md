# After a restore, a firm trades past its credit limit

- **Found by** the independent test of the controls area.
- **Symptom.** A backup had a firm's order in one partition, and the order that had replaced it in another. Both traded after the restore: 1,800 under a limit of 1,000.
- **Cause.** The synchronization merged the forgotten gift, but nothing examined the live orders that had lost their credit. The market could also open before it had ended.
- **Fix.** From rules version 5:
  - `FinishSynchronization` cancels orders with `CreditLimit` in each scope that has forgotten a gift, until its share covers the rest. It does not collect credit first: the gift proves that such orders had ended in the lost history. Nothing says which, so it starts with the highest session and order id.
  - If A gave to B and B to C, and only C remembers, the share of B is negative and A cannot learn that it was the donor. So a second phase asks every peer for its negative shares. Each new generation cancels all orders of those scopes, and grants nothing until every share covers its exposure.
  - The leader moves no instrument to its next phase while a live order under a limit awaits this, and `lotus admin market` says so.
  - The command names its generation, so a late one cannot finish the next synchronization.

  Cost: such a partition does not open while another is down, unless the operator cancels those firms' orders. Rules version 4 keeps its outcomes.
- **Test.** The two `cancels_` tests in `crates/lotus-sim/src/tests/credit/lost_gifts.rs`.
