# A forced recovery was refused after the holder of the recovery target had lost its unsynced entries

- **Found by** the override phase of the group simulation.
- **Symptom.** With one voter dead, a recovering replica neither reached its target nor accepted an override.
- **Cause.** The target includes unsynced entries, which its holder lost in a crash. No new round could complete without the dead voter, and a reachable holder counted as able to supply the target.
- **Fix.** An override also applies if no log in the current round reaches the target.
- **Test.** `can_be_forced_if_the_holder_of_its_floor_has_restarted_with_a_shorter_log`, with the planted bug `TrustFloorHolder`.
