# A rolling restart stopped a node whose CPUs contradict its threads

- **Found by:** the independent test of the operations area.
- **Symptom:** After `threads` was changed, a pinned node never returned.
- **Cause:** `lotus node --check` returned before it compared `--cpu` with `threads`.
- **Fix:** It selects the thread count first, and checks the options with it.
- **Test:** `refuses_a_list_of_cpus_that_contradicts_the_thread_count`.
