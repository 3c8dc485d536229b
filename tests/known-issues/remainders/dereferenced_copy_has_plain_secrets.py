"""A5: a copy of the `init` directory that follows links, as `scp -r` does, has the members' secrets and the CA key.

--control copies with `cp -a` instead of `cp -rL`. No node is started.
"""

import csv
import subprocess
import tempfile
from pathlib import Path

from support.venue import IS_CONTROL, LOTUS, require_condition, run_case


def check_copied_secrets():
    with tempfile.TemporaryDirectory() as root:
        directory, copy_directory = Path(root) / "cluster", Path(root) / "copy"
        subprocess.run(
            [
                LOTUS,
                "init",
                "--dir",
                directory,
                "--host",
                "127.0.0.1,127.0.0.1,127.0.0.1",
                "--set=force_tls=true",
            ],
            check=True,
        )
        with next(Path(root).rglob("logins.csv")).open() as logins_file:
            secrets = [
                row["secret"].encode()
                for row in csv.DictReader(line for line in logins_file if line[0] != "#")
            ]
        require_condition(secrets, "logins.csv has no rows")
        secrets.append(next(Path(root).rglob("ca.key")).read_bytes())
        subprocess.run(["cp", "-a" if IS_CONTROL else "-rL", directory, copy_directory], check=True)
        actual = sorted(
            str(path.relative_to(copy_directory))
            for path in copy_directory.rglob("*")
            if path.is_file()
            and not path.is_symlink()
            and any(secret in path.read_bytes() for secret in secrets)
        )
        return not actual, "no regular file with a member's secret or the CA key", actual


run_case(check_copied_secrets)
