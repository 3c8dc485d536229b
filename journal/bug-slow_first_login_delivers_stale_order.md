# An order after a slow first login outlives its lifetime

Status: open

- **Found by** the independent test of the days area.
- **Symptom.** The gateway paused for 0.7 s during a session's first login, and for 0.3 s directly after it. With `order_deadline=500ms`, an order with a lifetime of 50 ms was accepted after 300 ms.
- **Cause.** [The limit on a slow login](bug-order_after_slow_login_outlives_lifetime.md) compares it with the session's earlier ones, and the first has none. The first heartbeat's reply ends the error.
- **Fix.** None yet. A fixed limit for the first login was tried, and refused the first orders on a slow link. The TCP handshake could measure the link, except through a proxy.
- **Test.** The known-issue script `slow_first_login_delivers_stale_order.py`.
