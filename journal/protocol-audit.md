# Audit of the member protocols

The code was read against the sources below by a model that had not written it. Each fix has a test.

| Protocol | Sources |
|---|---|
| FIX 4.4 | QuickFIX's `Session.cpp` and its acceptance script `SessionReset.def`; the field descriptions of `ExecutionReport` |
| SBE 1.0 | the standard's XSD and its rule on field ids |
| ITCH, GLIMPSE, SoupBinTCP, MoldUDP64 | layout tables taken from Nasdaq's documents, and passages that other implementations quote |

## Faults

| Fault | Effect | Fix |
|---|---|---|
| ITCH saturated prices, quantities and locate codes | a wrong book for every subscriber | [such orders and listings are rejected](itch-encoding.md#values-that-do-not-fit) |
| A FIX replace ignored 59, 18 and 111 | a member that lowered `MaxFloor` got `Replaced`, and the order showed as much as before | a different value is rejected |
| A FIX order ignored `SymbolSfx`, strike, maturity, peg offset and cash quantity | `55=BRK` with `65=B`, or an option order, traded the plain symbol | rejected |
| An interrupted FIX mass cancel was refused after it had canceled orders | a refusal promises that nothing happened | message r with the count |
| A session-level `Reject` was gap-filled | a request in a gap got no answer | it is stored and resent |
| `Logon` with 141=Y on a live connection was a violation | a 24-hour session could not restart its numbers | the session starts over on the same socket |
| `Account` was not repeated, and only the acceptance had 59 | FIX requires the first, and reads a missing 59 as a day order | every report has both |
| A status report had a real `ExecID` | FIX 4.4 requires 0 | the report number moved to 198 |
| Every `ResendRequest` was answered in full | 997 copies of one request for 1,000 reports would send 997,000 | paced and merged: 4,000 |
| Each FIX rewind restarted at the confirmed position (simulator seed 6421) | a member that lost a message of every resend never caught up, and got 1.5 million messages in 20 s | a log of the unconfirmed reports lets it start at the gap |
| SoupBinTCP sequence 0 started after the most recent message | one message fewer than specified | it starts at that message |
| MoldUDP64 started the next session directly after one end-of-session packet, and then mixed the two | a receiver that aborts at another session's name could not recover the last messages | one second of end-of-session packets only |
| Long commands ran in one scheduler turn | stalls of 10 to 41 ms | [slices](trading-day.md#long-commands) |
| A poller started all TLS handshakes at once | 3,750 sessions took over 10 s to return | [pacing](tls.md#reconnect-storms-in-the-client) |
| Prometheus needed the admin secret | the monitoring host could fetch every login | a derived secret for `/metrics`, which needs no new file on the nodes |

The pacing of resends at first lost reports: the gateway dropped the rewind for a request that had waited. Every
test passed, and one of 40,000 simulator seeds showed it (7337880). A scripted test now fails without the fix.

## Suspicions that were wrong

- Simulator seed 513126 shows 46 `ResendRequest`s and 82,111 resent messages from one member. The simulator logs a
  client's unsent output again at each partial write, so these are repeated log lines. The venue sent 4,444 new
  messages, 1,199 with 43=Y and 2,305 with 97=Y. Neither amplification above occurs in it.
- Stock QuickFIX recovers 3,000 reports through the single gap fill, in order, at the same gateway and at another.
- The SBE schema is valid against the XSD, and each field id has one name and one type. No ITCH or GLIMPSE layout differs.

## Deliberate differences

| Difference | Reason |
|---|---|
| `HeartBtInt` 0 is refused | cancel on disconnect needs heartbeats |
| An unsupported side, order type or time in force gets a session-level `Reject` | it names the tag, and nothing is entered |
| Unknown tags and malformed repeating groups are ignored; routing tags are not reversed | the venue reads no group and routes for nobody |
| A replace without 59, 18 or 111 keeps the order's values | FIX reads that as a day order without options; the report shows the real values |
| A blank SoupBinTCP session is rejected if there are several partitions | one channel would pass for the whole market |
| ITCH shows a new listing as trading until it has followed the market's phase, one commit later | its book is empty, and a request applies the phase first |
