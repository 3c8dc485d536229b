"""D22, D12: `journal verify` passes a backup with a flipped bit in backup.json, and `restore` applies the wrong setting.

With --control, the backup is intact.
"""

from support.venue import IS_CONTROL, Cluster, require_condition, run_case

SESSION_RATE = "54321"


def check_damaged_description():
    with (
        Cluster(settings=[f"session_rate={SESSION_RATE}"]) as cluster,
        Cluster() as restored_cluster,
    ):
        cluster.start_nodes()
        backup_directory = cluster.root / "backup"
        cluster.run_command("backup", "--to", backup_directory)
        cluster.kill_nodes()
        if not IS_CONTROL:
            path = backup_directory / "backup.json"
            data = bytearray(path.read_bytes())
            # One bit changes the digit 5 to 1.
            data[data.index(SESSION_RATE.encode(), data.index(b"session_rate"))] ^= 4
            path.write_bytes(data)
        cluster.directory = backup_directory
        verification = cluster.run_command("journal", "verify", check=False)
        expected = f"`verify` fails, or the restored session_rate is {SESSION_RATE}"
        if verification.returncode != 0:
            require_condition(not IS_CONTROL, f"the intact backup fails: {verification.stderr}")
            return True, expected, verification.stderr
        restored_cluster.run_command("restore", "--from", backup_directory)
        restored_cluster.start_nodes()
        setting = next(
            line
            for line in restored_cluster.run_admin("settings").splitlines()
            if "session_rate" in line
        )
        return (
            SESSION_RATE in setting,
            expected,
            f"`verify` passes, and {' '.join(setting.split())}",
        )


run_case(check_damaged_description)
