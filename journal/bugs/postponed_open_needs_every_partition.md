# Postponing the open needed every partition

- **Found by:** the independent test of the core, with cuts on six nodes.
- **Symptom:** after pre-open had started, a later open failed while a partition was down, and the market opened.
- **Cause:** today then counted among the seven days ahead, so the new plan lacked the last issued day, which needs a recall.
- **Fix:** `change_hours` continues the new plan to the last issued day. The tester's script took "next: continuous" for the current phase; with that corrected, it fails on 0.4.0 and passes now.
- **Test:** `postpones_the_open_without_a_recall_after_pre_open_has_started` in `lotus-days`.
