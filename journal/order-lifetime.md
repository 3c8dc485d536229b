# An order's lifetime starts when its sender lets go of it

## Problem

During an outage, Python's `enter_order` was accepted 7 s after the call, with a lifetime of 1 s. Both
libraries waited for a login and stamped the expiry afterwards. `lotus order` waited up to 10 s for its first
login, and the console's ticket waited for a mutex. A FIX order whose `SendingTime` was 110 s old was accepted.

## Native clients

The lifetime now starts at the call, and bounds the wait for a login. The options for an order that gets no
login in time were an error and a `Refused` outcome. An error would have ended existing programs, including the
example market maker, at every gateway failover, so it is `Refused`. Cancels still wait: a late one is harmless.

The command line cannot use the library's lifetime of 10 ms, which is shorter than a TLS login. Its limit is 1 s
plus the delays of the retries that the user allowed, so `--retries 1000` still outlasts a recovery.

## FIX

Only the last option was built. The others were rejected by reasoning.

1. **Compare `SendingTime` with the gateway's clock.** Engines tolerate 2 minutes of skew. A tight limit refuses
   every order of a member whose clock is behind, and accepts late ones from a member whose clock is ahead.
2. **An expiry tag.** `ExpireTime` means the end of a resting order, and a stock engine sends no private tag, so
   the default would stay unsafe.
3. **Use `TransactTime`.** Applications often set it to the creation of a parent order.
4. **Measure the offset.** The read time minus `SendingTime` of any message is an upper bound on it. The lowest
   bound so far, widened by 200 ppm, cancels both the skew and the constant network delay.

A step back of the member's clock looks like a standing queue, and drift alone would take 83 minutes to absorb
a step of 1 s. A minimum over a sliding window would absorb it sooner, but would also accept the orders of a
queue that outlasts the window. A `TestRequest` distinguishes the two: its reply cannot have been stamped before
the request was sent. If the bound says that it was, the bound is replaced.

The native lifetime of 10 ms is too short here. An engine stamps a message before it writes its store, and
QuickFIX leaves Nagle's algorithm on by default, which can hold a message for a delayed acknowledgement of 40 ms.
The minimum is therefore 100 ms. That figure is a judgement, not a measurement of members' engines.

A delay that every message of a connection has had, from the `Logon` on, is taken for skew. For an order that
arrives before the reply to its `Logon`, the gateway's own clock is used too, with a tolerance of 1 s.
