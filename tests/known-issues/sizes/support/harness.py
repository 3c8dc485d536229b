"""A temporary cluster of `lotus node` processes, and a bulk client of the native protocol."""

import collections
import contextlib
import ctypes
import http.client
import json
import os
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

LOTUS = os.environ.get("LOTUS", "lotus")
IS_CONTROL = "--control" in sys.argv
PORTS_PER_NODE = 6
LISTENERS = ["peer", "order", "feed", "admin", "fix", "itch"]
LIBC = ctypes.CDLL(None, use_errno=True)
PR_SET_PDEATHSIG = 1
SCHEMA_ID = 19544
LOGIN, NEW_ORDER, CANCEL, HEARTBEAT_REQUEST, MASS_QUOTE, NEW_ORDER_WITH_TERMS = 1, 2, 3, 5, 14, 43
LOGIN_ACCEPTED, REPLAY_COMPLETE, REFUSED, PENDING, INVALID, HEARTBEAT, LOGOUT = range(101, 108)
ACCEPTED, REPLACED, CANCELED, EXECUTED, REJECTED = range(111, 116)
MASS_CANCELED, ORDER_STATUS, KILL_SWITCH_STATE, MASS_QUOTE_APPLIED = 117, 118, 130, 143
QUOTE_REJECTED, ACCEPTED_WITH_TERMS = 144, 162
BUY, SELL = 1, 2
DAY, IMMEDIATE_OR_CANCEL, FILL_OR_KILL, GOOD_TILL_CANCEL, AT_THE_OPEN, AT_THE_CLOSE = range(1, 7)
# The offset of `request_id` in the root block of each outcome.
REQUEST_ID_OFFSETS = {
    REFUSED: 0,
    INVALID: 0,
    ACCEPTED: 32,
    ACCEPTED_WITH_TERMS: 32,
    REPLACED: 32,
    CANCELED: 32,
    REJECTED: 24,
    MASS_CANCELED: 24,
    ORDER_STATUS: 24,
    KILL_SWITCH_STATE: 24,
    MASS_QUOTE_APPLIED: 24,
}
UNTHROTTLED = {"session_rate": 10_000_000, "firm_rate": 10_000_000, "max_open_orders": 0}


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


def run_reproduction(function):
    """`function` returns (is_correct, summary). Exits with 0 if correct, 1 if not, and 2 if the set-up failed."""
    try:
        is_correct, summary = function()
    except Exception as error:
        traceback.print_exc()
        print(f"expected a working set-up; got {error!r}"[:600])
        sys.exit(2)
    print(" ".join(summary.split()))
    sys.exit(0 if is_correct else 1)


def compute_hash(data):
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 & 0xFFFFFFFFFFFFFFFF
    return value


def encode_symbol(name):
    if len(name) <= 8:
        return name.encode().ljust(8, b"\0")
    name_hash, product_hash = compute_hash(name.encode()), compute_hash(name.split(" ")[0].encode())
    return (name_hash & ~0xFFFFFF | product_hash & 0xFFFF3F | 0x80).to_bytes(8, "little")


def get_partition(name, partition_count):
    key = encode_symbol(name)
    value = compute_hash(key if len(name) <= 8 else key[:3] + bytes(5))
    return (value ^ value >> 32) % 2**32 % partition_count


def format_series(index):
    """Returns the 21-character name of an option series. Each product has 1,000."""
    product, series = divmod(index, 1000)
    month, strike = series // 100 + 1, series % 100 // 2 * 500 + 10_000
    return f"R{product:04d} 27{month:02d}15{'CP'[series & 1]}{strike:08d}"


def get_secret(session):
    return f"{session:08x}".rjust(64, "a")


def encode_frame(template, layout, *values, group=b""):
    block = struct.pack("<" + layout, *values)
    header = struct.pack("<5H", 10 + len(block) + len(group), len(block), template, SCHEMA_ID, 3)
    return header + block + group


def encode_order(key, order_id, side, price, quantity=1, time_in_force=DAY, display_quantity=0):
    """Like the other requests, it has the id 0, which `Session` replaces."""
    values = (0, key, 0, order_id, price, quantity, side, time_in_force, display_quantity, 0, 1)
    return encode_frame(NEW_ORDER, "Q8sQQQQBBIBB", *values)


