"""The metrics, the alert rules and the dashboard, with a real Prometheus."""

import contextlib
import json
import re
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path
from urllib.parse import urlencode

import protocol
import pytest
from conftest import wait_until
from web import Gateway, another_gateway

ROOT = Path(__file__).parents[2]
MONITORING = ROOT / "packaging/monitoring"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def tool(name):
    found = list(ROOT.glob(f"build/debian/prom*/usr/bin/{name}"))
    if not found:
        pytest.skip(f"./run test fetches {name}")
    return found[0]


def promtool(*args, **options):
    done = subprocess.run([tool("promtool"), *args], capture_output=True, text=True, check=False, **options)
    assert done.returncode == 0, done.stdout + done.stderr


def targets_of(cluster):
    seeds = json.loads((cluster.dir / "client.json").read_text())["seeds"]
    return [f"{host}:{int(port) + 3}" for host, port in (seed.split(":") for seed in seeds)]


class Prometheus:
    def __init__(self, port):
        self.url = f"http://127.0.0.1:{port}/api/v1"

    def query(self, expression):
        """The labels and the value of each series."""
        with OPENER.open(f"{self.url}/query?{urlencode({'query': expression})}", timeout=30) as reply:
            return [(row["metric"], float(row["value"][1])) for row in json.load(reply)["data"]["result"]]

    def scraped(self):
        try:
            return self.query("sum(up)")[0][1]
        except (urllib.error.URLError, ConnectionError, IndexError):
            return 0

    def firing(self, name=".*"):
        return [labels for labels, _ in self.query(f'ALERTS{{alertstate="firing", alertname=~"{name}"}}')]


@contextlib.contextmanager
def watching(folder, token, jobs):
    """It has the shipped rules, but each fires after 1 s."""
    (folder / "alerts.yml").write_text(
        re.sub(r"for: \w+", "for: 1s", (MONITORING / "alerts.yml").read_text())
    )
    config = {
        "global": {"scrape_interval": "3s", "evaluation_interval": "500ms"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [
            {
                "job_name": job,
                "authorization": {"credentials": token},
                "static_configs": [{"targets": targets}],
            }
            for job, targets in jobs.items()
        ],
    }
    (folder / "prometheus.yml").write_text(json.dumps(config))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with subprocess.Popen(
        [
            tool("prometheus"),
            f"--config.file={folder}/prometheus.yml",
            f"--storage.tsdb.path={folder}/data",
            f"--web.listen-address=127.0.0.1:{port}",
            "--log.level=warn",
        ]
    ) as process:
        try:
            yield Prometheus(port)
        finally:
            process.kill()


def test_prometheus_fires_on_a_failed_disk_and_a_killed_node(start_cluster, tmp_path):
    cluster = start_cluster(gateway=True)
    cluster("settings", "--lost-after-s", 600)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "200,200,200")
    token = cluster.json("token", "create", "prometheus", "--role", "metrics")["token"]
    gateway, nodes = Gateway.of(cluster), targets_of(cluster)
    jobs = {"microtome": nodes, "microtome-gateway": ["{}:{}".format(*gateway.address)]}
    with watching(tmp_path, token, jobs) as prometheus:
        wait_until(
            lambda: prometheus.scraped() == 5 and prometheus.query("microtome_catalog_voters == 3"), 60
        )
        assert (
            gateway.slice("a", origin=(0, 0, 9), u=(1, 0, 0), v=(0, 1, 0), viewport=(200, 200)).status == 200
        )
        pages = [Gateway(f"http://{node}", token).get("/metrics") for node in nodes]
        pages.append(gateway.get("/metrics", token))
        for page in pages:
            promtool("check", "metrics", input=page.body.decode())
        assert sum(b"microtome_extents_lost 0" in page.body for page in pages) == 1

        dashboard, rules = (
            (MONITORING / "dashboard.json").read_text(),
            (MONITORING / "alerts.yml").read_text(),
        )
        served = set(re.findall(r"^microtome_\w+", "".join(page.body.decode() for page in pages), re.M))
        assert set(re.findall(r"microtome_\w+", dashboard + rules)) <= served
        for panel in json.loads(dashboard)["panels"]:
            for target in panel.get("targets", []):
                expression = target["expr"].replace("$job", "microtome").replace("$__rate_interval", "1m")
                wait_until(lambda e=expression: prometheus.query(e), what=f"data for {panel['title']}")
        expiry = prometheus.query("min(microtome_certificate_expiry_timestamp_seconds)")[0][1]
        assert 19 < (expiry - time.time()) / (365 * 86400) <= 20
        # The machine's own disk may be short of space, and a busy machine may make a disk look slow.
        wait_until(
            lambda: (
                {a["alertname"] for a in prometheus.firing()} <= {"MicrotomeSpaceLow", "MicrotomeDiskSlow"}
            )
        )

        victim = cluster.status()["controller"]  # So another node must take over the reporting.
        other = (victim + 1) % 4
        cluster.disk_dir(other, 1).rename(tmp_path / "unplugged")
        (alert,) = wait_until(lambda: prometheus.firing("MicrotomeDiskFailed"), 60)
        assert (alert["instance"], alert["path"]) == (nodes[other], str(cluster.disk_dir(other, 1)))
        wait_until(lambda: cluster.status()["under_replicated"] == 0, 60)

        cluster.kill(victim)
        (alert,) = wait_until(lambda: prometheus.firing("MicrotomeNodeDown"), 60)
        assert alert["node"] == str(victim)
        wait_until(lambda: prometheus.firing("MicrotomeExtentsHaveOneCopy"))
        wait_until(
            lambda: [a["instance"] for a in prometheus.firing("MicrotomeScrapeFailing")] == [nodes[victim]]
        )
        assert not prometheus.firing("MicrotomeScansDamaged|MicrotomeExtentsUnreachable")


