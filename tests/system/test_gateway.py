"""The HTTP API and the WebSocket, against real clusters."""

import io
import json
import socket
import ssl
import subprocess
import threading
import time

import numpy as np
import pytest
import websockets
from conftest import wait_until
from PIL import Image
from web import Gateway, another_gateway, query

OBLIQUE = {"origin": [-3.25, 2, 20.5], "u": [0.7, 0.1, 0.2], "v": [-0.1, 0.6, 0.15], "viewport": [150, 120]}
LAYER = {"origin": [0, 0, 7], "u": [1, 0, 0], "v": [0, 1, 0], "viewport": [40, 30]}
LARGE = {"origin": [0, 0, 9], "u": [0.04, 0, 0.001], "v": [0, 0.04, 0], "viewport": [2048, 2048]}
BRAIN = "/usr/share/mricron/templates/ch2.nii.gz"


def ingest(cluster, tmp_path, name, voxels):
    path = tmp_path / "voxels.raw"
    voxels.tofile(path)
    dims = ",".join(map(str, voxels.shape[::-1]))
    done = cluster.json(
        "ingest", path, "--name", name, "--dims", dims, "--type", voxels.dtype.name, "--replace"
    )
    return done["version"]


def constant(value):
    return np.full((10, 30, 40), value, np.int16)


def new_token(cluster, name, *options):
    return cluster.json("token", "create", name, *options)["token"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(gateway=True)
    cluster("ingest", "phantom:7", "--name", "phantom", "--dims", "300,200,70")
    cluster("ingest", BRAIN, "--name", "brain")
    return cluster


@pytest.fixture(scope="module")
def gateway(cluster):
    return Gateway.of(cluster)


@pytest.mark.parametrize(
    ("scan", "plane"),
    [
        ("phantom", OBLIQUE),
        ("phantom", {**OBLIQUE, "interp": "nearest", "fill": 9, "level": 1}),
        ("phantom", {**OBLIQUE, "u": [2.5, 0, 0], "v": [0, 2.5, 0], "level": "auto"}),
        ("phantom", {**OBLIQUE, "slab": "max", "samples": 5, "w": [0, 0.1, 1]}),
        ("brain", {"view": "coronal", "position": 12.5, "slab": "mean", "thickness": 6}),
        ("brain", {"normal": [1, 2, 3], "centre": [5, 10, 0], "mm": "true", "viewport": [200, 100]}),
    ],
)
def test_slices_are_the_command_lines(cluster, gateway, tmp_path, scan, plane):
    options = query(**plane).replace("%2C", ",").replace("mm=true", "mm").split("&")
    options = [o.replace("viewport", "size").replace(",", "x") if "viewport" in o else o for o in options]
    cluster("slice", scan, *(f"--{option}" for option in options), "-o", tmp_path / "slice.raw")
    expected = (tmp_path / "slice.raw").read_bytes()
    answer = gateway.slice(scan, **plane)
    assert (answer.status, answer.body) == (200, expected)
    assert answer.headers["Microtome-Version"] == "1"
    assert answer.headers["Microtome-Level"] == ("1" if "level" in plane else "0")
    assert answer.headers["Cache-Control"] == "no-store"
    if scan == "phantom":
        with gateway.stream() as stream:
            message = stream.slice(scan, id=5, pane=2, **plane)
        assert (message["id"], message["pane"], message["pixels"]) == (5, 2, expected)
        assert stream.scans == [cluster.json("info", scan) | {"layout_epoch": 0}]


def test_npy_and_windowed_png(cluster, gateway, tmp_path):
    voxels = np.random.default_rng(1).integers(-300, 300, (10, 30, 40), np.int16)
    ingest(cluster, tmp_path, "noise", voxels)
    array = np.load(io.BytesIO(gateway.slice("noise", **LAYER, accept="application/x-npy").body))
    assert array.dtype == np.int16
    assert (array == voxels[7]).all()
    for window in ("27.5,255", "27.5,255,linear-exact", "28,256,linear"):
        answer = gateway.get(f"/v1/scans/noise/slice?{query(**LAYER, window=window)}", Accept="image/png,*/*")
        assert answer.headers["Content-Type"] == "image/png"
        assert (np.array(Image.open(io.BytesIO(answer.body))) == np.clip(voxels[7] + 100, 0, 255)).all()


def test_lists_pages_and_odd_names(cluster, gateway, tmp_path):
    names = ["odd <b>&?#%2F+ é", "odd two"]
    for name in names:
        ingest(cluster, tmp_path, name, constant(1))
    first = json.loads(gateway.get(f"/v1/scans?{query(contains='ODD ', limit=1)}").body)
    second = json.loads(gateway.get(f"/v1/scans?{query(prefix='odd', after=names[0])}").body)
    assert [([scan["name"] for scan in page["scans"]], page["more"]) for page in (first, second)] == [
        (names[:1], True),
        (names[1:], False),
    ]
    assert gateway.slice(names[0], **LAYER).status == 200


def test_the_description_matches_the_api(cluster, gateway, tmp_path):
    cluster("ingest", "phantom:1", "--name", "stack", "--dims", "300,300,4")  # It has `halved_axes`.
    cluster("ingest", "phantom:1", "--name", "atlas", "--dims", "8,8,8")
    (tmp_path / "table.txt").write_text("1 liver 200 90 60 0\n")
    cluster("set", "atlas", "--labels", "--label-table", tmp_path / "table.txt")
    api = json.loads(gateway.get("/openapi.json").body)
    described = {
        key for name in ("stack", "atlas") for key in json.loads(gateway.get(f"/v1/scans/{name}").body)
    }
    assert set(api["components"]["schemas"]["Scan"]["properties"]) == described
    for path, item in api["paths"].items():
        target = path.format(name="phantom", version=1)
        if "get" not in item:
            assert (gateway.get(target).status, list(item)) == (405, ["post"])
            continue
        box = "?version=1&size=1,1,1"
        required = {
            "voxels": box,
            "watch": box,
            "export": "?format=nii",
            "measure": "?" + query(points="[[0,0,0],[3,0,0],[0,3,0]]"),
        }.get(path.split("/")[-1], "")
        assert gateway.get(target + required).status == (426 if "stream" in path else 200)
        for name in (each["name"] for each in item["get"].get("parameters", []) if "name" in each):
            answer = gateway.get(target + f"?{name}=1", Accept="image/png")
            assert b"not a parameter" not in answer.body


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"origin": "1,2"}, "origin must be 3"),
        ({"u": "nan,0,0"}, "finite"),
        ({"u": OBLIQUE["v"]}, "parallel"),
        ({"viewport": "16385,1"}, "16"),
        ({"viewport": "4000000000,4000000000"}, "16"),
        ({"viewport": "-1,5"}, "viewport"),
        ({"level": 15}, "level"),
        ({"levle": 1}, "levle"),
        ({"slab": "max", "samples": 3}, "slab"),
        ({"mm": "true"}, "voxel"),
        ({"accept": "text/html"}, "accept"),
        ({"accept": "image/png", "window": "1,0"}, "width"),
    ],
)
def test_bad_requests_name_their_cause(gateway, change, cause):
    answer = gateway.slice("phantom", **{**OBLIQUE, **change})
    assert (answer.status, json.loads(answer.body)["error"]) == (400, "invalid")
    assert cause in json.loads(answer.body)["message"]


