# A drain or healing chose a node with a stalled disk

- **Found by** the independent test of the core area.
- **Symptom.** The new replica stayed `joining` on a node that the status showed as stalled, although its zone had a healthy one.
- **Cause.** Nodes reported only their free space to the planner, which amended a move only for a dead or draining voter.
- **Fix.** A stalled disk is reported as full, so it is no destination. A voter that a move waits for is replaced once its disk has been stalled or critical for `heal_delay`.
  The delay keeps a short stall from restarting a copy. The replaced voter retires as usual, so its history is kept until its successor is complete.
- **Test.** `amends_a_move_whose_destination_stalls` in `lotus-placement`. Only the script covers the report of a stall.
