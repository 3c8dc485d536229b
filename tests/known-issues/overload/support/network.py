"""A cluster with one network namespace for each machine, joined by a bridge, and load generators."""

import collections
import ctypes
import http.client
import json
import os
import resource
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

LOTUS = os.environ.get("LOTUS", "lotus")
IS_CONTROL = "--control" in sys.argv
LIBC = ctypes.CDLL(None, use_errno=True)
PR_SET_PDEATHSIG = 1
PEER_PORT, ORDER_PORT, FEED_PORT, ADMIN_PORT, FIX_PORT = range(7000, 7005)
MEMBER_HOST = 100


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


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def start_process(command, **options):
    def end_with_parent():
        return LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)

    return subprocess.Popen(list(map(str, command)), preexec_fn=end_with_parent, **options)


def get_ip(host):
    return f"10.88.0.{host + 1}"


def get_secret(session):
    return f"{session:08x}".rjust(64, "a")


def build_generator(directory):
    """Returns LOTUS_LOAD_GENERATOR, or builds load_generator.rs against LOTUS_SOURCE.

    A build takes about 80 s on 4 CPUs. With CARGO_TARGET_DIR set, only the first one does.
    """
    if path := os.environ.get("LOTUS_LOAD_GENERATOR"):
        return path
    source = Path(os.environ["LOTUS_SOURCE"]).resolve()
    directory.mkdir()
    shutil.copy(source / "Cargo.lock", directory)
    (directory / "Cargo.toml").write_text(f"""
[package]
name = "load-generator"
version = "0.0.0"
edition = "2024"
[[bin]]
name = "load-generator"
path = "{Path(__file__).resolve().with_name("load_generator.rs")}"
[dependencies]
lotus-client = {{ path = "{source}/crates/lotus-client" }}
lotus-types = {{ path = "{source}/crates/lotus-types" }}
[workspace]
""")
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", directory / "target")).resolve()
    command = [
        "cargo",
        "build",
        "--release",
        "--offline",
        "--quiet",
        "--target-dir",
        target_directory,
    ]
    subprocess.run(command, cwd=directory, check=True)
    return target_directory / "release/load-generator"


