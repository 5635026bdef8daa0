"""An HTTP proxy that answers some requests itself."""

import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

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
