"""What the tests' broker lacks, as a proxy in front of it: TLS, SASL's mechanism PLAIN, and connections that break."""

import socket
import ssl
import struct
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

_HANDSHAKE, _AUTHENTICATE = 17, 36
_AUTHENTICATION_FAILED = 58


class Front:
    """With a `folder` of certificates, it serves only TLS, and only to `feed` with that `password`."""

    def __init__(self, port: int, broker_port: int, folder: Path | None = None, password: str = "") -> None:
        self._listener, self.broker_port = socket.create_server(("127.0.0.1", port)), broker_port
        self._login, self._tls = f"\0feed\0{password}".encode(), None
        self._open: set[socket.socket] = set()
        self.edit: Callable[[bytes], bytes] = lambda request: request
        """What the broker gets in place of a request."""
        if folder:
            self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            self._tls.load_cert_chain(folder / "server.crt", folder / "server.key")
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self) -> None:
        """Breaks every connection, wherever in a request it is."""
        for connection in list(self._open):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        with suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self.cut()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=[self._listener.accept()[0]], daemon=True).start()

    def _serve(self, client: socket.socket) -> None:
        with suppress(OSError, EOFError), socket.create_connection(("127.0.0.1", self.broker_port)) as broker:
            client = self._tls.wrap_socket(client, server_side=True) if self._tls else client
            self._open.add(client)
            is_admitted = self._tls is None
            while True:
                request = _receive(client)
                key, _, number = struct.unpack_from(">hhi", request)
                if key == _HANDSHAKE:
                    reply = struct.pack(">ihih5s", number, 0, 1, 5, b"PLAIN")
                elif key == _AUTHENTICATE:
                    is_admitted = request.endswith(self._login)
                    reply = struct.pack(">ihhiq", number, 0 if is_admitted else _AUTHENTICATION_FAILED, -1, 0, 0)
                elif is_admitted or key == 18:  # ApiVersions comes first.
                    _send(broker, self.edit(request))
                    reply = _receive(broker)
                else:
                    break
                _send(client, reply)
        self._open.discard(client)
        client.close()


def _receive(connection: socket.socket) -> bytes:
    def exactly(count: int) -> bytes:
        data = bytearray()
        while len(data) < count:
            if not (more := connection.recv(count - len(data))):
                raise EOFError
            data += more
        return bytes(data)

    return exactly(int.from_bytes(exactly(4)))


def _send(connection: socket.socket, message: bytes) -> None:
    connection.sendall(len(message).to_bytes(4) + message)
