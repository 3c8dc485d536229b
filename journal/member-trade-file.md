# A member's own trade file

A member got its trades only from the operator, or by reading its whole drop copy and knowing at which number each day began.

| Option | Verdict |
|---|---|
| Tell the drop copy where a day starts and ends | Not built. The ledger would keep a number for each firm and day, earlier releases' days would have none, and the member would read every order report to find the trades |
| Let members call the admin API's query | Not built. Members do not reach that port, and it knows no logins |
| **Serve that query on the feed port, a page for each request** | Chosen. It is indexed by firm, and the snapshots' sharing, memory limits, turns between firms and client failover all apply |

- The pages use the job thread of old gaps, so a long scan delays no snapshot of a book.
- A trade in a page has the `DropCopy` number 0. A replaced subscription can still deliver one live copy, which would otherwise pass for a trade.
- A page ends where the generation changes, so one id in its last message gives every `trade_id`.
- Partitions end a day at different moments, so the clients let the first partition choose the default day and name it to the others.

Three nodes with three partitions, debug build, busy shared host; the two files were identical apart from the firm's columns:

| Trades | `lotus trade-file` | `lotus admin trade-file --firm` |
|---|---|---|
| 1 | 41 to 70 ms | 154 to 204 ms |
| 285,001 | 0.92 to 0.99 s | 0.90 to 0.96 s |

Python needs about 70 µs for each trade, most of it in the decoding that all its messages share. `asyncio.run` also took the `repr` of the whole result, a quarter of the profile, so that now omits the trades.
