"""Delays one kind of an operator command's requests to the admin ports."""

import http.client
import shutil
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .cluster import LOTUS, Cluster, require_condition


class DelayedCommand:
    """Runs `lotus COMMAND` behind proxies, and returns once they hold a POST of `delayed_path`."""

    def __init__(self, cluster: Cluster, command: str, delayed_path: str) -> None:
        self.delayed_path = delayed_path
        self.is_held, self.is_released = threading.Event(), threading.Event()
        directory = cluster.parent_directory / "proxied"
        shutil.copytree(cluster.directory, directory, ignore=shutil.ignore_patterns("data"))
        config = (directory / "cluster.toml").read_text()
        for node in range(cluster.node_count):
            host, port = cluster.get_address(node, "admin")
            proxy_port = self.start_proxy(host, port)
            config = config.replace(f'"{host}:{port}"', f'"{host}:{proxy_port}"')
        (directory / "cluster.toml").write_text(config)
        self.process = subprocess.Popen([LOTUS, *command.split(), "--dir", directory])
        require_condition(self.is_held.wait(60), f"`lotus {command}` sent no {delayed_path}")

    def start_proxy(self, host: str, port: int) -> int:
        """Returns the port that forwards to `host` and `port`."""
        command = self

        class Handler(BaseHTTPRequestHandler):
            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                if (self.command, self.path) == ("POST", command.delayed_path):
                    command.is_held.set()
                    command.is_released.wait()
                connection = http.client.HTTPConnection(host, port, timeout=30)
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                content = response.read()
                self.send_response_only(response.status)
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

            do_GET = do_POST = forward_request

        server = ThreadingHTTPServer((host, 0), Handler)
        # A stopped node closes its connections, and so does its proxy.
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return server.server_port