def encode_stop(key, order_id, side, price, stop_price, quantity=1, time_in_force=DAY):
    values = (0, key, 0, order_id, price, quantity, side, time_in_force, 0, 0, 1, stop_price)
    return encode_frame(NEW_ORDER_WITH_TERMS, "Q8sQQQQBBIBBQIIIBBH", *values, 0, 0, 0, 0, 0, 0)


def encode_cancel(key, order_id, side=BUY):
    return encode_frame(CANCEL, "Q8sQQB", 0, key, 0, order_id, side)


def encode_mass_quote(keys, bid_price, offer_price, quantity=10):
    """All `keys` must be in one partition."""
    terms = struct.pack("<4Q", bid_price, quantity, offer_price, quantity)
    group = struct.pack("<HH", 40, len(keys)) + b"".join(key + terms for key in keys)
    return encode_frame(MASS_QUOTE, "QQ", 0, 0, group=group)


class Connection:
    def __init__(self, address):
        self.socket = socket.create_connection(address, 5)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.settimeout(30)
        self.input, self.is_closed = b"", False

    def send_bytes(self, data):
        with contextlib.suppress(OSError):
            self.socket.sendall(data)

    def receive_bytes(self, timeout):
        poller = select.poll()
        poller.register(self.socket, select.POLLIN)
        if self.is_closed or not poller.poll(timeout * 1000):
            return b""
        try:
            data = self.socket.recv(1 << 20)
        except OSError:
            data = b""
        self.is_closed = not data
        return data

    def receive_frames(self, timeout=0):
        """Returns the (template, block) pairs that arrive within `timeout` seconds."""
        data, offset, frames = self.input + self.receive_bytes(timeout), 0, []
        while offset + 10 <= len(data):
            end = offset + data[offset] + (data[offset + 1] << 8)
            if end > len(data):
                break
            frames.append((data[offset + 4], data[offset + 10 : end]))
            offset = end
        self.input = data[offset:]
        return frames

    def close(self):
        self.is_closed = True
        self.socket.close()


class Session(Connection):
    """An order connection that skips the replay."""

    def __init__(self, address, session, cancel_on_disconnect=False, skips_replay=True):
        super().__init__(address)
        secret, epoch = bytes.fromhex(get_secret(session)), time.time_ns() // 1000
        values = (3, session, secret, epoch, cancel_on_disconnect, 0, 0, 0, skips_replay, 0, 0)
        group = struct.pack("<HH", 19, 0)
        self.send_bytes(encode_frame(LOGIN, "HI32sQBBIQBQQ", *values, group=group))
        self.counts, self.next_request_id, self.logout_text = collections.Counter(), None, None
        deadline = time.monotonic() + 10
        while self.next_request_id is None and not self.is_closed and time.monotonic() < deadline:
            self.receive_outcomes(0.1)
        require_condition(self.next_request_id, f"session {session}: no login: {self.logout_text}")

    def send_requests(self, frames):
        """Returns the id of the first request."""
        first_id = self.next_request_id
        self.next_request_id += len(frames)
        self.send_bytes(
            b"".join(
                frame[:10] + (first_id + index).to_bytes(8, "little") + frame[18:]
                for index, frame in enumerate(frames)
            )
        )
        return first_id

    def send_heartbeat(self):
        self.send_bytes(encode_frame(HEARTBEAT_REQUEST, "Q", 0))

    def receive_outcomes(self, timeout=0):
        """Returns (request id, template, block) of each outcome, and counts every message by template."""
        outcomes = []
        for template, block in self.receive_frames(timeout):
            self.counts[template] += 1
            if (offset := REQUEST_ID_OFFSETS.get(template)) is not None:
                if request_id := int.from_bytes(block[offset : offset + 8], "little"):
                    outcomes.append((request_id, template, block))
            elif template == LOGIN_ACCEPTED:
                self.next_request_id = int.from_bytes(block[26:34], "little")
            elif template == LOGOUT:
                self.logout_text = f"reason {block[8]}: {block[11:].decode()}"
        return outcomes

    def submit_requests(self, frames, window=2000, timeout=120):
        """Sends `frames`, repeats the refused ones, and returns the number of outcomes by template."""
        frames, retries, pending, counts = iter(frames), [], {}, collections.Counter()
        deadline, is_exhausted = time.monotonic() + timeout, False
        while pending or retries or not is_exhausted:
            require_condition(not self.is_closed, f"the connection ended: {self.logout_text}")
            require_condition(time.monotonic() < deadline, f"{len(pending)} requests are pending")
            if len(pending) <= window // 2:
                batch, retries = retries, []
                while len(batch) + len(pending) < window and not is_exhausted:
                    frame = next(frames, None)
                    is_exhausted = frame is None
                    batch += [] if is_exhausted else [frame]
                pending.update(enumerate(batch, self.send_requests(batch)))
            for request_id, template, _ in self.receive_outcomes(0.05 if pending else 0):
                frame = pending.pop(request_id, None)
                if frame and template == REFUSED:
                    retries.append(frame)
                elif frame:
                    counts[template] += 1
            if retries and not pending:
                time.sleep(0.02)
        return counts