@pytest.mark.parametrize(
    ("request_bytes", "status"),
    [
        (b"nonsense\r\n\r\n", 400),
        (b"GET /%zz HTTP/1.0\r\n\r\n", 400),
        (b"GET /../../etc/passwd HTTP/1.0\r\n\r\n", 404),
        (b"GET / HTTP/1.1\r\nX: " + b"x" * 100_000 + b"\r\n\r\n", 431),
        (b"POST /v1/scans HTTP/1.1\r\nContent-Length: 5\r\n\r\nhello", 400),
        (b"DELETE /v1/scans/phantom HTTP/1.0\r\n\r\n", 405),
        (b"GET /v1/scans HTTP/1.0\r\n\r\n", 401),
    ],
    ids=range(7),
)
def test_malformed_http(gateway, request_bytes, status):
    with socket.create_connection(gateway.address, timeout=10) as connection:
        connection.sendall(request_bytes)
        assert connection.makefile("rb").read().split()[1] == str(status).encode()


def test_the_nodes_judge_each_callers_own_token(cluster, gateway):
    def answer_of(stream):
        try:
            return stream.slice("brain", **LAYER)
        except websockets.ConnectionClosed:  # The gateway noticed first, and said why before it closed.
            return stream.receive()

    narrow = new_token(cluster, "narrow", "--role", "read", "--prefix", "bra")
    assert gateway.slice("phantom", **LAYER).status == 200  # Leaves a client with a wider token in the pool.
    assert gateway.slice("phantom", narrow, **LAYER, min_version=1).status == 403
    assert gateway.slice("brain", narrow, **LAYER).status == 200
    assert [scan["name"] for scan in json.loads(gateway.get("/v1/scans", narrow).body)["scans"]] == ["brain"]
    assert gateway.get("/v1/scans", "forged").status == 401
    with gateway.stream("forged") as stream:
        assert stream.greeting["error"] == "denied"
        with pytest.raises(websockets.ConnectionClosed):
            stream.receive()
    with gateway.stream(narrow) as stream:
        assert stream.slice("phantom", **LAYER)["error"] == "denied"
        assert "pixels" in stream.slice("brain", **LAYER)
        cluster("token", "revoke", "narrow")
        wait_until(lambda: answer_of(stream).get("error") == "denied", what="revocation")
    wait_until(
        lambda: gateway.slice("brain", narrow, **LAYER, min_version=1).status == 401, what="revocation"
    )


