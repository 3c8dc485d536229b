# Stop orders and other order terms

**A waiting stop is an order of the pool**, in a ladder that no book reads. So cancels, mass cancels, kill switches, limits, credit and snapshots
need no second kind of order. Two ordered indexes find the next triggered stop and a book's day stops. A plain order pays one test of an empty map.

**A cascade runs as steps of the command that started it**, like a long match. No other request comes between, so members cannot race a stop.
Its length is bounded by `max_fills_per_order` events, after which a volatility auction starts. Without the bound, one trade could delay
every other instrument of the partition by as many matches as there are stops.

**Each side is activated by stop price, and then by entry.** That is the order of the index, so the next stop costs one look-up. Ordering all
triggered stops by entry would need a pass over them before the first activation.

**A waiting stop cannot be replaced.** `Replace` has no stop price, and cancel and re-entry lose nothing but priority among equal stop prices.
The rename history treats `Triggered` like the end of the order's earlier ids, because it has had none.

**FIX reports the trigger as a restatement** (150=D, 378=8, 636=Y). 150=L is not in FIX 4.4, and an engine that validates would reject it.

**Self-trade group 0 conflicts with every group of its firm.** An order that names no group therefore keeps the protection that it had before groups existed.

**Fill-or-kill with a group, and a minimum quantity, scan the makers**, because level totals are per firm and not per group. The scan visits at
most `max_fills_per_order` orders, and is charged to the firm like a match.

**The native account is a number**, so that `OrderOptions` stays small and `Copy`. The terms use their own templates and a third variant of the
stored post-only flag, so a plain order has the same bytes on the wire and in the journal as before.
