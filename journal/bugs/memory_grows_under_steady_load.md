# A node's memory grows from one equal load to the next

Status: open

- **Found by** [the final check of 0.4.0](../final-check-0.4.0.md).
- **Symptom.** Over 30 loads with retention, the largest node grew from 495 to 833 MB, and had not levelled.
- **Cause.** Not established, and the live heap has not been profiled. A smaller repetition found two contributions and no leak: each `lotus bench` leaves its resting orders, which a cut does not expire, and the allocator returns no memory.
- **Fix.** Open, and none was tried.
- **Test.** The optional known-issue script `memory_grows_under_steady_load.py`. Its three nodes together had 638 MB after load 10 and 853 MB after load 30. With `--control`, which ends the day instead and so expires the resting orders, they had 649 and 657 MB. So its growth is probably those orders and no leak.
- **The resting orders cause nearly all of it.** With `mass-cancel --all` before each cut, and no end of the day, the nodes had 577 MB after load 10 and 595 MB after load 30, in one run. What causes those 2 bytes for each request and node is unknown.
