# A debt stops the orders that are already in the log

## Problem

The [event allowance](firm-allowances.md) was charged after a command was applied and checked before one was sequenced. Ten sweeps
of a million trades each, sent 1 ms apart, were all in the log before the first had overdrawn it, and blocked the partition for seconds.
Mass status requests had the same hole, closed by a special case in the sequencer.

## Options

| Option | Verdict |
|---|---|
| The sequencer estimates a sweep from the applied book | A book lookup for every order, and wrong once the resting orders are pipelined too. Not built. |
| One unapplied marketable order for each firm | Ordinary members would hit it. Not built. |
| The ledger cuts a match short | Fill-or-kill cannot be cut, and a remainder that would cross cannot rest. No cancel reason of version 1 is true. Not built. |
| The ledger rejects the later orders | No reject reason of version 1 is true, and a rejection is final. Not built. |
| The ledger voids the later orders, and the leader refuses them | Chosen. |

The log already holds requests without an effect or a report: those of a stale epoch. A request of a firm in debt is one more. The
leader sends its gateway the same `Throttled` that it would have sent before the log. If that is lost, the next fence shows that the request
had no effect. So no protocol, client or checker changes: they already check that a refused request has no effect.

## Details

- The accounts moved into the ledger instead of being copied there, which deleted the meter's work on every report and the special case
  for mass status. This reverses the earlier choice. Its price is that the constants are part of format 2.
- Log time stops after a wall clock steps back, and a debt would then last as long as the step. The accounts have their own time,
  the sum of the increases of the entries' timestamps.
- A declined request must not raise the session's highest request id, which is that of its last report. So it is declined before it is admitted.
- A request of a stale gateway epoch gets no notice. Its gateway may have sent it again, and would refuse that copy.
- Only a request with over 32 events is examined, behind the test that already finds long matches. Refreshes in smaller ones became free.
