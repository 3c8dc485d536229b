# An unregistered node that had connected kept restarted replicas in Recovery

- **Found by:** cluster seed 81002316 of the simulator.
- **Symptom:** a node started before its registration, while two replicas were restarting. Every group stayed `probing` and waited for
  that node, including the control group, which therefore could not register it. Stopping the node did not end the wait.
- **Cause:** the [wait for the nodes of the cluster file](second_group_from_init_directories.md) read them from the transport, which
  also lists every authenticated dialer. One that had connected before a change of the layout so counted as proof of old disks.
- **Fix:** only a node with a configured address counts. A registered dialer brings its layout and committed positions itself.
- **Test:** `restarts_a_quorum_although_an_unregistered_node_has_connected` in `lotus-sim`.
