"""A temporary cluster of `lotus node` processes, and minimal native protocol clients."""

import ctypes
import http.client
import json
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

LOTUS = os.environ.get("LOTUS", "lotus")
BASE_PORT = int(os.environ.get("LOTUS_BASE_PORT", 8000))
FIRM_COUNT, SESSION_COUNT = 4, 32
BUY, SELL = 1, 2
DAY, IMMEDIATE_OR_CANCEL, FILL_OR_KILL, GOOD_TILL_CANCEL = 1, 2, 3, 4
LOGIN_ACCEPTED, REPLAY_COMPLETE, REFUSED, PENDING, INVALID, LOGOUT, REPORTS_EXPIRED = (
    101,
    102,
    103,
    104,
    105,
    107,
    108,
)
ACCEPTED, REPLACED, CANCELED, EXECUTED, REJECTED, MASS_CANCELED = 111, 112, 113, 114, 115, 117
REQUEST_ID_OFFSETS = {
    REFUSED: 0,
    INVALID: 0,
    ACCEPTED: 32,
    REPLACED: 32,
    CANCELED: 32,
    REJECTED: 24,
    MASS_CANCELED: 24,
}
PRCTL, PR_SET_PDEATHSIG = ctypes.CDLL(None).prctl, 1


def require_condition(condition, message):
    if not condition:
        raise RuntimeError(message)


def wait_until(condition, timeout, interval=0.1):
    """Returns whether `condition` becomes true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def get_secret(session):
    return f"{session:04x}".rjust(64, "a")


class Cluster:
    """A cluster from `lotus init`. Session N belongs to firm (N - 1) % 4 + 1."""

    def __init__(
        self, parent_directory, settings=(), node_count=3, partition_count=1, symbols=("AAA",)
    ):
        self.parent_directory = Path(parent_directory)
        self.directory = self.parent_directory / "cluster"
        self.node_count, self.partition_count, self.processes = node_count, partition_count, {}
        tables = {
            "instruments": [
                "symbol,tick_size,lot_size",
                *(f"{symbol},0.01,1" for symbol in symbols),
            ],
            "firms": ["firm,name", *(f"{firm},Firm {firm}" for firm in range(1, FIRM_COUNT + 1))],
            "logins": [
                "session,firm,secret",
                *(
                    f"{session},{(session - 1) % FIRM_COUNT + 1},{get_secret(session)}"
                    for session in range(1, SESSION_COUNT + 1)
                ),
            ],
        }
        settings = {"order_deadline": "500ms", "failure_timeout": "300ms"} | dict(settings)
        options = [f"--set={key}={value}" for key, value in settings.items()]
        for name, rows in tables.items():
            path = self.parent_directory / f"{name}.csv"
            path.touch(0o600)
            path.write_text("\n".join(rows) + "\n")
            options.append(f"--{name}={path}")
        self.run_command(
            "init --enable-faults --host",
            ",".join(["127.0.0.1"] * node_count),
            "--base-port",
            BASE_PORT,
            "--partitions",
            partition_count,
            *options,
        )
        self.nodes = tomllib.loads((self.directory / "cluster.toml").read_text())["nodes"]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_nodes()

    def run_command(self, command, *arguments, check=True, timeout=60):
        result = subprocess.run(
            [LOTUS, *command.split(), *map(str, arguments), "--dir", str(self.directory)],
            capture_output=True,
            text=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
        )
        require_condition(
            not check or result.returncode == 0,
            f"`lotus {command}` exited with {result.returncode}: {result.stdout}{result.stderr}",
        )
        return result

    def get_address(self, node, listener):
        host, port = self.nodes[node][f"{listener}_address"].rsplit(":", 1)
        return host, int(port)

    def get_data_directory(self, node):
        return self.directory / f"node-{node}/data"

    def start_nodes(self, *nodes, environment=None):
        for node in nodes or range(self.node_count):
            with (self.parent_directory / f"node-{node}.log").open("a") as log:
                self.processes[node] = subprocess.Popen(
                    [LOTUS, "node", "--config", self.directory / f"node-{node}/node.toml"],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ | (environment or {}),
                    preexec_fn=lambda: PRCTL(PR_SET_PDEATHSIG, signal.SIGKILL),
                )

    def kill_nodes(self, *nodes, signal_number=signal.SIGKILL):
        processes = [self.processes[node] for node in nodes or self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(30)

    def fetch_path(self, node, path, body=None, token=None):
        """Returns the HTTP status and body of `path` on the admin port, or status 0 without a
        response.

        A `body` is posted as JSON. `token` defaults to the admin secret.
        """
        connection = http.client.HTTPConnection(*self.get_address(node, "admin"), timeout=3)
        try:
            secret = token or (self.directory / "admin.secret").read_text().strip()
            headers = {"Authorization": f"Bearer {secret}", "Content-Type": "application/json"}
            method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, path, text, headers)
            response = connection.getresponse()
            return response.status, response.read().decode().strip()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        finally:
            connection.close()

    def post_json(self, node, path, body, token=None):
        status, text = self.fetch_path(node, path, body, token)
        require_condition(
            status in (200, 204), f"POST {path} on node {node} returned {status}: {text}"
        )
        return json.loads(text or "null")

    def inject_fault(self, node, kind, **fields):
        self.post_json(node, "/faults", {"kind": kind, **fields})

    def wait_for_readiness(self, *nodes, timeout=30):
        nodes = nodes or range(self.node_count)
        return wait_until(
            lambda: all(self.fetch_path(node, "/ready")[0] == 200 for node in nodes), timeout
        )

    def require_readiness(self, *nodes, timeout=30):
        if not self.wait_for_readiness(*nodes, timeout=timeout):
            raise RuntimeError(
                f"not ready: {[self.fetch_path(node, '/ready') for node in range(self.node_count)]}"
            )

    def fetch_status(self):
        return json.loads(self.run_command("status --json", check=False).stdout or "{}")

    def list_replicas(self, partition=0):
        """Returns the node ids of `partition`'s replicas, the leader first."""
        replicas = self.fetch_status()["partitions"][partition]["replicas"]
        replicas.sort(key=lambda replica: replica["state"] != "leader")
        require_condition(replicas[0]["state"] == "leader", f"partition {partition} has no leader")
        return [replica["node"] for replica in replicas]


