# A container's move to another host went unmarked

Status: open, narrowed

- **Found by** the independent test of the replication area.
- **Symptom.** `resume-without` asked nothing after a container's data was copied to another host, and [a return to the first host](resume_without_lets_old_disk_vote.md) filled an order twice.
- **Cause.** The location was a hash of the machine id, the host name and the path, all of which such a container takes along.
- **Fix.** The hash also covers the data directory's inode number and creation time, which every copy of the files changes. A copy of the whole volume keeps those, so a machine id that is missing, empty or on an overlay file system is replaced by the boot id.
  - Cost: such a container needs `--old-machines-are-erased` after a reboot too, unless it mounts the host's `/etc/machine-id`. So does a data directory that was replaced by a copy.
  - What remains: a block-level copy between two machines with the same host name and a cloned machine id outside an overlay file system, as with clones of a virtual machine. It looks like a reboot. A fix exists and is not built: always use the boot id. Then every `resume-without` after a power cut needs the option, and an option that is always given no longer makes anyone check.
- **Test.** `marks_a_copy_at_the_same_path_as_moved` and `reads_no_machine_id_from_a_missing_or_empty_file`. The overlay case and the remainder have no test.
