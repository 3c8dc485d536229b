"""A deployment with one directory per machine, and the entry point of a reproduction."""

import ctypes
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

LOTUS = os.path.abspath(shutil.which(os.environ.get("LOTUS", "lotus")) or "lotus")
BASE_PORT = int(os.environ.get("LOTUS_BASE_PORT", 10000))
PORTS_PER_NODE = 6
SERVICE_USER_ID = 65534
PR_SET_PDEATHSIG = 1
PRCTL = ctypes.CDLL(None).prctl
SETTINGS = {
    "order_deadline": "500ms",
    "failure_timeout": "500ms",
    "leader_return_delay": "500ms",
    "disk_warning_size": "64MiB",
    "disk_reserve_size": "32MiB",
}
_cleanup_functions = []


class SetupError(Exception):
    """A precondition of the reproduction does not hold."""


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(condition, timeout):
    """Returns whether `condition` becomes true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def register_cleanup(function):
    _cleanup_functions.append(function)


def write_private_file(path, text):
    path.touch(0o600)
    path.write_text(text)


def change_owner(directory, user_id):
    for path in [directory, *directory.rglob("*")]:
        os.chown(path, user_id, user_id)


def run_lotus(*arguments, binary=LOTUS, check=True, timeout=100):
    """Runs `binary`. A string argument is split like a shell line, and any other is one word."""
    words = [
        word
        for item in arguments
        for word in (shlex.split(item) if isinstance(item, str) else [str(item)])
    ]
    result = subprocess.run([str(binary), *words], capture_output=True, text=True, timeout=timeout)
    result.output = " | ".join((result.stdout + result.stderr).strip().splitlines())
    require_condition(
        not check or result.returncode == 0,
        f"lotus {' '.join(words)} exited with {result.returncode}: {result.output[-1500:]}",
    )
    return result


class Deployment:
    """The output of `lotus init` in `operator_directory`, and a copy of it for each machine."""

    def __init__(self, root, *init_options, host="127.0.0.1", user_id=None):
        self.root, self.host, self.user_id, self.binary = root, host, user_id, LOTUS
        self.operator_directory, self.processes = root / "operator", {}
        register_cleanup(self.kill_nodes)
        if user_id is not None:
            require_condition(os.geteuid() == 0, "running the nodes as another user requires root")
            root.chmod(0o755)
            self.binary = shutil.copy(LOTUS, root / "lotus")
            os.chmod(self.binary, 0o755)
        self.run_command(
            "init --partitions 2 --host",
            ",".join([host] * 3),
            "--base-port",
            BASE_PORT,
            *(f"--set {key}={value}" for key, value in SETTINGS.items()),
            *init_options,
        )

    def run_command(self, *arguments, **options):
        return run_lotus(*arguments, "--dir", self.operator_directory, **options)

    def get_machine_directory(self, node):
        return self.root / f"machine-{node}"

    def start_machines(self):
        """Performs steps 2 to 4 of docs/operators/deployment.md."""
        for node in range(3):
            directory = self.get_machine_directory(node)
            shutil.copytree(
                self.operator_directory,
                directory,
                ignore=shutil.ignore_patterns("logins.csv", "ca.key"),
            )
            if self.user_id is not None:
                change_owner(directory, self.user_id)
            self.spawn_node(node)
        return self.wait_until_ready()

    def start_local_cluster(self, binary=LOTUS):
        register_cleanup(lambda: self.run_command("down", check=False))
        self.run_command("up --detach", binary=binary)
        return self

    def spawn_node(self, node):
        config = self.get_machine_directory(node) / f"node-{node}/node.toml"
        identity = (
            {}
            if self.user_id is None
            else {"user": self.user_id, "group": self.user_id, "extra_groups": []}
        )
        with (self.root / f"node-{node}.log").open("w") as log:
            self.processes[node] = subprocess.Popen(
                [self.binary, "node", "--config", config],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.root,
                preexec_fn=lambda: PRCTL(PR_SET_PDEATHSIG, signal.SIGKILL),
                **identity,
            )

    def kill_nodes(self, *nodes):
        for node in nodes or list(self.processes):
            process = self.processes.pop(node)
            process.kill()
            process.wait()

    def restart_node(self, node):
        """Kills and starts `node`. Returns None if it becomes ready, or else the last line of its output."""
        self.kill_nodes(node)
        self.spawn_node(node)
        process = self.processes[node]
        require_condition(
            wait_until(lambda: process.poll() is not None or self.is_ready(), 40),
            f"node {node} neither exited nor became ready",
        )
        if process.poll() is None:
            return None
        return (self.root / f"node-{node}.log").read_text().strip().splitlines()[-1]

    def is_ready(self):
        status = json.loads(self.run_command("status --json", check=False).stdout or "{}")
        return (
            bool(status.get("is_trading"))
            and not any(
                node["error"] or node["unreachable_partition_count"] for node in status["nodes"]
            )
            and all(
                replica["state"] in ("leader", "standby")
                for partition in status["partitions"]
                for replica in partition["replicas"]
            )
        )

    def wait_until_ready(self):
        if not wait_until(self.is_ready, 40):
            raise SetupError(
                f"the cluster is not ready: {self.run_command('status', check=False).output}"
            )
        return self

    def export_secret(self, session):
        """Writes the secret of `session` to a file, as a member would keep it, and returns the path."""
        rows = (
            line.split(",") for line in next(self.root.rglob("logins.csv")).read_text().splitlines()
        )
        path = self.root / f"session-{session}.secret"
        write_private_file(path, next(row[2] for row in rows if row[0] == str(session)))
        return path

    def can_log_in(self, session, secret_file):
        return (
            self.run_command(
                f"order list --session {session} --secret-file", secret_file, check=False
            ).returncode
            == 0
        )


def run_reproduction(check_behavior):
    """Calls `check_behavior(root, is_control)`, which returns (is_correct, expected, got), and exits."""
    status = 2
    with tempfile.TemporaryDirectory() as root:
        try:
            is_correct, expected, got = check_behavior(Path(root), "--control" in sys.argv)
            print(f"expected: {expected}; got: {got}".replace(f"{root}/", ""))
            status = 0 if is_correct else 1
        except Exception as error:
            traceback.print_exc()
            print(f"expected: a successful set-up; got: {error!r}"[:600])
        finally:
            for function in reversed(_cleanup_functions):
                function()
    sys.exit(status)
