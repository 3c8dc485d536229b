# A container's move to another host went unmarked

Status: narrowed

- **Found by** the independent test of the replication area.
- **Symptom.** `resume-without` asked nothing after a container's data was copied to another host, and [a return to the first host](resume_without_lets_old_disk_vote.md) filled an order twice.
- **Cause.** The location was a hash of the machine id, the host name and the path, all of which such a container takes along.
- **Fix.** The hash also covers the data directory's inode number and creation time, which every copy of the files changes. A copy of the whole volume keeps those, so a machine id that is missing, empty or on an overlay file system is replaced by the boot id.
  - Cost: such a container needs `--old-machines-are-erased` after a reboot too, unless it mounts the host's `/etc/machine-id`. So does a data directory that was replaced by a copy.
- **Second fix.** A block-level copy between two clones of a virtual machine, with one machine id and host name, still looked like a reboot. The hash now also covers what a hypervisor gives each clone anew: the addresses of the network devices, and the firmware's UUID if the user can read it. Where `/sys` shows neither, as for an unprivileged container with its own network, it covers the boot id.
  - Rejected: always using the boot id. Every `resume-without` after a power cut would need the option, and an option that is always given no longer makes anyone check.
  - A copy of the whole machine that keeps even those addresses equals a reboot in every byte. It is a restored copy, which `--disks-are-current` [denies falsely](resume_without_trusts_old_disks.md).
- **Tests.** `distinguishes_clones_with_one_machine_id`, `marks_a_copy_at_the_same_path_as_moved` and `reads_no_machine_id_from_a_missing_or_empty_file`. The overlay case has no test, and no real clone was tried. The known-issue script `container_move_is_not_marked.py` shows the clone that keeps its addresses.

## Second reading

Verdict: holds.

- The clone has the bytes and identity of a rebooted machine, so it cannot mark the move. The first machine and node 0 are silent during the resumption, and later see two crashed processes.
- The boot id differs after a reboot too. An equal boot id without a record would catch the script's stand-in, but no real clone. A record that expires would make a crashed process wait, and would not cover a quick return.
- Only the operator knows, and `--disks-are-current` is required in both runs. So this is a case of [a false statement](resume_without_trusts_old_disks.md). The command's text now names a clone in that statement, since a move is not obviously a restored copy.
