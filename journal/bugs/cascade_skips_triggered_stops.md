# Stops whose price a trade has reached are never activated

- **Found by** a review of the manual's stated limits.
- **Symptom.** 1,500 stop buys waited at 10, and one trade printed there. A third of them still waited when trading had resumed.
- **Cause.** A volatility auction ended the cascade, whose range of prices was then forgotten. The same held when the volatility band stopped the triggering order.
- **Fix.** From rules version 5 the snapshot keeps each interrupted cascade's prices and last sequence number. When continuous trading resumes, its stops are activated, but none that was entered later. Marking each stop was rejected, because it takes one unbounded step.
- **Test.** `resumes_an_interrupted_cascade_only_for_the_stops_that_it_has_reached` in `lotus-ledger`.
