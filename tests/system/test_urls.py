"""Scans come in from buckets and web servers: whole, with each chunk fetched once, and never with a blank."""

import gzip
import itertools
import json
import os
import re
import signal
import ssl
import subprocess
import threading
import zipfile
import zlib
from concurrent.futures import ThreadPoolExecutor

import dicoms
import numpy as np
import pytest
from buckets import KEY_ID, SECRET, Folder, Front, Reply, Upstream, aws_environment, s3_error, seaweed
from conftest import Program
from test_format_peers import PEER_PYTHON, run_peer

WEED = os.environ.get("MICROTOME_WEED")
VOLUME = np.random.default_rng(1).integers(1, 4000, (96, 70, 100), np.uint16)
SIDE = 48
CHUNKS = 2 * 2 * 3
KEYS = {"AWS_ACCESS_KEY_ID": KEY_ID, "AWS_SECRET_ACCESS_KEY": SECRET}
ZARR, CHUNK = "s3://scans/a.zarr", "/scans/a.zarr/1.0.1"
names = (f"scan-{number}" for number in itertools.count())


def write_zarr(folder, volume=VOLUME):
    folder.mkdir(parents=True)
    array = {"zarr_format": 2, "shape": volume.shape, "chunks": [SIDE] * 3, "dtype": "<u2", "order": "C"}
    array |= {"compressor": {"id": "zlib"}, "fill_value": 0, "dimension_separator": "."}
    (folder / ".zarray").write_text(json.dumps(array))
    (folder / ".zattrs").write_text(json.dumps({"_ARRAY_DIMENSIONS": list("zyx")}))
    padded = np.pad(volume, [(0, -side % SIDE) for side in volume.shape])
    for index in np.ndindex(*(side // SIDE for side in padded.shape)):
        chunk = padded[tuple(slice(at * SIDE, (at + 1) * SIDE) for at in index)]
        if chunk.any():
            (folder / ".".join(map(str, index))).write_bytes(zlib.compress(chunk.tobytes(), 1))


class Site:
    """A folder behind a front, and the program with variables that lead there."""

    def __init__(self, cluster, front, root):
        self.front, self.root, self.cluster = front, root, cluster

    def program(self, **variables):
        program = Program()
        program.env = aws_environment(self.front.url, MICROTOME_CLUSTER=str(self.cluster.dir), **variables)
        return program

    def url(self, scheme, key):
        return f"s3://scans/{key}" if scheme == "s3" else f"{self.front.url}/scans/{key}"

    def voxels(self, name):
        self.cluster("export", name, "-o", self.root / "out.raw")
        return (self.root / "out.raw").read_bytes()

    def assert_stores(self, url, *options, volume=VOLUME, **variables):
        done = self.program(**variables)("ingest", url, "--name", name := next(names), *options)
        assert self.voxels(name) == volume.tobytes()
        return done.stderr

    def refusal(self, url, *options, status=2, **variables):
        program = self.program(AWS_MAX_ATTEMPTS="2", **variables)
        done = program("ingest", url, "--name", name := next(names), *options, status=status)
        self.cluster("info", name, status=4)
        assert SECRET not in done.stdout + done.stderr
        return done.stderr


@pytest.fixture
def site(cluster, tmp_path):
    write_zarr(tmp_path / "scans/a.zarr")
    with Front(Folder(tmp_path)) as front:
        yield Site(cluster, front, tmp_path)


def is_chunk(path):
    return re.search(r"/\d+\.\d+\.\d+$", path)


def is_listing(request):
    return "list-type" in request.query


def on_fetch(spoil, path=CHUNK):
    return lambda request, answer: spoil(answer) if (request.method, request.path) == ("GET", path) else None


def cut(answer):
    reply = answer()
    reply.sent_bytes = len(reply.body) // 2
    return reply


@pytest.mark.parametrize("scheme", ["s3", "http"])
def test_each_chunk_is_fetched_once(site, scheme):
    write_zarr(site.root / "scans/a b+c=é&.zarr")
    site.front.behind.page_keys = 5
    site.assert_stores(site.url(scheme, "a b+c=é&.zarr/"))
    assert [count for (path, _), count in site.front.fetches().items() if is_chunk(path)] == [1] * CHUNKS
    assert not any("Authorization" in request.headers for request in site.front.requests)


def test_passing_faults_are_retried(site):
    faults = [cut, lambda _: s3_error(503, "SlowDown"), lambda _: s3_error(400, "RequestTimeout")]
    faults += [lambda _: Reply(429), lambda _: Reply(502, b"<html>Bad gateway")]
    seen, turn = set(), itertools.count()

    def fault(request, answer):
        if (key := (request.method, request.target)) in seen:
            return None
        seen.add(key)
        return faults[next(turn) % len(faults)](answer)

    site.front.fault = fault
    site.assert_stores(ZARR)
    assert next(turn) > CHUNKS


@pytest.mark.parametrize(
    ("spoil", "status", "cause"),
    [
        (cut, 3, "tried 2 times"),
        (lambda _: s3_error(503, "SlowDown"), 3, "503 SlowDown"),
        (lambda _: s3_error(403, "AccessDenied"), 2, "denied"),
        (lambda _: s3_error(400, "ExpiredToken"), 2, "ExpiredToken"),
        (lambda _: s3_error(403, "InvalidObjectState"), 2, "InvalidObjectState"),
        (lambda _: s3_error(404, "NoSuchBucket"), 2, "NoSuchBucket"),
        (lambda _: s3_error(404, "NoSuchKey"), 2, "changed while"),
        (lambda answer: Reply(200, answer().body, {"ETag": '"other"'}), 2, "changed while"),
        (lambda answer: Reply(206, answer().body[1:], {"Content-Range": "bytes 1-9/10"}), 3, "another range"),
    ],
)
def test_an_error_is_never_a_blank(site, spoil, status, cause):
    site.front.fault = on_fetch(spoil)
    message = site.refusal(ZARR, "--absent-is-blank", status=status)
    assert cause in message and "a.zarr/1.0.1" in message


@pytest.mark.parametrize(
    "spoil",
    [
        lambda body: body[: len(body) // 2],
        lambda body: re.sub(b"<NextContinuationToken>.*</NextContinuationToken>", b"", body),
        lambda _: b"<html>Please sign in</html>",
    ],
)
def test_a_broken_listing_is_no_absence(site, spoil):
    site.front.behind.page_keys = 5
    site.front.fault = lambda request, answer: (
        Reply(200, spoil(answer().body)) if "continuation-token" in request.query else None
    )
    assert "listing" in site.refusal(ZARR, "--absent-is-blank", status=3)


def test_a_chunk_in_a_content_encoding_is_refused_for_that(site):
    packed = {"Content-Encoding": "gzip"}
    chunk = site.root / CHUNK[1:]
    chunk.write_bytes(gzip.compress(chunk.read_bytes()))
    site.front.fault = on_fetch(lambda answer: Reply(200, answer().body, {**answer().headers, **packed}))
    assert "Content-Encoding: gzip" in site.refusal(site.url("http", "a.zarr"))


def test_a_failed_look_at_optional_metadata_fails_the_ingest(site):
    site.front.fault = on_fetch(lambda _: Reply(500), "/scans/a.zarr/.zattrs")
    assert "500" in site.refusal(site.url("http", "a.zarr"), status=3)


def test_without_the_right_to_list_a_denial_is_no_absence(site):
    def fault(request, answer):
        return s3_error(403, "AccessDenied") if is_listing(request) or answer().status == 404 else None

    site.front.fault = fault
    assert "denied some optional metadata" in site.assert_stores(ZARR)
    (site.root / CHUNK[1:]).unlink()
    assert "s3:ListBucket" in site.refusal(ZARR, "--absent-is-blank")


@pytest.mark.parametrize("scheme", ["s3", "http"])
def test_absent_chunks_are_judged_as_on_a_disk(site, scheme):
    (site.root / CHUNK[1:]).unlink()
    assert f"1 of {CHUNKS} chunks are absent" in site.refusal(site.url(scheme, "a.zarr"))
    holed = VOLUME.copy()
    holed[SIDE:, :SIDE, SIDE : 2 * SIDE] = 0
    site.assert_stores(site.url(scheme, "a.zarr"), "--absent-is-blank", volume=holed)


@pytest.mark.parametrize("scheme", ["s3", "http"])
@pytest.mark.parametrize("change", ["rewritten", "removed", "added", "metadata"])
def test_a_change_after_the_read_fails_the_ingest(site, scheme, change):
    folder = site.root / "scans/a.zarr"
    late = (folder / "0.0.0").read_bytes()
    (folder / "0.0.0").unlink()
    changes = {
        "rewritten": lambda: (site.root / CHUNK[1:]).write_bytes(late),
        "removed": (site.root / CHUNK[1:]).unlink,
        "added": lambda: (folder / "0.0.0").write_bytes(late),
        "metadata": lambda: (folder / ".zattrs").write_text("{}"),
    }

    def spoil(answer):
        reply = answer()
        changes[change]()
        return reply

    site.front.fault = on_fetch(spoil)
    assert "changed while" in site.refusal(site.url(scheme, "a.zarr"), "--absent-is-blank")


@pytest.mark.parametrize("scheme", ["s3", "http"])
def test_shares_join_only_while_the_objects_stay(site, scheme):
    command = ["ingest", site.url(scheme, "a.zarr"), "--name", name := next(names), "--share"]
    assert not site.program().json(*command, "0/2")["committed"]
    old = (chunk := site.root / "scans/a.zarr/0.0.0").read_bytes()
    chunk.write_bytes((site.root / CHUNK[1:]).read_bytes())
    assert not site.program().json(*command, "1/2")["committed"]
    chunk.write_bytes(old)
    assert site.program().json(*command, "1/2")["committed"]
    assert site.voxels(name) == VOLUME.tobytes()


def test_a_share_fetches_only_its_own_layers(site):
    write_zarr(site.root / "scans/deep.zarr", np.tile(VOLUME, (8, 1, 1)))
    site.program()("ingest", "s3://scans/deep.zarr", "--name", next(names), "--share", "1/4")
    layers = {int(path.split("/")[-1].split(".")[0]) for path, _ in site.front.fetches() if is_chunk(path)}
    assert 4 <= len(layers) <= 7


def test_ctrl_c_ends_a_wait_for_the_server(site):
    asked, ended = threading.Event(), threading.Event()
    site.front.fault = on_fetch(lambda _: (asked.set(), ended.wait(), None)[2])
    with site.program().popen("ingest", ZARR, "--name", next(names), stderr=subprocess.PIPE) as ingest:
        try:
            assert asked.wait(60)
            ingest.send_signal(signal.SIGINT)
            assert ingest.wait(60) != 0
        finally:
            ingest.kill()
            ended.set()


@pytest.mark.parametrize("ranges", [True, False])
def test_single_files(site, ranges):
    site.front.behind.ranges = ranges
    volume = np.tile(VOLUME, (3, 1, 1))
    header = b"NRRD0004\ntype: uint16\ndimension: 3\nsizes: 100 70 288\nendian: little\nencoding: gzip\n\n"
    (site.root / "scans/a.nrrd").write_bytes(header + gzip.compress(volume.tobytes(), 1))
    (site.root / "scans/a.raw").write_bytes(volume.tobytes())
    with zipfile.ZipFile(site.root / "scans/a.zip", "w") as archive:
        archive.write(site.root / "scans/a.nrrd", "a.nrrd")
    for key, *options in ["a.nrrd"], ["a.zip"], ["a.raw", "--dims", "100,70,288", "--type", "uint16"]:
        site.front.requests.clear()
        site.assert_stores(site.url("http", key), *options, volume=volume)
        assert set(site.front.fetches().values()) == {1}


def write_header(path, data_file):
    fields = "NRRD0004\ntype: uint16\ndimension: 3\nsizes: 100 70 96\nendian: little\nencoding: raw\n"
    path.write_text(f"{fields}data file: {data_file}\n")


@pytest.mark.parametrize("scheme", ["s3", "http"])
def test_a_header_names_its_data_as_on_a_disk(site, scheme):
    for name, other in ("a%41.raw", "aA.raw"), ("b#2?.raw", "b"):
        VOLUME.tofile(site.root / "scans" / name)
        (VOLUME + 1).tofile(site.root / "scans" / other)
        write_header(site.root / "scans/a.nhdr", name)
        site.assert_stores(site.url(scheme, "a.nhdr"))


@pytest.mark.parametrize("scheme", ["s3", "http"])
def test_a_header_on_a_server_reads_no_file_of_this_machine(site, scheme):
    VOLUME.tofile(own := site.root / "own.raw")
    header = site.root / "scans/a.nhdr"
    for name, cause in (own, "absolute path"), ("../" * 20 + str(own), "is not on the server"):
        write_header(header, name)
        assert cause in site.refusal(site.url(scheme, "a.nhdr"))
        with zipfile.ZipFile(site.root / "scans/a.zip", "w") as archive:
            archive.write(header, "a.nhdr")
        for key in "a.zip", "a.zip/a.nhdr":
            assert "file outside that" in site.refusal(site.url(scheme, key))
    assert "file outside that" in site.program()("import", site.url(scheme, "a.zip"), status=2).stdout


def test_wrong_urls_are_named(site):
    assert "NoSuchBucket" in site.refusal("s3://other/a.zarr")
    assert "s3://scans/b.zarr: is not on the server" in site.refusal("s3://scans/b.zarr")
    assert "is not on the server" in site.refusal(site.url("http", "b.nii"))
    assert "names no bucket" in site.refusal("s3://")
    site.front.fault = lambda request, answer: Reply(200, b"<html>", {"Content-Type": "text/html"})
    assert "is a web page" in site.refusal(site.url("http", "a.zarr"))


def test_a_url_keeps_its_credentials(site):
    url = site.url("http", "a.zarr").replace("//", "//me:pass%40word@") + "?signature=hush"
    site.front.fault = lambda request, answer: (
        None
        if (request.headers["Authorization"], request.query)
        == ("Basic bWU6cGFzc0B3b3Jk", {"signature": "hush"})
        else Reply(401)
    )
    program = site.program()
    said = program("ingest", url, "--name", name := next(names), "--json").stdout
    assert site.voxels(name) == VOLUME.tobytes()
    said += program("import", url, "--project", next(names), "--json").stdout + program("ls", "--json").stdout
    (site.root / CHUNK[1:]).write_bytes(b"damaged")
    said += site.refusal(url)
    assert "a.zarr/1.0.1" in said and "hush" not in said and "pass" not in said


def test_a_redirect_gets_no_password(site):
    with Front(site.front.behind) as other:
        site.front.fault = lambda request, _: Reply(302, headers={"Location": other.url + request.target})
        site.assert_stores(site.url("http", "a.zarr").replace("//", "//me:word@"))
        assert other.requests and not any("Authorization" in each.headers for each in other.requests)


def test_https_checks_the_certificate(site):
    files = ["-keyout", key := site.root / "key.pem", "-out", cert := site.root / "cert.pem"]
    options = "req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(["openssl", *options.split(), *files], check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cert, key)
    with Front(site.front.behind, tls) as secure:
        assert "certificate" in site.refusal(f"{secure.url}/scans/a.zarr")
        site.assert_stores(f"{secure.url}/scans/a.zarr", CURL_CA_BUNDLE=str(cert))


def test_a_profile_signs_and_the_bucket_names_its_region(site):
    (site.root / "config").write_text(
        "[default]\nregion=a\n[profile lab]\nregion = eu-west-1\ns3 =\n  region=b"
    )
    (site.root / "keys").write_text(
        f"[lab]\naws_access_key_id = {KEY_ID}\naws_secret_access_key = {SECRET}\naws_session_token = pass\n"
    )
    site.front.fault = lambda request, _: (
        None
        if f"Credential={KEY_ID}/" in (signed := request.headers["Authorization"])
        and "/ap-east-1/s3/" in signed
        else s3_error(301, "PermanentRedirect", **{"x-amz-bucket-region": "ap-east-1"})
    )
    files = {
        "AWS_CONFIG_FILE": str(site.root / "config"),
        "AWS_SHARED_CREDENTIALS_FILE": str(site.root / "keys"),
    }
    site.assert_stores(ZARR, AWS_PROFILE="lab", **files)
    assert "/eu-west-1/s3/" in site.front.requests[0].headers["Authorization"]
    assert {request.headers["x-amz-security-token"] for request in site.front.requests} == {"pass"}
    assert "AWS_PROFILE" in site.refusal(ZARR, AWS_PROFILE="other", **files)


def test_the_machines_credentials_are_asked_for_only_when_told(site):
    """The metadata service is this test's own front, through AWS_EC2_METADATA_SERVICE_ENDPOINT."""
    roles = "/latest/meta-data/iam/security-credentials/"
    keys = json.dumps({"AccessKeyId": KEY_ID, "SecretAccessKey": SECRET, "Token": "pass"})
    answers = {("PUT", "/latest/api/token", None): "ticket", ("GET", roles, "ticket"): "reader"}
    answers["GET", roles + "reader", "ticket"] = keys

    def fault(request, _):
        if text := answers.get((request.method, request.path, request.headers["X-aws-ec2-metadata-token"])):
            return Reply(200, text.encode())
        return None if request.headers["x-amz-security-token"] == "pass" else s3_error(403, "AccessDenied")

    site.front.fault = fault
    assert "denied" in site.refusal(ZARR, AWS_EC2_METADATA_DISABLED="false")
    assert "denied" in site.refusal(ZARR, MICROTOME_MACHINE_CREDENTIALS="1")
    assert not any(request.path.startswith("/latest") for request in site.front.requests)
    site.assert_stores(ZARR, MICROTOME_MACHINE_CREDENTIALS="1", AWS_EC2_METADATA_DISABLED="false")


def test_import_stores_a_bucket_once(site):
    write_zarr(site.root / "scans/more/b.zarr", VOLUME[::-1])
    series = dicoms.volume_of(5)
    dicoms.write_series(site.root / "scans/more/ct", 5, series)
    command = ["import", "s3://scans", "--project", next(names)]
    first = site.program().json(*command)
    stored = {each["path"]: site.voxels(each["name"]) for each in first["imported"]}
    assert stored == {
        ZARR: VOLUME.tobytes(),
        "s3://scans/more/b.zarr": VOLUME[::-1].tobytes(),
        "s3://scans/more/ct": series.tobytes(),
    }
    assert set(site.front.fetches().values()) <= {1}
    site.front.requests.clear()
    second = site.program().json(*command)
    assert (len(second["skipped"]), second["imported"], second["failed"]) == (3, [], [])
    assert not any(is_chunk(path) for path, _ in site.front.fetches())
    assert "cannot be watched" in site.program()(*command, "--watch", status=2).stderr


def test_import_reports_an_object_that_it_cannot_read_and_goes_on(site):
    (site.root / "scans/a.zarr").rename(site.root / "scans/warm.zarr")  # Another test imports that URL.
    (site.root / "scans/cold.nii").write_bytes(bytes(1000))
    site.front.fault = on_fetch(lambda _: s3_error(403, "InvalidObjectState"), "/scans/cold.nii")
    done = site.program().json("import", "s3://scans", "--project", next(names), status=2)
    assert [each["path"] for each in done["imported"]] == ["s3://scans/warm.zarr"]
    assert ["InvalidObjectState" in each["message"] for each in done["failed"]] == [True]


def test_a_scan_that_outgrows_the_spool_is_fetched_once_too(site):
    """The budget gives the spool room for 488 of the 720 chunks."""
    volume = np.tile(VOLUME[:SIDE, :SIDE, :SIDE] % 2 + 1, (20, 6, 6))
    write_zarr(site.root / "scans/deep.zarr", volume)
    site.assert_stores("s3://scans/deep.zarr", "--memory-mb", 32, volume=volume)
    assert [count for (path, _), count in site.front.fetches().items() if is_chunk(path)] == [1] * 720


@pytest.mark.skipif(not (PEER_PYTHON and WEED), reason="set MICROTOME_PEER_PYTHON and MICROTOME_WEED")
def test_other_writers_files_read_from_a_real_server_as_from_a_disk(cluster, tmp_path):
    (written := tmp_path / "scans/a b+é=").mkdir(parents=True)
    run_peer("write", written)
    cases = json.loads((written / "cases.json").read_text())
    cases = cases[::6] + [
        case for case in cases if case["name"] == "named.zarr"
    ]  # It nests its chunks unsaid.
    with (
        seaweed(WEED, tmp_path) as (port, put),
        Front(Upstream(port)) as front,
        Front(Folder(tmp_path)) as web,
    ):
        for path in filter(os.path.isfile, written.rglob("*")):
            put(str(path.relative_to(tmp_path)), path.read_bytes())
        site = Site(cluster, front, tmp_path)

        def outcome(source, case):
            command = [
                "ingest",
                f"{source}/{case['path']}",
                "--name",
                next_name(),
                "--json",
                *case["options"],
            ]
            done = site.program(**KEYS)(*command, status=None)
            if done.returncode != 0:
                return done.stderr
            return {key: json.loads(done.stdout)[key] for key in ("digest", "affine", "spacing_mm", "doubts")}

        def differences(case):
            sources = [f"s3://scans/{written.name}"]
            path = written / case["path"]
            if path.is_file() or path.suffix == ".zarr":
                sources.append(f"{web.url}/scans/{written.name}")
            local = outcome(written, case)
            found = {source: outcome(source, case) for source in sources}
            return [(case["name"], source, got, local) for source, got in found.items() if got != local]

        lock = threading.Lock()

        def next_name():
            with lock:
                return next(names)

        with ThreadPoolExecutor(4) as pool:
            assert "\n".join(map(str, itertools.chain(*pool.map(differences, cases)))) == ""
        wrong = KEYS | {"AWS_SECRET_ACCESS_KEY": "wrong"}
        assert "SignatureDoesNotMatch" in site.refusal(f"s3://scans/{written.name}", **wrong)
        assert "denied" in site.refusal("s3://scans/ready")
