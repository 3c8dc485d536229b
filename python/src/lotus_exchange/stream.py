"""A TCP stream, optionally with TLS, whose input can be read to its end after a write error.

asyncio's own streams discard unread input at that point, and with it the node's `Logout`.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Self, TypeVar, cast

Result = TypeVar("Result")

_READ_SIZE = 1 << 16


class Stream(asyncio.Protocol):
    """Writes never wait or fail. Reading reports a failure, after the remaining input."""

    _transport: asyncio.Transport

    def __init__(self) -> None:
        self._reader = asyncio.StreamReader()
        self._tls: ssl.SSLObject | None = None
        self._tls_input, self._tls_output = ssl.MemoryBIO(), ssl.MemoryBIO()

    @classmethod
    async def open(cls, host: str, port: int, context: ssl.SSLContext | None) -> Self:
        """Connects, and completes a TLS handshake if there is a `context`."""
        _, stream = await asyncio.get_running_loop().create_connection(cls, host, port)
        try:
            if context is not None:
                stream._tls = context.wrap_bio(
                    stream._tls_input, stream._tls_output, server_hostname=host
                )
                await stream._run_tls_operation(stream._tls.do_handshake)
        except BaseException:
            stream.close()
            raise
        return stream

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        """Implements `asyncio.Protocol`."""
        self._transport = cast(asyncio.Transport, transport)
        self._reader.set_transport(transport)

    def data_received(self, data: bytes) -> None:
        """Implements `asyncio.Protocol`."""
        self._reader.feed_data(data)

    def eof_received(self) -> None:
        """Implements `asyncio.Protocol`."""
        self._reader.feed_eof()

    def connection_lost(self, exc: Exception | None) -> None:
        """Implements `asyncio.Protocol`. The transport closes the socket after this call."""
        while exc is not None and (data := self._read_socket(_READ_SIZE)):
            self._reader.feed_data(data)
        self._reader.feed_eof()

    def close(self) -> None:
        """Closes the stream at once."""
        self._transport.abort()

    def is_open(self) -> bool:
        """Returns false after a close by either end, or a socket error."""
        return not self._transport.is_closing()

    def fail(self, error: Exception) -> None:
        """Makes `read` raise `error`."""
        self._reader.set_exception(error)

    def get_peer_address(self) -> str:
        """Returns the numeric `HOST:PORT` of the remote end."""
        host, port, *_ = self._transport.get_extra_info("peername") or ("", 0)
        return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"

    def has_unread_input(self) -> bool:
        """Returns whether the kernel holds input."""
        return bool(self._read_socket(1, socket.MSG_PEEK))

    def write(self, data: bytes) -> None:
        """Sends or buffers `data`."""
        if self._tls is not None:
            with suppress(ssl.SSLError):
                self._tls.write(data)
            data = self._tls_output.read()
        self._write_transport(data)

    async def read(self) -> bytes:
        """Returns the next bytes, or none at the end of the stream."""
        if (tls := self._tls) is None:
            return await self._reader.read(_READ_SIZE)
        return await self._run_tls_operation(lambda: tls.read(_READ_SIZE))

    async def _run_tls_operation(self, operation: Callable[[], Result]) -> Result:
        while True:
            try:
                return operation()
            except ssl.SSLWantReadError:
                pass
            finally:
                self._write_transport(self._tls_output.read())
            if not self._tls_input.write(await self._reader.read(_READ_SIZE)):
                raise ConnectionError("the node closed the connection")

    def _write_transport(self, data: bytes) -> None:
        if self.is_open():
            self._transport.write(data)

    def _read_socket(self, size: int, flags: int = 0) -> bytes:
        # asyncio's wrapper of the socket has no `recv`.
        with suppress(OSError), self._transport.get_extra_info("socket").dup() as duplicate:
            duplicate.setblocking(False)
            return bytes(duplicate.recv(size, flags))
        return b""
