"""What HTTP and TLS allow a caller to do, and what the audit log then says of it."""

import contextlib
import http.client
import io
import json
import os
import platform
import signal
import socket
import ssl
import subprocess
import types

import pytest
from conftest import BINARY, Program, wait_until
from proxies import behind_nginx
from test_gateway_memory import SANITIZED
from web import Gateway, RawStream, another_gateway, query

PLANE = {"origin": [0, 0, 9], "u": [1, 0, 0], "v": [0, 1, 0], "viewport": [200, 200]}
PATH = f"/v1/scans/a/slice?{query(**PLANE)}"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=2, gateway=True)
    cluster("ingest", "phantom:7", "--name", "a", "--dims", "200,200,32")
    return cluster


@pytest.fixture(scope="module")
def gateway(cluster):
    return Gateway.of(cluster)


@pytest.fixture
def secure(cluster, gateway, tmp_path):
    """A gateway with TLS, whose input is open as on a terminal."""
    made = cluster.json("certificate", "--host", "127.0.0.1", "--dir", tmp_path)
    options = ("--tls-cert", made["cert"], "--tls-key", made["key"])
    trust = ssl.create_default_context(cafile=made["ca"])
    with another_gateway(cluster, gateway.token, *options, tls=trust, stdin=subprocess.PIPE) as started:
        yield started


def request(gateway, *lines, target=PATH, scheme="Bearer "):
    head = [f"GET {target} HTTP/1.1", "Host: a.test", f"Authorization: {scheme}{gateway.token}", *lines]
    return "\r\n".join([*head, "Connection: close", "", ""]).encode()


def parse(data):
    response = http.client.HTTPResponse(types.SimpleNamespace(makefile=lambda _: io.BytesIO(data)))
    response.begin()
    return response


def exchange(gateway, data):
    with socket.create_connection(gateway.address, timeout=30) as link:
        link.sendall(data)
        return parse(link.makefile("rb").read())


def lock(key):
    locking = ["openssl", "pkey", "-in", key, "-aes256", "-passout", "pass:secret"]
    key.write_bytes(subprocess.check_output(locking))


def audit(cluster):
    return [line for log in cluster.dir.glob("*/node.log") for line in log.read_text().splitlines()]


def test_each_legal_form_of_a_request_is_served(gateway):
    forms = [
        request(gateway, target="http://b.test:81" + PATH),
        b"\r\n\r\n" + request(gateway),
        request(gateway, scheme="bearer   "),
        request(gateway, "Accept: text/html", "Accept: application/octet-stream"),
    ]
    assert [exchange(gateway, form).read() for form in forms] == [gateway.get(PATH).body] * len(forms)
    assert exchange(gateway, request(gateway, target="http://b.test")).read() == gateway.get("/").body
    packed = exchange(gateway, request(gateway, "Accept-Encoding: br", "Accept-Encoding: gzip"))
    assert packed.headers["Content-Encoding"] == "gzip"


def test_a_caller_who_has_stopped_sending_gets_a_slow_answer(start_cluster):
    cluster = start_cluster(nodes=2, gateway=True)
    gateway = Gateway.of(cluster)
    cluster.pause(0, 1)
    with socket.create_connection(gateway.address, timeout=30) as link:
        link.sendall(request(gateway))
        link.shutdown(socket.SHUT_WR)
        answer = parse(link.makefile("rb").read())
    cluster.resume(0, 1)
    assert (answer.status, json.load(answer)["error"]) == (503, "unavailable")


@pytest.mark.parametrize("most", [512, 4096])
def test_records_are_as_small_as_was_agreed(gateway, secure, most):
    client = ["openssl", "s_client", "-quiet", "-maxfraglen", str(most), "-connect"]
    client.append("{}:{}".format(*secure.address))
    done = subprocess.run(client, input=request(gateway), capture_output=True, timeout=30, check=False)
    assert done.stdout.endswith(gateway.get(PATH).body)


@pytest.mark.parametrize("with_handshake", [False, True])
def test_a_request_that_comes_with_close_notify_is_answered(gateway, secure, with_handshake):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = secure.tls.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
    with socket.create_connection(secure.address, timeout=30) as link:
        while not tls.version():
            try:
                tls.do_handshake()
            except ssl.SSLWantReadError:
                link.sendall(outgoing.read())
                incoming.write(link.recv(65536))
        if not with_handshake:
            link.sendall(outgoing.read())
            assert secure.get("/healthz").status == 200
        tls.write(request(gateway))
        with contextlib.suppress(ssl.SSLWantReadError):
            tls.unwrap()
        link.sendall(outgoing.read())
        incoming.write(link.makefile("rb").read())
    answer = b""
    with contextlib.suppress(ssl.SSLError):
        while part := tls.read(65536):
            answer += part
    assert answer.endswith(gateway.get(PATH).body)