class Load:
    """A load generator process. `rows` has its counters of each second."""

    def __init__(self, command):
        self.process = start_process(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.rows = []
        threading.Thread(target=self.read_rows, daemon=True).start()

    def read_rows(self):
        for line in self.process.stdout:
            self.rows.append(collections.Counter(json.loads(line)))

    def set_rate(self, rate):
        print(int(rate), file=self.process.stdin, flush=True)

    def get_last(self, key):
        return self.rows[-1][key] if self.rows else 0

    def compute_sum(self, key, second_count):
        return sum(row[key] for row in self.rows[-second_count:])


class Cluster:
    """Node N is host N, in zone N mod 3. Session N belongs to firm N mod `firm_count` + 1."""

    def __init__(
        self,
        node_count=3,
        partition_count=12,
        session_count=64,
        firm_count=64,
        symbol_count=100,
        **settings,
    ):
        self.root = Path(tempfile.mkdtemp(prefix="lotus-"))
        self.directory, self.node_count, self.partition_count = (
            self.root / "cluster",
            node_count,
            partition_count,
        )
        self.session_count, self.firm_count, self.symbol_count = (
            session_count,
            firm_count,
            symbol_count,
        )
        self.settings, self.hosts, self.nodes, self.loads, self.generator = (
            settings,
            {},
            {},
            [],
            None,
        )
        self.has_tls = settings.get("private_network") != "true"
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))

    def __enter__(self):
        run_shell(
            "ip link add lotus0 type bridge && ip addr add 10.88.0.254/24 dev lotus0 && ip link set lotus0 up"
        )
        return self

    def __exit__(self, *_):
        for process in [
            *(load.process for load in self.loads),
            *self.nodes.values(),
            *self.hosts.values(),
        ]:
            process.kill()
            process.wait()
        for name in ["lotus0", *(f"port{host}" for host in self.hosts)]:
            subprocess.run(["ip", "link", "delete", name], stderr=subprocess.DEVNULL)
        shutil.rmtree(self.root, ignore_errors=True)

    def get_prefix(self, host):
        """Returns the command prefix that runs a program on `host`, which is created at its first use."""
        if host not in self.hosts:
            process = self.hosts[host] = start_process(["unshare", "--net", "sleep", "infinity"])
            wait_until(
                lambda: (
                    os.readlink(f"/proc/{process.pid}/ns/net") != os.readlink("/proc/self/ns/net")
                ),
                5,
                0.01,
            )
            run_shell(f"ip link add port{host} type veth peer name eth0 netns {process.pid}")
            run_shell(f"ip link set port{host} master lotus0 up")
            # A segmentation offload frame must fit into the burst of `limit_bandwidth`.
            self.run_on_host(
                host,
                f"ip link set lo up; ip addr add {get_ip(host)}/24 dev eth0; ip link set eth0 gso_max_size 16384 up",
            )
        return ["nsenter", "--net", "--target", self.hosts[host].pid]

    def run_on_host(self, host, command):
        command = [*map(str, self.get_prefix(host)), "sh", "-ec", command]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def limit_bandwidth(self, host, mbit, queue_ms=20):
        """Limits both directions of the host's link. `mbit=None` removes the limit."""
        rule = (
            "pfifo limit 100000"
            if mbit is None
            else f"tbf rate {mbit}mbit burst 32k latency {queue_ms}ms"
        )
        run_shell(f"tc qdisc replace dev port{host} root {rule}")
        self.run_on_host(host, f"tc qdisc replace dev eth0 root {rule}")

    def limit_peer_bandwidth(self, node, mbit, queue_ms=20):
        """Limits what `node` sends to the other nodes, and nothing else."""
        self.run_on_host(
            node,
            f"""
            tc qdisc delete dev eth0 root 2>/dev/null || true
            tc qdisc add dev eth0 root handle 1: htb
            tc class add dev eth0 parent 1: classid 1:1 htb rate {mbit}mbit burst 32k cburst 32k quantum 1514
            tc qdisc add dev eth0 parent 1:1 tbf rate {mbit}mbit burst 32k latency {queue_ms}ms
            tc filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.88.0.0/26 flowid 1:1""",
        )

    def read_traffic(self, host):
        """Returns the bytes that `host` has sent and received."""
        line = next(
            line for line in open(f"/proc/{self.hosts[host].pid}/net/dev") if "eth0" in line
        )
        fields = line.split(":")[1].split()
        return int(fields[8]), int(fields[0])

    def start_cluster(self, timeout=60, needs_generator=True):
        if needs_generator:
            self.generator = build_generator(self.root / "generator")
        sessions, firms = range(1, self.session_count + 1), range(1, self.firm_count + 1)
        tables = {
            "instruments": [
                "symbol,tick_size,lot_size",
                *(f"S{index:04},0.01,1" for index in range(self.symbol_count)),
            ],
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
        options += [
            f"--host={','.join(map(get_ip, range(self.node_count)))}",
            f"--partitions={self.partition_count}",
        ]
        result = self.run_command("init", *options)
        require_condition(result.returncode == 0, f"lotus init: {result.stderr}")
        self.admin_secret = (self.directory / "admin.secret").read_text().strip()
        for node in range(self.node_count):
            self.get_prefix(node)
        for node in range(self.node_count):
            self.start_node(node)
        require_condition(
            wait_until(self.is_ready, timeout, 0.25), f"the cluster is not ready after {timeout} s"
        )

    def start_node(self, node, prefix=()):
        with open(self.root / f"node-{node}.log", "a") as log:
            command = [
                *self.get_prefix(node),
                *prefix,
                LOTUS,
                "node",
                "--config",
                self.directory / f"node-{node}/node.toml",
            ]
            self.nodes[node] = start_process(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def stop_node(self, node, signal_number=signal.SIGKILL):
        process = self.nodes.pop(node)
        process.send_signal(signal_number)
        return process.wait()

    def read_log(self, node):
        return (self.root / f"node-{node}.log").read_text()

    def run_command(self, *arguments, timeout=120):
        command = [LOTUS, *map(str, arguments), "--dir", self.directory]
        return subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout
        )

    def send_admin_request(self, node, path, timeout=2):
        """Returns the HTTP status and the body. The status is 0 if the node does not answer."""
        if self.has_tls:
            context = ssl.create_default_context(cafile=self.directory / "tls/ca.pem")
            connection = http.client.HTTPSConnection(
                get_ip(node), ADMIN_PORT, timeout=timeout, context=context
            )
        else:
            connection = http.client.HTTPConnection(get_ip(node), ADMIN_PORT, timeout=timeout)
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

    def is_ready(self):
        def is_node_ready(node):
            return self.send_admin_request(node, "/ready")[0] == 200

        def is_trading():
            return json.loads(self.run_command("status", "--json").stdout or "{}").get("is_trading")

        return all(map(is_node_ready, self.nodes)) and is_trading()

    def start_load(self, host, sessions, prefix=(), timeout=60, **options):
        """Returns a generator on `host` once all its sessions are logged in. Its rate is 0."""
        gateways = ",".join(f"{get_ip(node)}:{ORDER_PORT}" for node in range(self.node_count))
        options = {
            "gateways": gateways,
            "sessions": sessions,
            "symbols": self.symbol_count,
        } | options
        if self.has_tls:
            options["ca_file"] = self.directory / "tls/ca.pem"
        arguments = [f"{key}={value}" for key, value in options.items()]
        load = Load([*self.get_prefix(host), *prefix, self.generator, *arguments])
        self.loads.append(load)

        def is_complete():
            return load.get_last("replayed") == sessions

        require_condition(
            wait_until(is_complete, timeout), f"the logins are incomplete: {load.rows[-1:]}"
        )
        return load
