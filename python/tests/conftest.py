"""A real three-node cluster with TLS. LOTUS_EXECUTABLE names the program."""

import asyncio
import csv
import inspect
import json
import os
import subprocess
import time
import tomllib
from contextlib import contextmanager
from pathlib import Path

import pytest

from lotus_exchange import ConnectionOptions, Credentials

EXECUTABLE = os.environ.get("LOTUS_EXECUTABLE", Path(__file__).parents[2] / "target/debug/lotus")
TIMEOUT = 60
# A busy test machine must cause neither refusals nor failovers.
SETTINGS = [
    "force_tls=true",
    "order_deadline=5s",
    "cancel_deadline=10s",
    "failure_timeout=1s",
    "election_timeout=2s",
    "journal_segment_size=1MiB",
]


class Venue:
    def __init__(self, directory):
        self.directory = directory
        self.ca_file = directory / "tls/ca.pem"

    def run_command(self, *arguments):
        command = [EXECUTABLE, *arguments, "--dir", self.directory]
        return subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=TIMEOUT).stdout

    @contextmanager
    def run_cluster(self, *arguments):
        with subprocess.Popen([EXECUTABLE, "up", *arguments, "--dir", self.directory]) as process:
            try:
                self.wait_until_trading()
                yield
            finally:
                process.terminate()

    def wait_until_trading(self):
        deadline = time.monotonic() + TIMEOUT
        command = [EXECUTABLE, "status", "--json", "--dir", self.directory]
        while True:
            status = json.loads(subprocess.run(command, capture_output=True).stdout or "{}")
            if status.get("is_trading") and all(node["pid"] for node in status["nodes"]):
                return status
            assert time.monotonic() < deadline, status
            time.sleep(0.05)

    def list_addresses(self, port):
        nodes = tomllib.loads((self.directory / "cluster.toml").read_text())["nodes"]
        return [node[f"{port}_address"] for node in nodes]

    def get_credentials(self, session):
        """Consecutive sessions belong to different firms."""
        rows = csv.DictReader((self.directory / "logins.csv").read_text().splitlines())
        return Credentials(session, {int(row["session"]): row["secret"] for row in rows}[session])

    def create_options(self, session, port="order", **changes):
        values = {
            "addresses": self.list_addresses(port),
            "credentials": self.get_credentials(session),
            "ca_file": self.ca_file,
            "connect_timeout": TIMEOUT,
            "login_timeout": 5,
            "response_timeout": 5,
        }
        return ConnectionOptions(**values | changes)


@pytest.fixture
def venue(tmp_path):
    venue = Venue(tmp_path / "cluster")
    settings = (f"--set={setting}" for setting in SETTINGS)
    with venue.run_cluster("--nodes=3", "--partitions=3", *settings):
        yield venue


def pytest_pyfunc_call(pyfuncitem):
    """Runs a coroutine test in its own event loop."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    coroutine = pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names})
    asyncio.run(asyncio.wait_for(coroutine, TIMEOUT))
    return True
