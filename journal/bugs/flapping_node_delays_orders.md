# Flapping node delays orders

Status: open

- **Found by** the cluster seeds 7026625 at `45682ad7`.
- **Symptom.** In one simulation, a flapping node made 332 of 1,500 orders miss the deadline.
- **Cause.** Unknown.
- **Test.** `tests/known-issues/seeds/flapping_node_delays_orders.py`.
