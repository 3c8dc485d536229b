"""A temporary three-node cluster, a TCP proxy with faults, and the exit status convention."""

import asyncio
import csv
import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

sys.dont_write_bytecode = True
try:
    LOTUS = os.environ["LOTUS"]
    SOURCE = Path(os.environ["LOTUS_SOURCE"]).resolve()
except KeyError as error:
    print(f"set-up failed: the environment variable {error} is not set")
    sys.exit(2)
BASE_PORT = int(os.environ.get("LOTUS_BASE_PORT", 14000))
IS_CONTROL = "--control" in sys.argv
PORTS_PER_NODE = 6
PR_SET_PDEATHSIG = 1
PRCTL = ctypes.CDLL(None).prctl
sys.path.insert(0, str(SOURCE / "python/src"))

from lotus_exchange import ConnectionOptions, Credentials


def require_condition(condition, message):
    """Ends the script with status 2 if a precondition does not hold."""
    if not condition:
        raise RuntimeError(message)


class Cluster:
    """Runs `lotus node` processes. Sessions N and N + 4 belong to firm N."""

    def __init__(self, node_count=3, init_arguments=(), **settings):
        self.node_count, self.init_arguments = node_count, init_arguments
        self.settings = {"order_deadline": "200ms", "failure_timeout": "300ms"} | settings
        self.processes = {}

    def __enter__(self):
        self.root = Path(tempfile.mkdtemp(prefix="lotus-clients-"))
        self.directory = self.root / "cluster"
        try:
            options = [f"--set={key}={value}" for key, value in self.settings.items()]
            hosts = ",".join(["127.0.0.1"] * self.node_count)
            result = self.run_command(
                "init", "--host", hosts, "--base-port", BASE_PORT, *options, *self.init_arguments
            )
            require_condition(result.returncode == 0, f"lotus init failed: {result.stderr}")
            rows = csv.DictReader(next(self.root.rglob("logins.csv")).read_text().splitlines())
            self.secrets = {int(row["session"]): row["secret"] for row in rows}
            for node in range(self.node_count):
                self.start_node(node)
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.stop_node(node)
        shutil.rmtree(self.root, ignore_errors=True)

    def start_node(self, node):
        with (self.root / f"node-{node}.log").open("a") as log:
            self.processes[node] = subprocess.Popen(
                [LOTUS, "node", "--config", self.directory / f"node-{node}/node.toml"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=lambda: PRCTL(PR_SET_PDEATHSIG, signal.SIGKILL),
            )

    def stop_node(self, node, signal_number=signal.SIGKILL):
        process = self.processes.pop(node)
        process.send_signal(signal_number)
        process.wait()

    def is_ready(self, node):
        with suppress(OSError):
            with socket.create_connection(("127.0.0.1", self.get_port(node, 3)), 2) as connection:
                connection.sendall(b"GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")
                return b" 200" in connection.recv(64)
        return False

    def wait_until_ready(self, timeout=40):
        deadline = time.monotonic() + timeout
        while True:
            if self.settings.get("force_tls"):
                status = json.loads(self.run_command("status", "--json").stdout or "{}")
                if status.get("is_trading"):
                    return
            elif all(map(self.is_ready, self.processes)):
                return
            require_condition(
                time.monotonic() < deadline, f"the cluster is not ready after {timeout} s"
            )
            time.sleep(0.1)

    def run_command(self, *arguments, **options):
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "timeout": 90} | options
        return subprocess.run(
            [LOTUS, *map(str, arguments), "--dir", self.directory], text=True, **options
        )

    def list_order_ids(self, session):
        """Returns the ids of the session's live orders, without a login."""
        result = self.run_command("admin", "orders", "--session", session, "--json")
        require_condition(result.returncode == 0, f"lotus admin orders failed: {result.stderr}")
        return sorted(int(order["order_id"]) for order in json.loads(result.stdout)["orders"])

    def get_port(self, node, offset=1):
        """The `offset` is 1 for orders, 2 for the feed and 3 for the admin API."""
        return BASE_PORT + PORTS_PER_NODE * node + offset

    def list_addresses(self, offset=1):
        return [f"127.0.0.1:{self.get_port(node, offset)}" for node in range(self.node_count)]

    def create_options(self, session, addresses=None, **options):
        credentials = Credentials(session, self.secrets[session])
        return ConnectionOptions(addresses or self.list_addresses(), credentials, **options)


