"""What a gateway and a metrics scraper are trusted with."""

import json
import os
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request

import pytest
from conftest import Program, wait_until
from web import Gateway, another_gateway


def openssl(*words):
    return subprocess.run(["openssl", *map(str, words)], capture_output=True, text=True, check=False)


def is_trusted(folder, name):
    """Whether a certificate for this name, signed with the folder's authority, would be accepted."""
    made = openssl(
        *(
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-subj",
            "/CN=a b",
        ),
        *("-CA", folder / "ca.pem", "-CAkey", folder / "ca-key.pem", "-addext", f"subjectAltName={name}"),
        *("-keyout", folder / "trial-key.pem", "-out", folder / "trial.pem"),
    )
    assert made.returncode == 0, made.stderr
    return openssl("verify", "-CAfile", folder / "ca.pem", folder / "trial.pem").returncode == 0


@pytest.mark.parametrize(
    ("hosts", "trusted"),
    [
        ("viewer.test", {"DNS:viewer.test"}),
        ("127.0.0.1", {"IP:127.0.0.1"}),
        ("viewer.test,a.viewer.test,::1", {"DNS:viewer.test", "DNS:a.viewer.test", "IP:::1"}),
    ],
)
def test_the_authority_that_browsers_trust_signs_only_the_gateways_names(microtome, tmp_path, hosts, trusted):
    microtome("certificate", "--host", hosts, "--dir", tmp_path)
    names = (
        "DNS:viewer.test",
        "DNS:a.viewer.test",
        "DNS:bank.test",
        "IP:127.0.0.1",
        "IP:127.0.0.2",
        "IP:::1",
    )
    assert {name for name in names if is_trusted(tmp_path, name)} == trusted


def test_a_certificate_suits_browsers_and_is_renewed_under_the_same_authority(microtome, tmp_path):
    join = microtome.json("init", "--dir", tmp_path / "files", "--seed", "127.0.0.1")["join"]
    issue = ("certificate", join, "--dir", tmp_path / "tls", "--host")
    made = microtome.json(*issue, "localhost")
    authority = (tmp_path / "tls/ca.pem").read_text()
    assert json.dumps(authority) not in (tmp_path / "files/join.json").read_text()
    verify = ("verify", "-x509_strict", "-CAfile", made["ca"], "-purpose", "sslserver")
    assert openssl(*verify, "-verify_hostname", "localhost", made["cert"]).returncode == 0
    dates = openssl("x509", "-in", made["cert"], "-noout", "-dates").stdout.splitlines()
    start, end = (ssl.cert_time_to_seconds(line.split("=")[1]) for line in dates)
    assert start < time.time() < end - 365 * 86400
    assert end - start < 398 * 86400

    microtome(*issue, "localhost")
    assert "another --dir" in microtome(*issue, "other.test", status=2).stderr
    assert (tmp_path / "tls/ca.pem").read_text() == authority
    assert openssl(*verify, "-verify_hostname", "localhost", made["cert"]).returncode == 0


def test_a_renewal_changes_one_file_so_that_no_crash_parts_the_certificate_from_its_key(microtome, tmp_path):
    def renew():
        microtome("certificate", "--dir", tmp_path, "--host", "localhost")
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(
            tmp_path / "server.pem", tmp_path / "server-key.pem"
        )
        return {path.name: path.read_bytes() for path in tmp_path.glob("*.pem")}

    before, after = renew(), renew()
    assert [name for name in before if before[name] != after[name]] == ["server.pem"]
    (tmp_path / "server-key.pem").write_text("half written")
    assert renew()["server-key.pem"] != before["server-key.pem"]


@pytest.mark.parametrize("put_away", [["ca-key.pem"], ["ca-key.pem", "ca.pem"]])
def test_a_renewal_without_the_authoritys_key_changes_nothing(microtome, tmp_path, put_away):
    issue = ("certificate", "--dir", tmp_path, "--host", "localhost")
    microtome(*issue)
    for name in put_away:
        (tmp_path / name).unlink()
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert "put that back" in microtome(*issue, status=2).stderr
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


def test_a_certificate_states_the_end_of_its_authority(microtome, tmp_path):
    issue = ("certificate", "--dir", tmp_path, "--host", "localhost")
    assert microtome.json(*issue)["days"] == 396
    ca, key = tmp_path / "ca.pem", tmp_path / "ca-key.pem"
    ca.write_text(openssl("x509", "-in", ca, "-signkey", key, "-days", 30).stdout)
    assert microtome.json(*issue)["days"] == 30
    ends = {
        openssl("x509", "-in", path, "-noout", "-enddate").stdout for path in (ca, tmp_path / "server.pem")
    }
    assert len(ends) == 1
    assert "the authority ends then" in microtome(*issue).stdout


