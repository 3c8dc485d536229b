# No forced recovery applied after a drain and a power loss

- **Found by** the independent test of the core area.
- **Symptom.** Under `durability = "written"`, all nodes lost power shortly after a drain. The groups waited for the drained node, which ran, and `force-recovery` refused in both modes.
- **Cause.** The logs were back at the old configuration, while the synced layout gave that node no replica, so it answered no probe. An override waited for every reachable voter.
- **Fix.** For both overrides, a member that the layout lists neither as a target nor as retiring counts as unreachable. Safety: no round completes by itself that did not before. Only the operator's command, which accepts a loss, applies in more states.
- **Test.** `can_be_forced_without_reachable_voters_whose_replicas_the_layout_has_removed`, with the planted bug `AwaitRemovedReplica`.
