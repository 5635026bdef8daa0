"""The wheel, the image, the Compose file and the chart. They need what `deploy/package.sh` builds."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import helm_python as helm
import kubernetes_validate
import pytest
import yaml
from conftest import PATIENCE_S, PROGRAM, ROOT, eventually
from services import free_port

from roundhouse import Client

CHART = ROOT / "deploy/helm/roundhouse"
ZONED = {
    "nodes": 7,
    "zones": ["east", "west", "north"],
    "keysSecret": "keys",
    "memoryMiB": 64,
    "volume": {"storageClass": "fast"},
    "connectors": {
        "offers": {"args": ["from-postgres", "--postgres", "postgres://feed@db/x", "--table", "t"], "secret": "db"},
        "top": {"args": ["to-postgres", "--postgres", "postgres://feed@db/x", "--table", "t", "--top", 10]},
    },
}


def test_the_wheel_is_all_that_it_takes(tmp_path: Path) -> None:
    """In an environment of its own, whose path has no compiler of any kind."""
    [wheel] = (ROOT / "dist").glob("*.whl")
    subprocess.run([sys.executable, "-m", "venv", tmp_path / "venv"], check=True)
    (programs := tmp_path / "path").mkdir()
    for name in ("sh", "rm"):
        (programs / name).symlink_to(shutil.which(name) or name)
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("ROUNDHOUSE", "CARGO"))}
    script = "import roundhouse\nwith roundhouse.local() as c: print(*c.pairs(after=c.insert('compat', [(1, 2)])))"

    def run(program: str, *words: object) -> str:
        command = [str(word) for word in (tmp_path / "venv/bin" / program, *words)]
        return subprocess.check_output(command, env=environment | {"PATH": str(programs)}, text=True, cwd=tmp_path)

    run("pip", "install", "--quiet", "--only-binary", ":all:", wheel)
    assert run("python", "-c", script) == "(1, 2)\n"
    assert "--brokers" in run("roundhouse", "connect", "to-kafka", "--help")


Podman = Callable[..., str]


@pytest.fixture
def podman(tmp_path: Path) -> Iterator[Podman]:
    """Runs a command whose containers and network are apart from the machine's, with no need of systemd."""
    if not all(map(shutil.which, ["podman", "podman-compose", "runc"])) or os.geteuid() != 0:
        pytest.skip("containers are run only by root, with podman, podman-compose and runc")
    if subprocess.run(["unshare", "--mount", "--net", "--pid", "--fork", "true"]).returncode != 0:
        pytest.skip("this machine cannot run containers")
    (tmp_path / "storage.conf").write_text(
        f'[storage]\ndriver = "vfs"\ngraphroot = "{tmp_path}/graph"\nrunroot = "/run/roundhouse-{os.getpid()}"\n'
    )
    (tmp_path / "containers.conf").write_text(
        '[containers]\ndefault_ulimits = []\n[engine]\nruntime = "runc"\ncgroup_manager = "cgroupfs"\n'
        f'events_logger = "none"\n[network]\nnetwork_backend = "netavark"\nnetwork_config_dir = "{tmp_path}/networks"\n'
    )
    settings = {"CONTAINERS_CONF": "containers.conf", "CONTAINERS_STORAGE_CONF": "storage.conf"}
    environment = os.environ | {name: str(tmp_path / file) for name, file in settings.items()}

    holding = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && read -r _"]
    network = subprocess.Popen(holding, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert network.stdout and network.stdout.readline()

    def run(*words: str) -> str:
        command = ["nsenter", f"--net=/proc/{network.pid}/ns/net", *words]
        return subprocess.check_output(command, env=environment, cwd=ROOT, text=True, timeout=PATIENCE_S)

    yield run
    run("podman", "rm", "--all", "--force", "--time", "0")
    network.communicate()
    shutil.rmtree(f"/run/roundhouse-{os.getpid()}", ignore_errors=True)


def test_the_compose_file_runs_the_image_and_keeps_the_data(podman: Podman) -> None:
    podman("podman", "build", "--quiet", "--tag", "roundhouse", ".")
    compose = ("podman-compose", "--project-name", "freight", "--file", "deploy/compose/compose.yaml")
    cluster = ("--gateways", "localhost:7400,localhost:7401,localhost:7402", "--patience", f"{PATIENCE_S}s")
    podman(*compose, "up", "--detach")
    podman(str(PROGRAM), "load", "examples/compat.csv", "--wait", *cluster)
    before = json.loads(podman(str(PROGRAM), "matching", "--json", *cluster))
    podman(*compose, "down")
    podman(*compose, "up", "--detach")
    after = json.loads(podman(str(PROGRAM), "matching", "--json", *cluster))
    assert after["graph_digest"] == before["graph_digest"] and after["edges"] > 0
    check = yaml.safe_load((ROOT / compose[-1]).read_text())["x-node"]["healthcheck"]["test"][1:]

    def is_healthy() -> bool:
        with suppress(subprocess.CalledProcessError):
            return podman("podman", "exec", "freight_node0_1", *check).startswith("Healthy")
        return False

    eventually("health", is_healthy)


def render(values: dict[str, Any], folder: Path = CHART, name: str = "freight") -> list[Any]:
    with helm.Chart.load(folder) as chart:
        chart.validate_schema(values)
        files = chart.render(values, name=name, namespace="prod")
    return [each for text in files.values() for each in yaml.safe_load_all(text) if each]


def of_kind(manifests: list[Any], kind: str) -> list[Any]:
    return [manifest for manifest in manifests if manifest["kind"] == kind]


@pytest.mark.parametrize("values", [{"insecure": True}, {"insecure": True, "nodes": 1}, ZONED, ZONED | {"nodes": 20}])
def test_the_chart_is_valid_and_its_pods_are_the_configurations_nodes(values: dict[str, Any]) -> None:
    manifests = render(values)
    for manifest in manifests:
        kubernetes_validate.validate(manifest, "1.34", strict=True)
    pods = {}
    for each in of_kind(manifests, "StatefulSet"):
        zone = each["spec"]["template"]["spec"].get("nodeSelector", {}).get("topology.kubernetes.io/zone")
        for number in range(each["spec"]["replicas"]):
            pods[f"{each['metadata']['name']}-{number}.{each['spec']['serviceName']}.prod.svc:7300"] = zone
    nodes = json.loads(of_kind(manifests, "ConfigMap")[0]["data"]["config.json"])["nodes"]
    assert pods == {node["address"]: node.get("zone") for node in nodes}


@pytest.mark.parametrize("values", [{}, {"insecure": True, "keysSecret": "k"}, {"insecure": True, "node": 3}])
def test_the_chart_refuses_doubtful_values(values: dict[str, Any]) -> None:
    with pytest.raises(helm.HelmError):
        render(values)


@pytest.mark.parametrize(
    ("name", "values", "words"),
    [
        ("freight-exchange-roundhouse", {"zones": ["northamerica-northeast1-a"]}, "name by 1"),
        ("freight.eu", {}, "no dot"),
        ("freight", {"connectors": {"load_offers": {"args": ["to-kafka"]}}}, "load_offers"),
    ],
)
def test_the_chart_refuses_names_that_kubernetes_would_fail_on(name: str, values: dict[str, Any], words: str) -> None:
    with pytest.raises(helm.HelmError, match=words):
        render({"insecure": True} | values, name=name)


def test_an_upgrade_that_changes_the_volumes_is_told_how_to_grow_them(tmp_path: Path) -> None:
    installed = json.dumps(json.dumps(of_kind(render(ZONED), "StatefulSet")[0]))
    template = shutil.copytree(CHART, tmp_path / "chart") / "templates/nodes.yaml"
    lookup = 'lookup "apps/v1" "StatefulSet" $.Release.Namespace $name'
    template.write_text(template.read_text().replace(lookup, f"fromJson {installed}"))
    assert of_kind(render(ZONED | {"memoryMiB": 128}, tmp_path / "chart"), "StatefulSet")
    with pytest.raises(helm.HelmError, match="To grow the volumes"):
        render(ZONED | {"volume": {"storageClass": "fast", "size": "40Gi"}}, tmp_path / "chart")


def test_an_upgrade_may_not_give_the_nodes_other_pods(tmp_path: Path) -> None:
    """With no cluster to look in, a copy of the chart is given what it would find there."""
    installed = json.dumps(json.dumps(of_kind(render(ZONED), "ConfigMap")[0]))
    template = shutil.copytree(CHART, tmp_path / "chart") / "templates/cluster.yaml"
    lookup = 'lookup "v1" "ConfigMap" .Release.Namespace .Release.Name'
    template.write_text(template.read_text().replace(lookup, f"fromJson {installed}"))
    assert of_kind(render(ZONED | {"memoryMiB": 128}, tmp_path / "chart"), "ConfigMap")
    for zones in ([], ["west", "east", "north"], ["east", "west", "south"]):
        with pytest.raises(helm.HelmError, match="cannot be changed"):
            render(ZONED | {"zones": zones}, tmp_path / "chart")


def test_pods_of_other_zones_cannot_start_although_the_chart_is_only_rendered() -> None:
    [installed] = [each for each in of_kind(render(ZONED), "ConfigMap") if each.get("immutable")]

    def can_start(values: dict[str, Any]) -> set[bool]:
        pods = [each["spec"]["template"]["spec"] for each in of_kind(render(ZONED | values), "StatefulSet")]
        needs = [pod["containers"][0]["env"][0]["valueFrom"]["configMapKeyRef"] for pod in pods]
        return {need["name"] == installed["metadata"]["name"] and need["key"] in installed["data"] for need in needs}

    assert can_start({"memoryMiB": 128}) == {True}
    for zones in ([], ["west", "east", "north"], ["east", "west", "south"]):
        assert can_start({"zones": zones}) == {False}


@pytest.mark.parametrize(("flags", "folder"), [(["--rejects", "/tmp/bad"], "/tmp"), (["--rejects=/a/b/c"], "/a/b")])
def test_a_file_of_rejects_outlives_its_pod(flags: list[str], folder: str) -> None:
    manifests = render({"insecure": True, "connectors": {"offers": {"args": ["from-kafka", *flags]}}})
    for manifest in manifests:
        kubernetes_validate.validate(manifest, "1.34", strict=True)
    pod = of_kind(manifests, "Deployment")[0]["spec"]["template"]["spec"]
    [name] = [mount["name"] for mount in pod["containers"][0]["volumeMounts"] if mount["mountPath"] == folder]
    [claim] = [volume["persistentVolumeClaim"] for volume in pod["volumes"] if volume["name"] == name]
    assert [claim["claimName"]] == [each["metadata"]["name"] for each in of_kind(manifests, "PersistentVolumeClaim")]


def test_the_chart_runs_a_follower_if_it_is_given_an_archive() -> None:
    archive = {"to": "s3://backups/freight", "keep": "7d", "secret": "backup-keys"}
    [follower] = of_kind(render({"keysSecret": "keys", "archive": archive}), "Deployment")
    kubernetes_validate.validate(follower, "1.34", strict=True)
    words = " ".join(follower["spec"]["template"]["spec"]["containers"][0]["args"])
    assert words == "backup s3://backups/freight --follow --keep 7d --config /etc/roundhouse/config.json"
    with pytest.raises(helm.HelmError, match="a folder would go"):
        render({"insecure": True, "archive": {"to": "/backups"}})


def test_the_charts_gateways_answer_to_the_names_of_their_service() -> None:
    manifests = render(ZONED | {"config": {"gateway_names": ["freight.example"]}})
    names = json.loads(of_kind(manifests, "ConfigMap")[0]["data"]["config.json"])["gateway_names"]
    called = re.findall(r'"ROUNDHOUSE_GATEWAYS", "value": "([^:]+):', json.dumps(manifests))
    assert called and {*called, "freight.example"} <= set(names)


def test_the_charts_configuration_and_commands_run(tmp_path: Path) -> None:
    """On the loopback, with a port in place of each pod's name."""
    manifests = render(ZONED)
    config = json.loads(of_kind(manifests, "ConfigMap")[0]["data"]["config.json"]) | {"keys": "keys"}
    for node in config["nodes"]:
        node["machine"] = node["address"]
        node |= {"address": f"localhost:{free_port()}", "http": f"localhost:{free_port()}"}
    (tmp_path / "config.json").write_text(json.dumps(config))
    subprocess.run([PROGRAM, "keys", "--config", tmp_path / "config.json"], check=True)

    def arguments(manifest: Any) -> list[str]:
        words = manifest["spec"]["template"]["spec"]["containers"][0]["args"]
        return [re.sub("^/(etc|var/lib)/roundhouse", str(tmp_path), word) for word in words]

    nodes = subprocess.Popen([PROGRAM, *arguments(of_kind(manifests, "StatefulSet")[0])])
    try:
        access = {"ca_file": tmp_path / "keys/ca.pem", "token": (tmp_path / "keys/write.token").read_text()}
        clients = [Client(node["http"], patience_s=PATIENCE_S, **access) for node in config["nodes"]]  # type: ignore[arg-type]
        receipt = clients[0].insert("compat", [(1, 2)])
        assert all(client.matching(after=receipt).size == 1 for client in clients)
        eventually("health", lambda: clients[0].status().healthy)
        assert clients[0].status().details["warnings"] == []
    finally:
        nodes.send_signal(signal.SIGTERM)
        nodes.wait()
    for connector in of_kind(manifests, "Deployment"):
        assert subprocess.run([PROGRAM, *arguments(connector), "--help"], capture_output=True).returncode == 0