class RequestStream:
    """A thread that sends `frames` at each `interval`, and records (send time, latency, template, block)."""

    def __init__(self, session, frames, interval=0.002):
        self.samples, self.pending, self.is_stopping, self.session = [], {}, False, session
        self.thread = threading.Thread(
            target=self.send_frames, args=(frames, interval), daemon=True
        )
        self.thread.start()

    def send_frames(self, frames, interval):
        next_time = time.monotonic()
        while not self.is_stopping and not self.session.is_closed:
            if (now := time.monotonic()) >= next_time:
                first_id, next_time = self.session.send_requests(frames), now + interval
                self.pending.update(dict.fromkeys(range(first_id, first_id + len(frames)), now))
            outcomes = self.session.receive_outcomes(max(0, next_time - time.monotonic()))
            for request_id, template, block in outcomes:
                if send_time := self.pending.pop(request_id, None):
                    self.samples.append((send_time, time.monotonic() - send_time, template, block))

    def stop(self):
        self.is_stopping = True
        self.thread.join()
        return self.samples


class Cluster:
    """Node N is in zone N mod 3. Session N belongs to firm N mod `firm_count` + 1."""

    def __init__(
        self,
        symbols,
        node_count=3,
        partition_count=12,
        session_count=64,
        firm_count=64,
        base_port=6000,
        **settings,
    ):
        self.root = Path(tempfile.mkdtemp(prefix="lotus-"))
        self.directory, self.symbols, self.base_port = self.root / "cluster", symbols, base_port
        self.node_count, self.partition_count = node_count, partition_count
        self.session_count, self.firm_count = session_count, firm_count
        self.settings, self.processes = {"order_deadline": "500ms"} | settings, {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.stop_node(node)
        shutil.rmtree(self.root, ignore_errors=True)

    def initialize_directory(self):
        sessions, firms = range(1, self.session_count + 1), range(1, self.firm_count + 1)
        tables = {
            "instruments": ["symbol,tick_size,lot_size", *(f"{s},0.01,1" for s in self.symbols)],
            "firms": ["firm,name", *(f"{firm},Firm {firm}" for firm in firms)],
            "logins": [
                "session,firm,secret",
                *(f"{id},{id % self.firm_count + 1},{get_secret(id)}" for id in sessions),
            ],
        }
        options = [f"--set={key}={value}" for key, value in self.settings.items()]
        for name, rows in tables.items():
            path = self.root / f"{name}.csv"
            path.touch(0o600)
            path.write_text("\n".join(rows) + "\n")
            options.append(f"--{name}={path}")
        options += [f"--host={','.join(['127.0.0.1'] * self.node_count)}"]
        options += [f"--base-port={self.base_port}", f"--partitions={self.partition_count}"]
        self.run_command("init", *options, check=True)
        self.admin_secret = (self.directory / "admin.secret").read_text().strip()

    def start_cluster(self, timeout=60):
        self.initialize_directory()
        for node in range(self.node_count):
            self.start_node(node)
        self.require_readiness(timeout)

    def start_node(self, node):
        with open(self.root / f"node-{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                [LOTUS, "node", "--config", self.directory / f"node-{node}/node.toml"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
            )

    def stop_node(self, node, signal_number=signal.SIGKILL):
        process = self.processes.pop(node)
        process.send_signal(signal_number)
        return process.wait()

    def read_log(self, node):
        return (self.root / f"node-{node}.log").read_text()

    def run_command(self, *arguments, check=False, timeout=600, directory=None):
        """The result also has the command's `duration` in seconds."""
        command = [LOTUS, *map(str, arguments), "--dir", directory or self.directory]
        start_time = time.monotonic()
        result = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout
        )
        result.duration = time.monotonic() - start_time
        message = f"{arguments} exited with {result.returncode}: {result.stderr[-500:]}"
        require_condition(not (check and result.returncode), message)
        return result

    def get_address(self, node, listener):
        return "127.0.0.1", self.base_port + PORTS_PER_NODE * node + LISTENERS.index(listener)

    def send_admin_request(self, node, path, timeout=2):
        """Returns the HTTP status and the body. The status is 0 if the node does not answer."""
        connection = http.client.HTTPConnection(*self.get_address(node, "admin"), timeout=timeout)
        try:
            connection.request(
                "GET", path, headers={"Authorization": f"Bearer {self.admin_secret}"}
            )
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()
        finally:
            connection.close()

    def fetch_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def is_ready(self):
        def is_node_ready(node):
            return self.send_admin_request(node, "/ready")[0] == 200

        return all(map(is_node_ready, self.processes)) and self.fetch_status().get("is_trading")

    def require_readiness(self, timeout=60):
        if not wait_until(self.is_ready, timeout, 0.25):
            status = self.run_command("status").stdout
            raise SetupError(f"the cluster is not ready after {timeout} s:\n{status}")

    def log_in(self, node, session, **options):
        """Repeats the login for 20 s, because a gateway that is starting refuses it."""
        deadline = time.monotonic() + 20
        while True:
            try:
                return Session(self.get_address(node, "order"), session, **options)
            except (SetupError, OSError):
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)