def test_a_callers_close_notify_is_answered(secure):
    secure.tls.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    link = socket.create_connection(secure.address, timeout=30)
    with secure.tls.wrap_socket(link, server_hostname="127.0.0.1") as tls, tls.unwrap() as plain:
        assert plain.recv(1) == b""


def test_a_key_with_a_passphrase_is_refused_and_never_asked_for(cluster, secure, tmp_path):
    lock(tmp_path / "server-key.pem")
    assert secure.get(PATH).status == 200
    options = ("--tls-cert", tmp_path / "server.pem", "--tls-key", tmp_path / "server-key.pem")
    assert "has a passphrase" in cluster("gateway", *options, status=2).stderr
    lock(tmp_path / "ca-key.pem")
    renewal = cluster("certificate", "--host", "127.0.0.1", "--dir", tmp_path, status=2)
    assert "has a passphrase" in renewal.stderr


@pytest.mark.skipif(SANITIZED or platform.machine() != "x86_64", reason="QEMU runs a plain x86-64 build")
def test_tls_works_where_the_kernel_has_not_switched_avx_on(start_cluster):
    cluster = start_cluster("--tls", nodes=2)
    emulated = ["qemu-x86_64-static", "-cpu", "SandyBridge,-xsave", BINARY, "ls", "--cluster", cluster.dir]
    done = subprocess.run(emulated, capture_output=True, cwd=cluster.dir, timeout=60, check=False)
    assert done.returncode == 0, done.stderr


def test_the_audit_log_ends_with_what_the_nearest_proxy_says(cluster, gateway):
    lines = ("X-Forwarded-For: 192.0.2.99", "X-Forwarded-For: 192.0.2.7")
    assert exchange(gateway, request(gateway, *lines, target="/v1/scans")).status == 200
    with behind_nginx(cluster) as proxy:
        assert proxy.get("/v1/scans", **{"X-Forwarded-For": "192.0.2.98"}).status == 200

    def forwarded():
        return {line.split(" forwarding ")[1] for line in audit(cluster) if " forwarding " in line}

    wait_until(lambda: len(forwarded()) == 2)
    assert forwarded() == {'192.0.2.99, 192.0.2.7"', '192.0.2.98, 127.0.0.1"'}


def test_a_refused_metrics_token_is_named_in_the_audit_log(cluster, tmp_path):
    made = cluster.json("token", "create", "scraper", "--role", "metrics", "-o", tmp_path / "scraper.json")
    Program(tmp_path / "scraper.json")("ls", status=1)
    wait_until(lambda: any("only /metrics" in line for line in audit(cluster)))
    named = json.dumps(f'(name "scraper", id {made["id"]})')[1:-1]
    assert all(named in line for line in audit(cluster) if "only /metrics" in line)


def next_frame(link):
    """Its opcode and the length of its payload, which is left unread. None at the connection's end."""
    if not (head := link.recv(2, socket.MSG_WAITALL)):
        return None
    more = {126: 2, 127: 8}.get(head[1])
    return head[0] & 0x0F, int.from_bytes(link.recv(more, socket.MSG_WAITALL)) if more else head[1]


def greeted(gateway):
    link = RawStream(gateway, 32768)
    link.send(type="hello", token=gateway.token)
    assert link.receive()["type"] == "ready"
    return link


def begin_large_slice(link):
    """Reads its first frame, and leaves the other 10 MB."""
    link.send(type="credit", slices=1)
    link.send(type="slice", scan="a", **{**PLANE, "viewport": [2560, 2048]})
    assert payload_of(link, 2)[1] < 1 << 20


def payload_of(link, opcode):
    """Of the next such frame, and the bytes that were read up to its end."""
    total = 0
    while frame := next_frame(link):
        payload = b""
        while len(payload) < frame[1]:
            payload += (more := link.recv(frame[1] - len(payload)))
            assert more
        total += frame[1]
        if frame[0] == opcode:
            return payload, total
    pytest.fail(f"the connection ended with no frame of opcode {opcode}")


def test_a_pong_need_not_wait_for_a_whole_slice(gateway):
    with greeted(gateway) as link:
        begin_large_slice(link)
        link.sendall(b"\x89\x82\0\0\0\0hi")
        payload, before = payload_of(link, 10)
        assert payload == b"hi"
        assert before < 5 << 20
        payload_of(link, 0)  # The slice goes on.


def test_a_gateway_that_stops_sends_a_close_frame(cluster, gateway):
    with another_gateway(cluster, gateway.token) as other, greeted(other) as link:
        os.kill(other.pid, signal.SIGTERM)
        assert payload_of(link, 8)[0] == (1001).to_bytes(2)
