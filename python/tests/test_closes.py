"""Manual batches that are closed faster than they are published."""

import socket
import time

from conftest import Start


def test_a_held_close_is_given_up_when_its_client_hangs_up(start: Start) -> None:
    cluster = start(3, "--manual-batches", "--round-delay", "2s")
    host, port = cluster.nodes[0]["http"].rsplit(":", 1)
    with cluster.client() as client:
        # A change of leader could lose one close by chance.
        for _ in range(2):
            # Their jobs take so long that the next close is held for 8 s.
            last = max(client.close_batch() for _ in range(5))
            with socket.create_connection((host, int(port))) as link:
                link.sendall(b"POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")
                time.sleep(3)
            time.sleep(8)
            assert client.close_batch() <= last + 1, "a batch was closed for a client that had gone"


def test_a_held_close_is_made_for_a_client_that_has_only_finished_sending(start: Start) -> None:
    cluster = start(3, "--manual-batches", "--round-delay", "2s")
    host, port = cluster.nodes[0]["http"].rsplit(":", 1)
    with cluster.client() as client, socket.create_connection((host, int(port))) as link:
        last = max(client.close_batch() for _ in range(5))
        link.sendall(b"POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")
        time.sleep(1)
        link.shutdown(socket.SHUT_WR)
        answer = link.makefile("rb").read()
    assert answer.startswith(b"HTTP/1.1 200") and answer.endswith(b'{"batch":%d}' % (last + 1))