def test_other_sites_get_nothing(gateway):
    with pytest.raises(websockets.InvalidHandshake, match="403"):
        gateway.stream(origin="https://elsewhere.example")
    headers = gateway.get("/", Origin="https://elsewhere.example").headers
    assert "frame-ancestors 'none'" in headers["Content-Security-Policy"]
    assert not [name for name in headers if name.lower().startswith(("access-control", "set-cookie"))]


def test_moving_between_gateways_never_goes_back(cluster, gateway, tmp_path):
    ingest(cluster, tmp_path, "moving", constant(1))
    writer = threading.Thread(
        target=lambda: [ingest(cluster, tmp_path, "moving", constant(n)) for n in range(2, 7)]
    )
    with another_gateway(cluster, gateway.token) as second:
        writer.start()
        seen, turn = 1, 0
        while writer.is_alive() or turn < 8:
            turn += 1
            answer = (gateway, second)[turn % 2].slice(
                "moving", **LAYER, min_version=seen if turn % 4 < 2 else 0
            )
            version = int(answer.headers["Microtome-Version"])
            assert version >= seen
            assert answer.body == constant(version)[0].tobytes()
            seen = version
        assert second.slice("moving", **LAYER).headers["Microtome-Version"] == "6"
        assert second.slice("moving", **LAYER, min_version=7).status == 409
        assert second.slice("moving", **LAYER, min_version=6).status == 200
        cluster("rm", "moving")
        assert second.slice("moving", **LAYER).status == 404


def test_credit_comes_first_and_the_newest_request_wins(gateway):
    with gateway.stream() as stream:
        for number in range(1, 501):
            stream.send(type="slice", id=number, scan="phantom", **OBLIQUE)
        stream.send(type="slice", id=501, pane=1, scan="phantom", **{**OBLIQUE, "u": "x"})
        assert stream.receive()["id"] == 501  # An error needs no credit, and no slice came before it.
        stream.send(type="credit", slices=10)
        assert stream.receive()["id"] == 500
        assert stream.slice("absent", id=502, **OBLIQUE)["error"] == "not_found"


def test_every_bulk_request_is_answered_though_the_queue_is_full(gateway):
    with gateway.stream() as stream:
        for number in range(40):
            stream.send(type="slice", id=number, scan="phantom", bulk=True, **OBLIQUE)
        stream.send(type="credit", slices=40)
        errors = {answer["id"]: answer.get("error") for answer in (stream.receive(10) for _ in range(40))}
        assert errors == {number: "superseded" if number < 8 else None for number in range(40)}


def test_stalled_readers_cannot_lock_out_the_others(cluster, gateway):
    with another_gateway(cluster, gateway.token, "--memory-mb", 40) as small:
        stalled = [small.connect() for _ in range(4)]
        for connection in stalled:  # Each leaves 8 MB unread, and the next slice needs room for 16.
            headers = {"Authorization": f"Bearer {gateway.token}"}
            connection.request("GET", f"/v1/scans/phantom/slice?{query(**LARGE)}", headers=headers)
            assert connection.sock.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 200"
        time.sleep(1.1)
        with small.stream() as stream:
            assert stream.slice("phantom", **LARGE)["pixels"] == gateway.slice("phantom", **LARGE).body
        with pytest.raises(Exception, match=r"IncompleteRead|reset"):
            stalled[0].getresponse().read()
        for connection in stalled:
            connection.close()


def test_tls(cluster, gateway, tmp_path):
    cert, key = tmp_path / "cert.pem", tmp_path / "key.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*command.split(), "-out", cert, "-keyout", key], check=True, capture_output=True)
    assert "--tls-cert" in cluster("gateway", "--listen", "0.0.0.0:0", status=2).stderr
    assert "TLS" in cluster("gateway", "--tls-cert", key, "--tls-key", cert, status=2).stderr
    trust = ssl.create_default_context(cafile=cert)
    with another_gateway(cluster, gateway.token, "--tls-cert", cert, "--tls-key", key, tls=trust) as secure:
        expected = gateway.slice("phantom", **LARGE).body
        assert secure.slice("phantom", **LARGE).body == expected
        with secure.stream() as stream:
            assert stream.slice("phantom", **LARGE)["pixels"] == expected


def test_lost_nodes_cost_time_or_an_error_and_never_pixels(start_cluster):
    cluster = start_cluster(gateway=True)
    cluster("ingest", "phantom:7", "--name", "phantom", "--dims", "300,200,70")
    gateway = Gateway.of(cluster)
    plane = {**OBLIQUE, "u": [2, 0, 0], "v": [0, 1.6, 0.3]}
    expected = gateway.slice("phantom", **plane).body
    with gateway.stream() as stream:
        cluster.kill(3)
        assert (
            gateway.slice("phantom", **plane).body == stream.slice("phantom", **plane)["pixels"] == expected
        )
        cluster.kill_all()
        assert gateway.slice("phantom", **plane).status == 503
        assert stream.slice("phantom", **plane)["error"] == "unavailable"
        cluster.up()
        assert wait_until(lambda: stream.slice("phantom", **plane).get("pixels")) == expected
        wait_until(lambda: gateway.slice("phantom", **plane).body == expected)
