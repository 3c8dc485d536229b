# A reused address blocked `force-recovery`

- **Found by** the independent test of the operator's tools.
- **Symptom.** After a node had joined at the address of a removed one, `force-recovery` from an older directory failed with "node 0 is not a member".
- **Cause.** The status attributed an answer to whichever node the cluster file lists at that address.
- **Fix.** An answer counts only for the node id that it states. Every command that reads the status shares that check.
- **Test.** `attributes_no_status_to_a_node_at_whose_address_another_answers`.
