"""Both clients against a node that wants TLS and a token."""

import json
import os
import socket
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import urllib3
from conftest import PATIENCE_S, PROGRAM, Cluster, Start, eventually

from roundhouse import Client, Refused, Unavailable

# An address that belongs to this process. The usual ports are below those that Linux hands out to connections.
HOST = f"127.14.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"


def is_listening() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, 7400)) == 0


@pytest.fixture
def gateway(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """Its address. Its keys are in the folder `keys`."""
    monkeypatch.chdir(tmp_path)
    Path("config.json").write_text(json.dumps({"keys": "keys", "hosts": [HOST]}))
    subprocess.run([PROGRAM, "keys", "--config", "config.json"], check=True)
    words = [str(PROGRAM), "keys", "--config", "config.json", "--token", "write", "--graphs", "compat,routes"]
    Path("first-graphs.token").write_bytes(subprocess.check_output(words))
    with subprocess.Popen([PROGRAM, "node", "--config", "config.json", "--dir", ".", "--id", "0"]) as node:
        eventually("its port", is_listening)
        yield f"{HOST}:7400"
        node.kill()


def test_the_commands_take_gateways_and_keys_from_the_configuration_unless_given_a_token(gateway: str) -> None:
    def run(words: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [PROGRAM, *words.split(), "--config=config.json"], capture_output=True, timeout=PATIENCE_S
        )

    assert b"403" in run("create berlin --token-file keys/read.token --ca-file keys/ca.pem").stderr
    for words in "create berlin", "backup copy", "drop berlin", "restore copy":
        assert run(words).returncode == 0, words
    assert b"berlin" in run("graphs").stdout


def test_a_token_file_may_have_comments_for_the_commands_too(gateway: str) -> None:
    Path("mine.token").write_text(f"# Ann's\n{Path('keys/read.token').read_text().strip()} # since May\n")
    words = "graphs --config config.json --token-file mine.token --ca-file keys/ca.pem"
    assert b"compat" in subprocess.check_output([PROGRAM, *words.split()], timeout=PATIENCE_S)


def test_python_needs_the_right_token_and_a_known_issuer(gateway: str) -> None:
    writer, reader = (
        Client(gateway, token=Path(f"keys/{right}.token").read_text(), ca_file="keys/ca.pem")
        for right in ("write", "read")
    )
    edges = [(vertex, vertex) for vertex in range(30_000)]
    assert len(reader.pairs(after=writer.insert("compat", edges))) == len(next(reader.subscribe()).added) == 30_000
    with pytest.raises(Refused, match="403"):
        reader.insert("compat", edges)
    with pytest.raises(Refused, match="403"):
        reader.claim(1, 1, 8)
    assert writer.claim(1, 1, 7) and list(reader.claims()) == [(1, 1, 7)]
    with pytest.raises(Refused, match="401"):
        Client(gateway, ca_file="keys/ca.pem").matching()
    with pytest.raises(Unavailable, match="CERTIFICATE_VERIFY_FAILED"):
        Client(f"https://{gateway}", patience_s=3).matching()


def test_python_shows_a_token_beyond_loopback_only_over_tls() -> None:
    for address in "ash:7400", "10.0.0.1:7400", "127.0.0.1.example:7400", "localhost@ash:7400":
        assert Client(address, token="0123456789abcdef")._gateways._urls == [f"https://{address}"]
    for address in "localhost:7400", "127.3.0.1:7400", "[::1]:7400":
        assert Client(address, token="0123456789abcdef")._gateways._urls == [f"http://{address}"]
    with pytest.raises(ValueError, match="plain text"):
        Client("http://ash:7400", token="0123456789abcdef")


def test_a_whole_token_file_in_the_environment_gives_its_newest_token(
    gateway: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    newest = Path("keys/read.token").read_text().strip()
    monkeypatch.setenv("ROUNDHOUSE_TOKEN", f"the-token-that-is-retired\n{newest} # since May\n")
    assert Client(gateway, ca_file="keys/ca.pem").matching().edges == 0
    assert b"compat" in subprocess.check_output([PROGRAM, "graphs", "--config=config.json"], timeout=PATIENCE_S)


def test_the_commands_take_a_token_file(gateway: str) -> None:
    def load(right: str) -> subprocess.CompletedProcess[bytes]:
        access = ["--gateways", gateway, "--ca-file", "keys/ca.pem", "--token-file", f"keys/{right}.token"]
        return subprocess.run([str(PROGRAM), "load", "-", *access], input=b"1,2\n", capture_output=True)

    assert load("write").stdout.startswith(b"Saved row 1 ")
    refused = load("read")
    assert (refused.returncode, refused.stdout) == (1, b"No row is saved.\n") and b"403" in refused.stderr


def test_clients_accept_a_gateway_that_was_added_on_a_new_host(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    old_host, config = HOST.replace("127.14.", "127.15."), "--config=config.json"
    Path("config.json").write_text(json.dumps({"keys": "keys", "hosts": [old_host], "nodes_per_host": 3}))
    subprocess.run([PROGRAM, "keys", config], check=True)
    trust = ssl.create_default_context(cafile="keys/ca.pem")
    # No node runs, so the command lists the new one and gives up.
    subprocess.run([PROGRAM, "replace", config, "--id=0", f"--address={HOST}:7300", "--patience=1ms"])
    with subprocess.Popen([PROGRAM, "node", config, "--dir=.", "--id=3"]) as node:
        try:
            eventually("its port", is_listening)
            with socket.create_connection((HOST, 7400), PATIENCE_S) as plain:
                trust.wrap_socket(plain, server_hostname=HOST).close()
        finally:
            node.kill()


@pytest.mark.xfail(strict=True, raises=Refused, reason="see docs/known-issues.md")
def test_limited_tokens_without_a_tenant_do_not_share_their_producers(gateway: str) -> None:
    tokens = {"compat": "the-token-of-one-firm", "routes": "the-token-of-another"}
    Path("keys/limited.tokens").write_text("".join(f"{token} write {graph}\n" for graph, token in tokens.items()))
    pool, shown = urllib3.PoolManager(ca_certs="keys/ca.pem"), {"Authorization": f"Bearer {tokens['routes']}"}
    eventually("the tokens", lambda: pool.request("GET", f"https://{gateway}/v1/graphs", headers=shown).status == 200)
    for end, (graph, token) in enumerate(tokens.items(), 2):
        Client(gateway, token=token, ca_file="keys/ca.pem", producer="feed").insert(graph, [(1, end)])


def test_a_token_for_just_its_graphs_restores_a_backup_that_has_layouts(gateway: str, start: Start) -> None:
    source, count = start(1, "--memory", "32MiB"), 0
    client = source.client()
    while source.status()["fullness"] < 0.6:
        receipt = client.insert("compat", [(load, load) for load in range(count, count + 2_000)])
        count = client.matching(after=receipt).edges
    source.run("backup", Path("full").absolute())
    words = [str(PROGRAM), "keys", "--config", "config.json", "--token", "admin", "--graphs", "compat,routes"]
    token, pool = subprocess.check_output(words, text=True).strip(), urllib3.PoolManager(ca_certs="keys/ca.pem")
    shown = {"Authorization": f"Bearer {token}"}
    eventually("the token", lambda: pool.request("GET", f"https://{gateway}/v1/graphs", headers=shown).status == 200)
    access = {"ROUNDHOUSE_TOKEN": token, "ROUNDHOUSE_CA_FILE": "keys/ca.pem"}
    subprocess.run([PROGRAM, "restore", "full", "--config", "config.json"], env=os.environ | access, check=True)
    assert Client(gateway, token=token, ca_file="keys/ca.pem").matching().edges == count


def test_a_token_for_other_graphs_cannot_use_up_a_producers_number(gateway: str) -> None:
    admin, other = (
        Client(gateway, token=Path(token).read_text(), ca_file="keys/ca.pem", producer="feed")
        for token in ("keys/admin.token", "first-graphs.token")
    )
    admin.create_graph("berlin")
    other.insert("compat", [(1, 2)])
    assert admin.matching(graph="berlin", after=admin.insert("berlin", [(3, 4)])).edges == 1


def test_a_tenants_tokens_share_its_producers_and_no_other_token_meets_them(gateway: str) -> None:
    def token(graphs: str, *flags: str) -> str:
        words = [str(PROGRAM), "keys", "--config", "config.json", "--token", "write", "--graphs", graphs, *flags]
        return subprocess.check_output(words, text=True).strip()

    pool = urllib3.PoolManager(ca_certs="keys/ca.pem")

    def send(token: str, graph: str, seq: int) -> urllib3.BaseHTTPResponse:
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/csv"}
        target = f"https://{gateway}/v1/graphs/{graph}/updates?producer=feed&seq={seq}"
        return pool.request("POST", target, headers=headers, body=f"insert,{seq},99")

    shared, stranger = Path("keys/write.token").read_text().strip(), token("routes")
    own, wider = token("compat", "--tenant", "acme"), token("compat,acme-*", "--tenant", "acme")
    eventually("the new tokens", lambda: send(wider, "compat", 9).status == 409)
    receipts = [send(it, "compat", 1).json() for it in (shared, own, wider)]
    assert receipts[0]["position"] < receipts[1]["position"] and receipts[1] == receipts[2]
    assert [send(stranger, "routes", seq).status for seq in (2, 1, 2, 3)] == [409, 200, 200, 200]
    attempts = [(own, 2), (wider, 3), (own, 2), (own, 4), (shared, 2)]
    assert [send(it, "compat", seq).status for it, seq in attempts] == [200, 200, 409, 200, 200]


def test_a_restore_goes_through_the_only_name_that_the_certificate_has(gateway: str, cluster: Cluster) -> None:
    """The chart's configuration has the pods' names, and its certificate that of their Service."""
    cluster.client().matching(after=cluster.client().insert("compat", [(1, 2)]))
    cluster.run("backup", Path("backup").absolute())
    Path("pods.json").write_text(json.dumps({"keys": "keys", "hosts": [HOST.replace("127.14.", "127.15.")]}))
    words = [str(PROGRAM), "restore", "backup", "--config=pods.json", "--patience=20s", f"--gateways={gateway}"]
    subprocess.run(words, check=True, timeout=PATIENCE_S)
    assert Client(gateway, token=Path("keys/read.token").read_text(), ca_file="keys/ca.pem").matching().edges == 1


def test_a_repeat_is_known_after_a_line_without_a_tenant_has_got_another_graph(gateway: str) -> None:
    token, pool = "the-token-of-one-firm", urllib3.PoolManager(ca_certs="keys/ca.pem")
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/csv"}

    def write_with(graphs: str, summary: str) -> object:
        Path("keys/limited.tokens").write_text(f"{token} write {graphs}\n")
        url = f"https://{gateway}/v1/graphs"
        eventually("the token", lambda: pool.request("GET", f"{url}/{summary}", headers=headers).status == 200)
        answer = pool.request("POST", f"{url}/compat/updates?producer=feed&seq=1", headers=headers, body="insert,1,2")
        assert answer.status == 200
        return answer.json()

    assert write_with("compat", "compat/matching") == write_with("compat,routes", "routes/betweenness")
