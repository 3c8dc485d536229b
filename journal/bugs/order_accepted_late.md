# An order that is sequenced in time can be acknowledged late

Status: open

- **Found by** the review of the manual's stated limits.
- **Symptom.** With `order_deadline=500ms` and syncs that suddenly take 1.2 s, an order is accepted after 1.2 s.
- **Cause.** The deadline is checked when the order is sequenced, before its commit.
- **Why no fix is complete.**
  - *The acknowledgement.* Take a run in which an order is accepted in time, and a second that is equal until the acknowledgement is about to leave, when its sender stops. The other nodes cannot tell that from a sender that stopped just after sending, so they must keep the order. The member of the second run learns of it only when the fault ends. A logged confirmation that the commit was timely would narrow the gap, but costs each order a second commit, to which the same argument applies.
  - *FIX.* A constant delay towards the venue, with a clock that is fast by as much, gives the same values as that delay towards the member with a right clock. Counting the whole round trip would refuse every order of the second member.
- **Fixed: [FIX's constant delay](fix_constant_delay_does_not_count.md),** beyond 100 ms and unless the member's clock is fast.
- **Fixed: an idle node.** It slept for 3 ms and dated input from the kernel's scheduler statistics, which miss a stall of a virtual CPU. An order could then be
  sequenced up to 3 ms after its deadline. Every sleep now lasts at most 450 µs and dates input to its start, which assumes nothing. An idle node of a debug build
  now uses 11 to 13% of a core instead of 9 to 11%.
- **Tests.** `dates_no_event_after_its_time_if_a_stall_follows_it` for the idle node. The known-issue script `order_accepted_late.py` shows the late acknowledgement.

## Second reading

Verdict: holds in part.

- For the acknowledgement it holds. A stall after the last check delays the message in any protocol, and the order may already have traded. `Pending` and a second commit do not bound that.
- For a fast clock it holds too: both directions of a delay give the same timestamps.
- The first 100 ms are a chosen allowance, which no argument forces. With a right clock the gateway sees that delay. Counting it is a fix, at the price that a member 100 ms away, instead of 200 ms, can enter no order.