def test_a_gateway_needs_no_token_and_takes_a_renewed_certificate(cluster, tmp_path):
    cluster("client-file", "-o", tmp_path / "gateway.json")
    tokenless = Program(tmp_path / "gateway.json")
    assert "a token is required" in tokenless("ls", status=1).stderr
    issue = ("certificate", "--host", "127.0.0.1", "--dir", tmp_path)
    made = cluster.json(*issue)
    trust = ssl.create_default_context(cafile=made["ca"])
    token = cluster.json("token", "create", "reader")["token"]
    with another_gateway(
        tokenless, token, "--tls-cert", made["cert"], "--tls-key", made["key"], tls=trust
    ) as gateway:

        def serial():
            with trust.wrap_socket(
                socket.create_connection(gateway.address), server_hostname="127.0.0.1"
            ) as link:
                return link.getpeercert()["serialNumber"]

        first = serial()
        cluster(*issue)
        os.kill(gateway.pid, signal.SIGHUP)
        renewed = serial()
        assert renewed != first
        (tmp_path / "server-key.pem").write_text("half written")
        assert serial() == renewed
        assert gateway.get("/v1/scans").status == 200


def sign_again(folder, start_s, end_s):
    """Puts a certificate with these dates, in seconds from now, in place of server.pem, and returns it."""
    (folder / "index").write_text("")
    (folder / "ca.conf").write_text(
        f"[ca]\ndefault_ca=own\n[own]\ndatabase={folder}/index\nnew_certs_dir={folder}\n"
        "rand_serial=yes\ndefault_md=sha256\npolicy=any\n[any]\ncommonName=supplied\n"
    )
    openssl("req", "-new", "-key", folder / "server-key.pem", "-subj", "/CN=a b", "-out", folder / "request")
    start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + s)) for s in (start_s, end_s))
    made = openssl(
        *("ca", "-batch", "-notext", "-config", folder / "ca.conf", "-in", folder / "request"),
        *(
            "-cert",
            folder / "ca.pem",
            "-keyfile",
            folder / "ca-key.pem",
            "-startdate",
            start,
            "-enddate",
            end,
        ),
    )
    assert made.returncode == 0, made.stderr
    (folder / "server.pem").write_text(made.stdout)
    return made.stdout


def test_a_gateway_keeps_a_valid_certificate_until_the_next_is_valid(cluster, tmp_path):
    made = cluster.json("certificate", "--host", "127.0.0.1", "--dir", tmp_path)
    first = (tmp_path / "server.pem").read_text()
    trust = ssl.create_default_context(cafile=made["ca"])
    token = cluster.json("token", "create", "dates")["token"]
    with another_gateway(
        cluster, token, "--tls-cert", made["cert"], "--tls-key", made["key"], tls=trust
    ) as gateway:
        for dates in (3600, 7200), (-7200, -3600):
            sign_again(tmp_path, *dates)
            assert ssl.get_server_certificate(gateway.address) == first
        soon = sign_again(tmp_path, 2, 3600)
        wait_until(lambda: ssl.get_server_certificate(gateway.address) == soon)


def test_a_nodes_certificate_does_not_go_by_the_clock_at_its_join(deployment):
    deployment.init(founders=2)
    time.sleep(1.1)
    deployment.enrol(0)
    node = json.loads((deployment.home(0) / "node/node.json").read_text())
    dates = set()
    for pem in node["ca_pem"], node["identity"]["cert_pem"]:
        (deployment.folder / "one.pem").write_text(pem)
        dates.add(openssl("x509", "-in", deployment.folder / "one.pem", "-noout", "-dates").stdout)
    assert len(dates) == 1
    assert "notBefore" in dates.pop()


def test_a_metrics_token_reads_metrics_and_no_scans(cluster, tmp_path):
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "8,8,8")
    token = cluster.json("token", "create", "scraper", "--role", "metrics", "-o", tmp_path / "scraper.json")[
        "token"
    ]
    for command in (["ls"], ["info", "a"], ["export", "a", "-o", tmp_path / "a.raw"], ["status"]):
        assert "only /metrics" in Program(tmp_path / "scraper.json")(*command, status=1).stderr
    host, port = json.loads((cluster.dir / "client.json").read_text())["seeds"][0].split(":")
    request = urllib.request.Request(
        f"http://{host}:{int(port) + 3}/metrics", headers={"Authorization": f"Bearer {token}"}
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request) as reply:
        assert b"connections" in reply.read()
    cluster("token", "revoke", "scraper")
    with pytest.raises(urllib.error.HTTPError, match="401"):
        opener.open(request)


def test_metrics_off_loopback_are_served_over_tls(deployment):
    deployment.init(founders=2)
    deployment.join(0, "--metrics-listen", "0.0.0.0")
    # Here the two share a machine, so the second would take the same port if it came first.
    log = deployment.home(0) / "node/node.log"
    wait_until(lambda: log.exists() and "serves on" in log.read_text())
    deployment.join(1)
    files = json.loads((deployment.folder / "files/viewer.json").read_text())
    wait_until(lambda: deployment("ls", status=None).returncode == 0)
    trust = ssl.create_default_context(cadata=files["ca_pem"])
    node = Gateway(f"https://127.0.0.2:{deployment.port + 3}", files["token"], tls=trust)
    with socket.create_connection(node.address):  # A silent stranger holds up nobody.
        assert b"connections" in node.get("/metrics").body
    assert node.get("/metrics", token="wrong").status == 401
    assert node.get("/other").status == 404
    assert node.get("/metrics", Padding="x" * 4000).status == 200