def problem_counts(cluster, token):
    """By kind, from the nodes that run."""
    targets = [target for node, target in enumerate(targets_of(cluster)) if cluster.pid(node)]
    text = "".join(Gateway(f"http://{target}", token).get("/metrics").body.decode() for target in targets)
    assert "jane-doe" not in text
    return {
        kind: int(count) for kind, count in re.findall(r'^microtome_problems{kind="(\w+)"} (\d+)', text, re.M)
    }


def test_the_metrics_count_the_problems_of_the_check_and_every_kind_has_an_alert(start_cluster, tmp_path):
    cluster = start_cluster(nodes=6, disks=1)
    cluster("settings", "--lost-after-s", 600)
    cluster("ingest", "phantom:1", "--name", "jane-doe", "--dims", "200,200,200")
    token = cluster.json("token", "create", "prometheus", "--role", "metrics")["token"]

    def agreed_counts():
        counts = problem_counts(cluster, token)
        problems = cluster.json("status", status=None).get("problems")
        return counts if problems is not None and sum(counts.values()) == len(problems) else {}

    kinds = wait_until(lambda: not any((counts := agreed_counts()).values()) and counts, 60)
    cluster.kill_all()  # A restart without three nodes closes the scans, though the catalog's state is "ok".
    with contextlib.ExitStack() as running:
        for node in range(3):
            process = running.enter_context(cluster.popen("node", "--dir", cluster.node_dir(node)))
            running.callback(process.kill)
            log = cluster.node_dir(node) / "node.log"
            wait_until(lambda log=log: log.read_text().count("serves on") == 2)
        wait_until(lambda: (counts := agreed_counts()).get("awaited_nodes") and counts["one_copy"] == 1, 60)

    firing = 'count(ALERTS{alertstate="firing"})'
    cases = [
        {
            "interval": "1m",
            "input_series": [
                {"series": 'microtome_node_info{job="microtome"}', "values": "1x400"},
                *(
                    {
                        "series": f'microtome_problems{{job="microtome",kind="{kind}"}}',
                        "values": f"{int(kind == bad)}x400",
                    }
                    for kind in kinds
                ),
            ],
            "promql_expr_test": [
                {"expr": firing, "eval_time": "370m", "exp_samples": [{"value": 1}] if bad else []}
            ],
        }
        for bad in [None, *kinds]
    ]
    rules = {"rule_files": [str(MONITORING / "alerts.yml")], "evaluation_interval": "5m", "tests": cases}
    (tmp_path / "kinds.yml").write_text(json.dumps(rules))
    promtool("test", "rules", tmp_path / "kinds.yml")


def test_each_rule_fires_on_time_and_not_before():
    promtool("test", "rules", Path(__file__).parent / "data/alerts_test.yml")
    promtool("check", "config", "--syntax-only", MONITORING / "prometheus.yml")
    tested = (Path(__file__).parent / "data/alerts_test.yml").read_text()
    for name in re.findall(r"alert: (\w+)", (MONITORING / "alerts.yml").read_text()):
        assert name in tested


def test_a_gateway_counts_its_errors_and_is_scraped_while_the_cluster_is_down(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, gateway=True)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "8,8,8")
    gateway = Gateway.of(cluster)
    token, revoked = (cluster.json("token", "create", name, "--role", "metrics")["token"] for name in "xy")
    assert [gateway.get("/metrics", each).status for each in (token, revoked, "wrong")] == [200, 200, 401]
    assert gateway.get("/v1/scans", token).status == gateway.get("/v1/scans/a", token).status == 401
    link_token = cluster.json("link", "a")["token"]
    for server in (gateway, Gateway(f"http://{targets_of(cluster)[0]}", token)):
        assert server.get("/metrics", link_token).status == 401
    with protocol.connect(cluster, 0, token) as link, link.makefile("rb") as stream:
        link.sendall(protocol.frame(protocol.ASK, bytes(64)))
        assert b"only /metrics" in stream.read()
    cluster("token", "revoke", "y")
    wait_until(lambda: gateway.get("/metrics", revoked).status == 401)

    cluster.kill_all()
    assert gateway.get("/v1/scans/a").status == 503
    page = gateway.get("/metrics", token)
    assert b'microtome_gateway_errors_total{code="unavailable"} 1\n' in page.body
    assert gateway.get("/metrics", revoked).status == 503


def test_a_gateway_reports_its_certificate_and_reads_it_only_after_a_change(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    issue = ("certificate", "--host", "127.0.0.1", "--dir", tmp_path)
    made = cluster.json(*issue)
    token = cluster.json("token", "create", "prometheus", "--role", "metrics")["token"]
    options = ("--tls-cert", made["cert"], "--tls-key", made["key"])
    trust = ssl.create_default_context(cafile=made["ca"])
    with another_gateway(cluster, token, *options, tls=trust) as gateway:

        def expiry():
            page = gateway.get("/metrics").body
            return int(re.search(rb'certificate="gateway"} (\d+)', page)[1])

        def bytes_read_for_a_connection():
            """The count leaves out sockets, which are not read with read(2)."""
            counts = Path(f"/proc/{gateway.pid}/io")
            before = int(counts.read_text().split()[1])
            gateway.get("/healthz")
            return int(counts.read_text().split()[1]) - before

        first = expiry()
        assert 395 < (first - time.time()) / 86400 <= 396
        wait_until(lambda: bytes_read_for_a_connection() < Path(made["cert"]).stat().st_size)
        cluster(*issue)
        assert expiry() > first
