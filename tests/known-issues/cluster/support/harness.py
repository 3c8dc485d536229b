"""A temporary cluster of `lotus node` processes, and a minimal client of the native protocol."""

import ctypes
import http.client
import itertools
import json
import os
import select
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path

LOTUS = os.environ.get("LOTUS", "lotus")
BASE_PORT = int(os.environ.get("LOTUS_BASE_PORT", "6000"))
IS_CONTROL = "--control" in sys.argv
PORTS_PER_NODE = 6
LIBC = ctypes.CDLL(None, use_errno=True)
PR_SET_PDEATHSIG = 1
SCHEMA_ID = 19544
LOGIN, NEW_ORDER, CANCEL, HEARTBEAT_REQUEST = 1, 2, 3, 5
LOGIN_ACCEPTED, REPLAY_COMPLETE, REFUSED, PENDING, INVALID, HEARTBEAT, LOGOUT = range(101, 108)
ACCEPTED, REPLACED, CANCELED, EXECUTED, REJECTED = range(111, 116)
MOVE_REQUEST = 120
BUY, SELL, DAY, IMMEDIATE_OR_CANCEL = 1, 2, 1, 2


class SetupError(Exception):
    """A precondition of the reproduction does not hold."""


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(condition, timeout, interval=0.1):
    """Returns the first true result of `condition`, or its last result after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def get_partition(symbol, partition_count):
    value = 0xCBF29CE484222325
    for byte in symbol.encode().ljust(8, b"\0"):
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return (value ^ value >> 32) % 2**32 % partition_count


def list_symbols(partition_count):
    """Returns one symbol for each partition, indexed by partition."""
    symbols = {}
    for index in itertools.count():
        symbols.setdefault(get_partition(f"S{index}", partition_count), f"S{index}")
        if len(symbols) == partition_count:
            return [symbols[partition] for partition in range(partition_count)]


def get_secret(session):
    return f"{session:08x}".rjust(64, "a")


def encode_frame(template, layout, *values, group=b""):
    block = struct.pack("<" + layout, *values)
    return (
        struct.pack("<5H", 10 + len(block) + len(group), len(block), template, SCHEMA_ID, 2)
        + block
        + group
    )


def encode_login(session, next_request_id=0, report_numbers=None):
    entries = [
        struct.pack("<HQB", partition, number, 1)
        for partition, number in (report_numbers or {}).items()
    ]
    group = struct.pack("<HH", 11, len(entries)) + b"".join(entries)
    secret = bytes.fromhex(get_secret(session))
    return encode_frame(
        LOGIN,
        "HI32sQBBIQ",
        3,
        session,
        secret,
        time.time_ns() // 1000,
        0,
        0,
        0,
        next_request_id,
        group=group,
    )


def encode_order(
    request_id, symbol, side=BUY, price=10000, quantity=1, time_in_force=IMMEDIATE_OR_CANCEL
):
    return encode_frame(
        NEW_ORDER,
        "Q8sQQQQBBIBB",
        request_id,
        symbol.encode(),
        0,
        request_id,
        price,
        quantity,
        side,
        time_in_force,
        0,
        0,
        1,
    )


class Connection:
    def __init__(self, address, tls_context=None, timeout=2):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=host)
        self.socket.setblocking(False)
        self.input, self.output, self.is_closed = b"", b"", False

    def send_bytes(self, data):
        self.output += data
        try:
            while self.output:
                self.output = self.output[self.socket.send(self.output) :]
        except (BlockingIOError, ssl.SSLWantWriteError, ssl.SSLWantReadError):
            pass
        except OSError:
            self.output = b""

    def receive_frames(self, timeout=0):
        """Returns the (template, block) pairs that have arrived, after waiting at most `timeout` seconds."""
        if timeout > 0 and not self.is_closed:
            poller = select.poll()
            poller.register(self.socket, select.POLLIN)
            poller.poll(timeout * 1000)
        chunks = [self.input]
        while not self.is_closed and len(chunks) < 64:
            try:
                chunks.append(self.socket.recv(1 << 16))
                self.is_closed = not chunks[-1]
            except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
                break
            except OSError:
                self.is_closed = True
        data, offset, frames = b"".join(chunks), 0, []
        while offset + 10 <= len(data) and (
            end := offset + data[offset] + (data[offset + 1] << 8)
        ) <= len(data):
            frames.append((data[offset + 4], data[offset + 10 : end]))
            offset = end
        self.input = data[offset:]
        return frames

    def close(self):
        self.is_closed = True
        self.socket.close()


class Cluster:
    """Node N is in zone N mod 3. Session N belongs to firm N mod 8 + 1."""

    def __init__(self, node_count=3, partition_count=3, session_count=32, **settings):
        self.root = Path(tempfile.mkdtemp(prefix="lotus-"))
        self.directory = self.root / "cluster"
        self.node_count, self.partition_count, self.session_count = (
            node_count,
            partition_count,
            session_count,
        )
        self.settings = {"order_deadline": "100ms"} | settings
        self.symbols = list_symbols(partition_count)
        self.processes, self.other_processes, self.node_directories = {}, [], {}
        self.tls_context = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.processes.values(), *self.other_processes]:
            process.kill()
            process.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def get_host(self, node):
        return "127.0.0.1"

    def get_base_port(self, node):
        return BASE_PORT + PORTS_PER_NODE * node

    def initialize_directory(self):
        sessions = range(1, self.session_count + 1)
        tables = {
            "instruments": [
                "symbol,tick_size,lot_size",
                *(f"{symbol},0.01,1" for symbol in self.symbols),
            ],
            "firms": ["firm,name", *(f"{firm},Firm {firm}" for firm in range(1, 9))],
            "logins": [
                "session,firm,secret",
                *(f"{id},{id % 8 + 1},{get_secret(id)}" for id in sessions),
            ],
        }
        options = [f"--set={key}={value}" for key, value in self.settings.items()]
        for name, rows in tables.items():
            path = self.root / f"{name}.csv"
            path.touch(0o600)
            path.write_text("\n".join(rows) + "\n")
            options.append(f"--{name}={path}")
        hosts = ",".join(map(self.get_host, range(self.node_count)))
        self.run_command(
            "init",
            "--host",
            hosts,
            "--base-port",
            BASE_PORT,
            "--partitions",
            self.partition_count,
            *options,
            check=True,
        )
        self.admin_secret = (self.directory / "admin.secret").read_text().strip()
        if (self.directory / "tls/ca.pem").exists():
            self.tls_context = ssl.create_default_context(cafile=self.directory / "tls/ca.pem")

    def start_cluster(self):
        self.initialize_directory()
        for node in range(self.node_count):
            self.start_node(node)
        self.require_readiness()

    def prepare_process(self, node):
        LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)

    def start_node(self, node):
        config = self.node_directories.get(node, self.directory) / f"node-{node}/node.toml"
        with open(self.root / f"node-{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                [LOTUS, "node", "--config", config],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=lambda: self.prepare_process(node),
            )

    def stop_node(self, node, signal_number=signal.SIGKILL):
        process = self.processes.pop(node)
        process.send_signal(signal_number)
        return process.wait()

    def spawn_command(self, *arguments, directory=None):
        command = [LOTUS, *map(str, arguments), "--dir", directory or self.directory]
        process = subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.other_processes = [
            other for other in self.other_processes if other.returncode is None
        ] + [process]
        return process

    def run_command(self, *arguments, check=False, timeout=120, directory=None):
        process = self.spawn_command(*arguments, directory=directory)
        output, errors = process.communicate(timeout=timeout)
        require_condition(
            not (check and process.returncode),
            f"{arguments} exited with {process.returncode}: {errors[-500:]}",
        )
        return subprocess.CompletedProcess(arguments, process.returncode, output, errors)

    def add_node(self, *options):
        """Registers the next node id with `lotus admin add-node`, starts it and returns the id."""
        node = len(self.list_node_configs())
        self.run_command(
            "admin",
            "add-node",
            "--host",
            self.get_host(node),
            "--base-port",
            self.get_base_port(node),
            *options,
            check=True,
        )
        self.start_node(node)
        return node

    def list_node_configs(self):
        return tomllib.loads((self.directory / "cluster.toml").read_text())["nodes"]

    def get_address(self, node, listener):
        offset = ["peer", "order", "feed", "admin", "fix", "itch"].index(listener)
        return f"{self.get_host(node)}:{self.get_base_port(node) + offset}"

    def send_admin_request(self, node, path, timeout=2):
        """Returns the HTTP status and the body. The status is 0 if the node does not answer."""
        address = self.get_address(node, "admin")
        connection = (
            http.client.HTTPSConnection(address, timeout=timeout, context=self.tls_context)
            if self.tls_context
            else http.client.HTTPConnection(address, timeout=timeout)
        )
        try:
            connection.request(
                "GET", path, headers={"Authorization": f"Bearer {self.admin_secret}"}
            )
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            connection.close()

    def fetch_json(self, node, path):
        status, body = self.send_admin_request(node, path)
        return json.loads(body) if status == 200 else None

    def fetch_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def is_ready(self):
        status = self.fetch_status()
        return (
            bool(status.get("is_trading"))
            and all(
                replica["state"] in ("leader", "standby")
                and not replica["is_retiring"]
                and not replica["missing_entry_count"]
                for group in [*status["partitions"], status["control"]]
                for replica in group["replicas"]
            )
            and all(
                self.send_admin_request(node["id"], "/ready")[0] == 200
                for node in status["nodes"]
                if node["id"] in self.processes and node["state"] == "active"
            )
        )

    def require_readiness(self, timeout=60):
        if not wait_until(self.is_ready, timeout):
            raise SetupError(
                f"the cluster is not ready after {timeout} s:\n{self.run_command('status').stdout}"
            )

    def log_in(self, node, session, next_request_id=0, report_numbers=None):
        connection = Connection(self.get_address(node, "order"), self.tls_context)
        connection.send_bytes(encode_login(session, next_request_id, report_numbers))
        return connection

    def measure_acceptance_delays(self, node, session, timeout):
        """Sends orders through `node`. Returns the seconds until each partition accepted one, by partition."""
        start_time, first_id = time.monotonic(), 2**53 + time.time_ns() // 1000
        request_ids, delays, connection = itertools.count(first_id), {}, None
        while len(delays) < self.partition_count and time.monotonic() < start_time + timeout:
            if connection is None or connection.is_closed:
                connection = self.log_in(node, session, next(request_ids))
            connection.send_bytes(
                b"".join(
                    encode_order(next(request_ids), symbol)
                    for partition, symbol in enumerate(self.symbols)
                    if partition not in delays
                )
            )
            time.sleep(0.05)
            for template, block in connection.receive_frames():
                if template == ACCEPTED and struct.unpack_from("<Q", block, 32)[0] >= first_id:
                    partition = self.symbols.index(block[16:24].rstrip(b"\0").decode())
                    delays.setdefault(partition, time.monotonic() - start_time)
        connection.close()
        return delays


def run_reproduction(function):
    """`function` returns (is_correct, summary). Exits with 0 if correct, 1 if not, and 2 if the set-up failed."""
    try:
        is_correct, summary = function()
    except Exception as error:
        traceback.print_exc()
        print(f"expected a working set-up; got {error!r}"[:600])
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_correct else 1)


class OrderStream:
    """A thread that sends `batch_size` orders to every partition at each `interval`, through one gateway."""

    def __init__(self, cluster, node, session, interval=0.001, batch_size=1):
        self.acceptance_times = [[time.monotonic()] for _ in cluster.symbols]
        self.is_stopping = False
        self.thread = threading.Thread(
            target=self.send_orders,
            args=(cluster, node, session, interval, batch_size),
            daemon=True,
        )
        self.thread.start()

    def send_orders(self, cluster, node, session, interval, batch_size):
        request_ids, report_numbers, connection = (
            itertools.count(2**53 + time.time_ns() // 1000),
            {},
            None,
        )
        partitions = {
            symbol.encode().ljust(8, b"\0"): partition
            for partition, symbol in enumerate(cluster.symbols)
        }
        while not self.is_stopping:
            time.sleep(interval)
            try:
                if connection is None or connection.is_closed:
                    connection = cluster.log_in(node, session, next(request_ids), report_numbers)
            except OSError:
                continue
            connection.send_bytes(
                b"".join(
                    encode_order(next(request_ids), symbol)
                    for symbol in cluster.symbols * batch_size
                )
            )
            for template, block in connection.receive_frames():
                if ACCEPTED <= template <= REJECTED:
                    report_numbers[partitions[block[16:24]]] = struct.unpack_from("<Q", block)[0]
                if template == ACCEPTED:
                    self.acceptance_times[partitions[block[16:24]]].append(time.monotonic())

    def count_accepted_orders(self):
        return sum(len(times) - 1 for times in self.acceptance_times)

    def stop_stream(self):
        """Returns each partition's longest time in seconds without an accepted order."""
        self.is_stopping = True
        self.thread.join()
        return [
            round(
                max(
                    later - earlier
                    for earlier, later in itertools.pairwise([*times, time.monotonic()])
                ),
                2,
            )
            for times in self.acceptance_times
        ]


def enter_network_namespace():
    """Moves this process into a new network namespace with only a loopback interface. Needs `ip`."""
    clone_new_user, clone_new_network = 0x10000000, 0x40000000
    user_id, group_id = os.getuid(), os.getgid()
    if LIBC.unshare(clone_new_network) != 0:
        require_condition(
            LIBC.unshare(clone_new_user | clone_new_network) == 0,
            "cannot create a network namespace",
        )
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def add_input_filter(*rules):
    """Adds nftables `rules` to the input hook. Call `enter_network_namespace` first."""
    script = (
        "table inet test { chain input { type filter hook input priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def write_history(cluster, gateway, replica, min_snapshot_count):
    """Trades through `gateway` until node `replica` stores `min_snapshot_count` snapshots."""
    stream = OrderStream(cluster, gateway, 1, batch_size=150)
    data_directory = cluster.directory / f"node-{replica}/data"
    has_snapshots = wait_until(
        lambda: len(list(data_directory.glob("*/snapshot*"))) >= min_snapshot_count, 80, 0.5
    )
    stream.stop_stream()
    require_condition(
        has_snapshots, f"node {replica} has fewer than {min_snapshot_count} snapshots after 80 s"
    )