def list_symbols(partition_count):
    """Returns one short symbol for each partition, indexed by partition."""
    symbols, index = {}, 0
    while len(symbols) < partition_count:
        symbols.setdefault(get_partition(f"S{index}", partition_count), f"S{index}")
        index += 1
    return [symbols[partition] for partition in range(partition_count)]


def encode_probes(symbols):
    """Returns an immediate-or-cancel purchase at 0.01 for each of `symbols`."""
    return [encode_order(encode_symbol(s), 1, BUY, 100, 1, IMMEDIATE_OR_CANCEL) for s in symbols]


def run_in_processes(function, arguments, process_count=2):
    """Returns `function` of each argument. The processes are forked, so `function` may be a closure."""
    import multiprocessing

    global _forked_function
    _forked_function = function
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        return pool.map(_call_forked_function, arguments, 1)


def _call_forked_function(argument):
    return _forked_function(argument)


def enter_quotes(cluster, series_count, sessions):
    """Lets each of `sessions` quote both sides of the first `series_count` option series."""
    keys = [encode_symbol(format_series(index)) for index in range(series_count)]

    def quote_all_series(session_id):
        session, spread = cluster.log_in(session_id % 3, session_id), 100 * session_id
        batches = [keys[start : start + 250] for start in range(0, series_count, 250)]
        frames = [encode_mass_quote(batch, 50_000 - spread, 50_000 + spread) for batch in batches]
        counts = session.submit_requests(frames, window=16)
        return counts[MASS_QUOTE_APPLIED] == len(frames) and not session.counts[QUOTE_REJECTED]

    require_condition(all(run_in_processes(quote_all_series, sessions)), "a quote was rejected")


def list_series(partition_count):
    """Returns one option series for each partition, indexed by partition."""
    series, product = {}, 0
    while len(series) < partition_count:
        name, product = format_series(1000 * product), product + 1
        series.setdefault(get_partition(name, partition_count), name)
    return [series[partition] for partition in range(partition_count)]
