"""An HTTP proxy that answers some requests itself, and a TCP proxy that is far away."""

import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from queue import SimpleQueue
from socketserver import BaseRequestHandler, ThreadingTCPServer

Refuse = Callable[[str, str, bytes, int | None], tuple[int, bytes] | None]


@contextmanager
def proxied(address: str, refuse: Refuse) -> Iterator[str]:
    """Shows `refuse` each method, path and body, and again with the server's status. It may answer."""

    class Proxy(BaseHTTPRequestHandler):
        def answer(self, status: int, body: bytes, headers: list[tuple[str, str]] | None = None) -> None:
            self.send_response_only(status)
            for name, value in [*(headers or []), ("Connection", "close")]:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if refusal := refuse(self.command, self.path, body, None):
                return self.answer(*refusal)
            with closing(HTTPConnection(address)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                answer = connection.getresponse()
                if refusal := refuse(self.command, self.path, body, answer.status):
                    return self.answer(*refusal)
                # A stream is handed on whole.
                headers = [header for header in answer.getheaders() if header[0].lower() != "transfer-encoding"]
                return self.answer(answer.status, answer.read(), headers)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{proxy.server_port}"
        proxy.shutdown()


@contextmanager
def delayed(address: str, seconds: float) -> Iterator[str]:
    """Hands on what `address` answers so many seconds late."""
    host, port = address.split(":")

    def carry(source: socket.socket, sink: socket.socket, delay: float) -> None:
        pieces: SimpleQueue[tuple[float, bytes]] = SimpleQueue()

        def receive() -> None:
            with suppress(OSError):
                while piece := source.recv(1 << 16):
                    pieces.put((time.monotonic() + delay, piece))
            pieces.put((0, b""))

        threading.Thread(target=receive, daemon=True).start()
        with suppress(OSError):
            for due, piece in iter(pieces.get, (0, b"")):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)

    class Line(BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((host, int(port))) as far:
                threading.Thread(target=carry, args=(self.request, far, 0), daemon=True).start()
                carry(far, self.request, seconds)

    with ThreadingTCPServer((host, 0), Line) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield f"{host}:{proxy.server_address[1]}"
        proxy.shutdown()
