# A part of a restored cluster's archive could not be read

Status: fixed

- **Found by** the independent test of the operator's tools.
- **Symptom.** A backup overlapped two cuts. After its restore, `lotus journal` refused one part with "holds journals of more than one cluster", and retention had removed that part from the nodes.
- **Cause.** The restore had linked that part for some partitions, and the others wrote theirs wholly after the restore. The reader required one cluster id that every copy names.
- **Fix.** The check leaves out the copies that a restore has linked. No entry of a later part names the earlier cluster, so the contents cannot show the relation.
- **Test.** `opens_a_part_that_a_restore_has_linked_for_only_some_partitions` in `lotus-admin`.
