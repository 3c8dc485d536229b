# An order that is sequenced in time can be acknowledged late

Status: open

- **Found by** the review of the manual's stated limits.
- **Symptom.** With `order_deadline=500ms` and syncs that suddenly take 1.2 s, an order is accepted after 1.2 s.
- **Cause.** The deadline is checked when the order is sequenced, before its commit.
- **Why no fix is complete.**
  - *The acknowledgement.* Take a run in which an order is accepted in time, and a second that is equal until the acknowledgement is about to leave, when its sender stops. The other nodes cannot tell that from a sender that stopped just after sending, so they must keep the order. The member of the second run learns of it only when the fault ends. A logged confirmation that the commit was timely would narrow the gap, but costs each order a second commit, to which the same argument applies.
  - *FIX.* The gateway sees only arrival time minus `SendingTime`, which is the delay plus the clock offset. A delay that is constant since the `Logon` gives the same values as a slow clock. Only requiring synchronized clocks would separate them.
  - *An idle node.* A stall of its virtual CPU that the kernel's statistics miss can hide up to one sleep of 3 ms. This part can be fixed, by sleeping only 450 µs at a time, for several percent of a core on every idle node. That was not tried.
- **Test.** The known-issue script `order_accepted_late.py`, for the first case.
