# A node's start deleted the crash records of other containers

Status: fixed

- **Found by** the independent test of the audit area.
- **Symptom.** Nodes ran in containers that shared the host's `/dev/shm`. Each start removed the others' records, so a crashed process no longer rejoined beside a dead node.
- **Cause.** A start frees the records of deleted data directories, and took a dangling link for one. A link resolves in the reader's mount namespace.
- **Fix.** A record lists the device and inode numbers of its data directory's ancestors on the same file system. It is freed only if the directory that now lacks the path is one of those, which another container's mount point never is.
  - Rejected: freeing nothing, because each deleted cluster would keep 1 MiB for each replica until a reboot. A lock is not held by a crashed node, and the number of a mount namespace is reused.
  - Cost: the records of a deleted container stay until a reboot. A node of 0.4.0 on the same host still removes the others.
- **Test.** `keeps_the_memory_of_a_directory_in_another_mount_namespace`.
