"""The connectors take psql's settings for TLS and logins, and mean the same by them."""

import shutil
import subprocess
from collections.abc import Iterator

import pytest
from conftest import Cluster, eventually
from services import PASSWORD, Connect, Connector, Postgres, certify, digest
from services import connect as connect

ENCRYPTED = (
    "SELECT DISTINCT ssl FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE application_name = 'roundhouse'"
)


@pytest.fixture
def postgres() -> Iterator[Postgres]:
    server = Postgres()
    server.sql("CREATE TABLE edges (src bigint, dst bigint, PRIMARY KEY (src, dst))")
    yield server
    server.close()


def feed(cluster: Cluster, connect: Connect, url: str, **variables: str) -> Connector:
    return connect(cluster, "from-postgres", "--postgres", url, "--table", "edges", **variables)


def assert_it_streams(cluster: Cluster, postgres: Postgres, connector: Connector, *, is_encrypted: bool) -> None:
    eventually("the snapshot", lambda: "is read" in connector.output or not connector.is_running)
    assert connector.is_running
    postgres.sql("INSERT INTO edges VALUES (1, 2)")
    eventually("the change", lambda: cluster.client().matching().graph_digest == digest([(1, 2)]))
    assert postgres.sql(ENCRYPTED) == [(is_encrypted,)]


def admit(postgres: Postgres, *rules: str) -> None:
    (postgres.folder / "data/pg_hba.conf").write_text("\n".join(["local all all trust", *rules, ""]))
    postgres.restart()


@pytest.mark.parametrize(
    "query",
    [
        "",
        "?sslmode=require&channel_binding=require",
        "?sslmode=verify-full&sslrootcert={}/ca.pem&channel_binding=require",
        "?sslmode=disable",
    ],
)
def test_queries_and_changes_are_encrypted_unless_that_is_disabled(
    cluster: Cluster, postgres: Postgres, connect: Connect, query: str
) -> None:
    connector = feed(cluster, connect, postgres.url + query.format(postgres.folder))
    assert_it_streams(cluster, postgres, connector, is_encrypted="disable" not in query)


def test_a_server_that_is_less_safe_than_the_url_asks_is_refused(
    cluster: Cluster, postgres: Postgres, connect: Connect
) -> None:
    def failure(url: str, **variables: str) -> str:
        return feed(cluster, connect, url, **variables).failure()

    (other := postgres.folder / "other").mkdir()
    certify(other)
    by_number = postgres.url.replace("localhost", "127.0.0.1")
    assert "UnknownIssuer" in failure(postgres.url + "?sslmode=verify-full")
    assert "UnknownIssuer" in failure(postgres.url, PGSSLMODE="verify-full")
    assert "invalid peer certificate" in failure(postgres.url + f"?sslmode=require&sslrootcert={other}/ca.pem")
    assert "not valid for name" in failure(by_number + f"?sslmode=verify-full&sslrootcert={postgres.folder}/ca.pem")
    assert "channel binding" in failure(postgres.url + "?sslmode=disable&channel_binding=require")
    admit(postgres, "host all all all password")
    assert "channel binding" in failure(postgres.url + "?channel_binding=require")
    postgres.administer("ALTER SYSTEM SET ssl = off")
    postgres.restart()
    for setting in (" sslmode=require", " sslmode = require", "\nsslmode='require'"):
        assert "does not offer TLS" in failure(f"host=localhost port={postgres.port} user=feed{setting}")


@pytest.mark.parametrize("method", ["password", "md5"])
def test_a_server_that_admits_only_plain_connections_is_still_read(
    cluster: Cluster, postgres: Postgres, connect: Connect, method: str
) -> None:
    postgres.administer("SET password_encryption = md5", f"ALTER ROLE feed PASSWORD '{PASSWORD}'")
    admit(postgres, f"hostnossl all all all {method}")
    assert_it_streams(cluster, postgres, feed(cluster, connect, postgres.url), is_encrypted=False)


def openssl(postgres: Postgres, *commands: str) -> None:
    for command in commands:
        subprocess.run(["openssl", *command.split()], cwd=postgres.folder, check=True, capture_output=True)


@pytest.mark.parametrize("version", ["TLSv1.2", "TLSv1.3"])
@pytest.mark.parametrize("key", ["rsa:2048", "ec -pkeyopt ec_paramgen_curve:P-384"])
def test_a_login_is_bound_to_a_certificate_as_the_manual_of_postgres_makes_it(
    cluster: Cluster, postgres: Postgres, connect: Connect, version: str, key: str
) -> None:
    postgres.administer(f"ALTER SYSTEM SET ssl_max_protocol_version = '{version}'")
    openssl(
        postgres,
        f"req -new -nodes -out server.csr -keyout server.key -subj /CN=localhost -newkey {key}",
        "x509 -req -in server.csr -sha384 -CA ca.pem -CAkey ca.key -out server.crt",
    )
    shutil.chown(postgres.folder / "server.key", postgres.folder.owner())
    postgres.restart()
    connector = feed(cluster, connect, postgres.url + "?channel_binding=require")
    assert_it_streams(cluster, postgres, connector, is_encrypted=True)


def test_a_failure_of_tls_is_no_reason_for_plain_text(cluster: Cluster, postgres: Postgres, connect: Connect) -> None:
    assert "without" not in feed(cluster, connect, postgres.url, PGPASSWORD="wrong").failure()
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-521"
    openssl(postgres, f"req -x509 -nodes -out server.crt -keyout server.key -subj /CN=localhost {key}")
    postgres.restart()
    assert "cannot begin TLS" in feed(cluster, connect, postgres.url).failure()


def test_a_server_may_insist_on_a_large_curve(cluster: Cluster, postgres: Postgres, connect: Connect) -> None:
    postgres.administer("ALTER SYSTEM SET ssl_ecdh_curve = secp384r1")
    postgres.restart()
    assert_it_streams(cluster, postgres, feed(cluster, connect, postgres.url), is_encrypted=True)


def test_a_user_may_log_in_by_a_certificate(cluster: Cluster, postgres: Postgres, connect: Connect) -> None:
    issuer = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
    openssl(postgres, f"req -x509 -nodes -subj /CN=feed -out feed.crt -keyout feed.key {issuer}")
    postgres.administer("ALTER SYSTEM SET ssl_ca_file = '../ca.pem'")
    admit(postgres, "hostssl all all all cert", "hostnossl all all all scram-sha-256")
    query = f"?sslmode=require&sslcert={postgres.folder}/feed.crt&sslkey={postgres.folder}/feed.key"
    assert_it_streams(cluster, postgres, feed(cluster, connect, postgres.url + query), is_encrypted=True)


def test_a_server_that_is_not_named_as_this_machine_is_checked_by_default(
    cluster: Cluster, postgres: Postgres, connect: Connect
) -> None:
    """Linux takes that address for 127.0.0.1, which the connector does not know."""
    url = postgres.url.replace("localhost", "0.0.0.0")
    for words in [("from-postgres", "--table", "edges"), ("to-postgres", "--table", "pairs")]:
        why = connect(cluster, *words, "--postgres", url).failure()
        assert "UnknownIssuer" in why and "--postgres-ca-file" in why
    postgres.administer("ALTER SYSTEM SET ssl = off")
    postgres.restart()
    assert "give sslmode=disable" in feed(cluster, connect, url).failure()
    assert_it_streams(cluster, postgres, feed(cluster, connect, postgres.url), is_encrypted=False)