def encode_frame(template, layout, *values, group=b""):
    block = struct.pack("<" + layout, *values)
    return (
        struct.pack("<5H", 10 + len(block) + len(group), len(block), template, 19544, 2)
        + block
        + group
    )


def read_uint64(block, offset=0):
    return struct.unpack_from("<Q", block, offset)[0]


class Connection:
    def __init__(self, address):
        self.socket = socket.create_connection(address, timeout=10)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.buffer, self.heartbeat_time = b"", time.monotonic()

    def receive_frames(self, timeout):
        """Returns the (template, block) pairs of one read. Raises ConnectionError at the end of
        the stream.
        """
        if time.monotonic() > self.heartbeat_time + 0.5:
            self.heartbeat_time = time.monotonic()
            self.socket.sendall(encode_frame(5, "Q", 0))
        if not select.select([self.socket], [], [], timeout)[0]:
            return []
        data = self.socket.recv(1 << 18)
        if not data:
            raise ConnectionError("the node closed the connection")
        data, offset, frames = self.buffer + data, 0, []
        while len(data) - offset >= 10:
            length, _, template = struct.unpack_from("<3H", data, offset)
            if len(data) - offset < length:
                break
            frames.append((template, data[offset + 10 : offset + length]))
            offset += length
        self.buffer = data[offset:]
        return frames

    def receive_until(self, is_last, timeout):
        """Returns the frames up to the read in which `is_last(template, block)` holds, or until
        `timeout`.
        """
        frames, deadline = [], time.monotonic() + timeout
        while time.monotonic() < deadline:
            new_frames = self.receive_frames(0.05)
            frames += new_frames
            if any(is_last(*frame) or frame[0] == LOGOUT for frame in new_frames):
                break
        return frames

    def close(self):
        self.socket.close()


class OrderConnection(Connection):
    """A login without cancel on disconnect. `positions` maps partitions to last report numbers."""

    def __init__(
        self, cluster, node, session, positions=(), cancel_on_disconnect=False, epoch=None
    ):
        super().__init__(cluster.get_address(node, "order"))
        positions = dict(positions)
        group = struct.pack("<HH", 11, len(positions))
        group += b"".join(struct.pack("<HQB", *position, 1) for position in positions.items())
        time_us = time.time_ns() // 1000
        self.epoch, self.request_id = epoch or time_us, 2**53 + time_us
        self.socket.sendall(
            encode_frame(
                1,
                "HI32sQBBIQ",
                3,
                session,
                bytes.fromhex(get_secret(session)),
                self.epoch,
                cancel_on_disconnect,
                0,
                1000,
                self.request_id + 1,
                group=group,
            )
        )

    def encode_request(self, template, symbol, layout, *values):
        self.request_id += 1
        return encode_frame(template, "Q8sQ" + layout, self.request_id, symbol.encode(), 0, *values)

    def encode_order(
        self,
        symbol,
        side,
        quantity,
        price,
        time_in_force=DAY,
        display_quantity=0,
        is_post_only=0,
        self_trade_prevention=0,
    ):
        """The order id equals the request id. `price` is in units of 0.0001."""
        return self.encode_request(
            2,
            symbol,
            "QQQBBIBB",
            self.request_id + 1,
            price,
            quantity,
            side,
            time_in_force,
            display_quantity,
            is_post_only,
            self_trade_prevention,
        )

    def wait_for_replay(self, timeout=20):
        return self.receive_until(lambda template, _: template == REPLAY_COMPLETE, timeout)

    def submit_request(self, frame, timeout=5):
        """Sends the request that was encoded last. Returns its outcome, or (None, b"") after
        `timeout`.
        """

        def is_outcome(template, block):
            return (
                template in REQUEST_ID_OFFSETS
                and read_uint64(block, REQUEST_ID_OFFSETS[template]) == self.request_id
            )

        self.socket.sendall(frame)
        return next(
            (item for item in self.receive_until(is_outcome, timeout) if is_outcome(*item)),
            (None, b""),
        )

    def wait_for_acceptance(self, symbol, timeout):
        """Sends orders for `symbol` one at a time. Returns whether one is accepted within
        `timeout` seconds.
        """

        def is_accepted():
            frame = self.encode_order(symbol, BUY, 1, 100000, IMMEDIATE_OR_CANCEL)
            return self.submit_request(frame, timeout)[0] == ACCEPTED

        return wait_until(is_accepted, timeout, interval=0.02)


def open_session(cluster, node, symbol="AAA"):
    """Returns a connection of session 1 to `node` that has had an order for `symbol` accepted."""
    connection = OrderConnection(cluster, node, 1)
    connection.wait_for_replay()
    require_condition(
        connection.wait_for_acceptance(symbol, 10), "no order was accepted before the fault"
    )
    return connection


def run_case(check_case):
    """Runs `check_case(directory, is_control)`, which returns (is_correct, expected, got), and
    exits.
    """
    try:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            is_correct, expected, got = check_case(Path(directory), "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error}")
        sys.exit(2)
    print(f"expected: {expected}; got: {got}")
    sys.exit(0 if is_correct else 1)