class Link:
    """One proxied connection. Clearing a gate delays that direction until it is set again."""

    def __init__(self, client, server):
        self.sockets = client, server
        self.upstream_gate, self.downstream_gate = threading.Event(), threading.Event()
        self.upstream_gate.set()
        self.downstream_gate.set()
        self.filter_upstream = self.filter_downstream = lambda data: data

    def start_threads(self):
        client, server = self.sockets
        for arguments in ((client, server, "upstream"), (server, client, "downstream")):
            threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, direction):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                getattr(self, f"{direction}_gate").wait()
                destination.sendall(getattr(self, f"filter_{direction}")(data))
        getattr(self, f"{direction}_gate").wait()
        self.close()

    def close(self):
        for endpoint in self.sockets:
            with suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)


class Proxy:
    """Forwards a loopback port. `configure_link` is called for each new connection."""

    def __init__(self, index, target_port, configure_link=lambda link: None):
        self.target_port, self.configure_link, self.links = target_port, configure_link, []
        port = BASE_PORT + 40 + index
        self.address = f"127.0.0.1:{port}"
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for endpoint in (client, server):
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            link = Link(client, server)
            self.configure_link(link)
            self.links.append(link)
            link.start_threads()

    def close_links(self):
        links, self.links = self.links, []
        for link in links:
            link.close()


async def retry_request(send_request, expected_class):
    """Repeats a request that had no effect, and returns its outcome of `expected_class`."""
    for _ in range(50):
        outcome = await send_request()
        if type(outcome).__name__ not in ("Refused", "Voided"):
            break
        await asyncio.sleep(0.1)
    require_condition(
        isinstance(outcome, expected_class), f"expected {expected_class.__name__}, got {outcome}"
    )
    return outcome


async def wait_for_replay(session, partition_count=12):
    """Receives events until every partition has sent `ReplayComplete`, and returns them."""
    events, partitions = [], set()
    async with asyncio.timeout(60):
        while len(partitions) < partition_count:
            events.append(await session.receive_event())
            if type(events[-1]).__name__ == "ReplayComplete":
                partitions.add(events[-1].partition)
    return events


def build_rust_program(name, directory):
    """Builds support/`name`.rs against the checkout's lotus-client, and returns the executable."""
    crate = Path(directory) / name
    (crate / "src").mkdir(parents=True)
    shutil.copy(Path(__file__).with_name(f"{name}.rs"), crate / "src/main.rs")
    shutil.copy(SOURCE / "Cargo.lock", crate)
    (crate / "Cargo.toml").write_text(
        f'[package]\nname = "{name}"\nversion = "0.0.0"\nedition = "2024"\n[workspace]\n[dependencies]\n'
        f'lotus-client = {{ path = "{SOURCE}/crates/lotus-client" }}\n'
        f'lotus-types = {{ path = "{SOURCE}/crates/lotus-types" }}\n[profile.dev]\ndebug = false\n'
    )
    target = Path(os.environ.get("CARGO_TARGET_DIR", crate / "target"))
    result = subprocess.run(
        ["cargo", "build", "-q", "-j4", "--target-dir", target],
        cwd=crate,
        capture_output=True,
        text=True,
    )
    require_condition(result.returncode == 0, f"cargo build failed: {result.stderr}")
    return target / "debug" / name


def run_case(check_behavior):
    """`check_behavior` returns (is_correct, expected, got). Exits with 0, 1, or 2 after an exception."""
    try:
        is_correct, expected, got = check_behavior()
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    print(f"expected: {expected}; got: {got}")
    sys.exit(0 if is_correct else 1)
