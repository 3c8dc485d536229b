"""A block-level copy between clones with one machine id and host name goes unmarked, `resume-without`
asks nothing, and an order is filled twice.

Promise: one old disk loses no acknowledged order, and `resume-without` loses nothing. "If a waiting
node's data has just moved to another machine or path, the command exits with 2"
(docs/operators/operations.md). That page admits this case as a limit.
Trigger: node 0 crashes. Node 1's volume is copied block by block to a clone of its machine, and
`resume-without 0` succeeds there. After a trade node 2 dies, node 1 returns to its first machine,
and node 0 starts. Each machine is a mount namespace with its own /dev/shm. Replacing the data
directory's contents in place, which keeps its inode number and creation time, stands for the
block-level copy. `--control` gives the clone another host name, and the command then refuses.
Cause: `identify_location` (crates/lotus-journal/src/file_system/machine_memory.rs) hashes the
machine id, the host name, the path, the inode number and the creation time, all of which such a
clone keeps. Always using the boot id would detect a real clone, but not this stand-in, whose
namespaces share one boot id.
"""

import shutil
import signal
import subprocess
import time

from support.cluster import CLEANUP, LOTUS, Cluster, require_condition, run_case

EXPECTED = "the command refuses, or the sale of 10 is filled once"


def create_machine(cluster, name, host_name):
    """Returns a program that runs `lotus` with `host_name` and the /dev/shm of the machine `name`."""
    memory_directory, program = (cluster.parent / f"{name}-{part}" for part in ("shm", "run"))
    memory_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", memory_directory], check=True)
    CLEANUP.callback(subprocess.run, ["umount", "--lazy", memory_directory])
    program.write_text(
        f"#!/bin/sh\nexec unshare --mount --uts sh -c 'hostname {host_name}"
        f""" && mount --bind {memory_directory} /dev/shm && exec {LOTUS} "$@"' sh "$@"\n"""
    )
    program.chmod(0o700)
    return program


def start_on_machine(cluster, program):
    cluster.binary = program
    cluster.start_nodes(1, wait=False)
    cluster.binary = LOTUS


def move_contents(source_directory, target_directory):
    """Moves the children of `source_directory`. Both directories and all children keep their inodes."""
    for path in list(source_directory.iterdir()):
        path.rename(target_directory / path.name)


def check_case(directory, is_control):
    cluster = Cluster(directory).initialize()
    first_program = create_machine(cluster, "first", "lotus-1")
    second_program = create_machine(cluster, "second", "other" if is_control else "lotus-1")
    data_directory = cluster.get_data_directory(1)
    first_volume, second_volume = directory / "first-volume", directory / "second-volume"
    first_volume.mkdir()
    start_on_machine(cluster, first_program)
    cluster.start_nodes(0, 2).require_readiness()
    symbol = cluster.symbols[0]
    cluster.submit_order(1, f"new sell {symbol} 10 11 --tif gtc")
    time.sleep(2)
    cluster.kill_nodes(0)
    time.sleep(2)
    cluster.kill_nodes(1, signal_number=signal.SIGTERM)
    move_contents(data_directory, first_volume)
    shutil.copytree(first_volume, second_volume)
    move_contents(second_volume, data_directory)
    start_on_machine(cluster, second_program)
    time.sleep(3)
    result = cluster.run_command("admin resume-without 0 --disks-are-current", check=False)
    if result.returncode != 0 and "--old-machines-are-erased" in result.text:
        return True, EXPECTED, "the command refuses"
    require_condition(result.returncode == 0, result.text)
    first = cluster.submit_order(2, f"new buy {symbol} 10 11 --tif ioc")
    require_condition(first.is_filled, f"the first purchase was not filled: {first.text}")
    cluster.kill_nodes(1, 2)
    move_contents(data_directory, second_volume)
    move_contents(first_volume, data_directory)
    start_on_machine(cluster, first_program)
    cluster.start_nodes(0, wait=False)
    cluster.accepts_order(15)
    second = cluster.submit_order(3, f"new buy {symbol} 10 11 --tif ioc", check=False, timeout=5)
    actual = "it is filled a second time" if second.is_filled else "there is no second fill"
    return not second.is_filled, EXPECTED, f"the command resumes, and {actual}"


run_case(check_case)
