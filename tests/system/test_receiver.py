"""`microtome-receive`, with DCMTK's storescu as the scanner."""

import fcntl
import os
import re
import resource
import shutil
import socket
import struct
import subprocess
import threading
from pathlib import Path

import pytest
from conftest import BINARY, wait_until
from dicoms import CT_CLASS, PATIENT, data_set, volume_of, write_series
from scans import exported
from test_import import depths, stored, watching

PROGRAM = BINARY.with_name("microtome-receive")
SHAPE = (40, 128, 128)


class Receiver:
    def __init__(self, folder, log, *options, **how):
        self.folder, self.log = folder, log
        with log.open("w") as out:
            command = [PROGRAM, folder, "--listen", "127.0.0.1:0", *options]
            self.process = subprocess.Popen(command, stderr=out, **how)
        self.port = wait_until(lambda: re.search(r"receiving on [\d.]+:(\d+)", log.read_text()))[1]

    def send(self, folder, *options, port=None):
        files = sorted(folder.iterdir(), key=lambda path: int(path.stem.split("-")[1]))
        command = ["storescu", "-v", *options, "127.0.0.1", port or self.port, *files]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def kill(self):
        self.process.kill()
        self.process.wait()


@pytest.fixture
def start_receiver(tmp_path):
    started = []

    def start(*options, folder=tmp_path / "inbox", **how):
        started.append(Receiver(folder, tmp_path / f"receiver-{len(started)}.log", *options, **how))
        return started[-1]

    yield start
    for receiver in started:
        receiver.kill()


def confirmed(sender, after=None, then=None):
    """How many images were confirmed. Calls `then` once `after` have been."""
    count = 0
    with sender:
        for line in sender.stdout:
            if "Received Store Response (Success)" in line:
                count += 1
                if count == after:
                    then()
    return count


def assert_holds(folder, series, volume, count):
    """The first images are there, and every file that has a name is whole."""
    paths = (folder / f"2.25.7.{series}").iterdir()
    files = {int(path.stem.rpartition(".")[2]): path.read_bytes() for path in paths}
    assert set(range(count)) <= set(files)
    assert all(content.endswith(volume[z].tobytes()) for z, content in files.items())


def test_several_series_at_once_become_scans(cluster, start_receiver, tmp_path):
    volumes = {n: write_series(tmp_path / str(n), n, volume_of(n, SHAPE)) for n in range(1, 5)}
    for path in (tmp_path / "4").iterdir():
        subprocess.run(["dcmcrle", path, path], check=True)
    receiver = start_receiver()
    subprocess.run(["echoscu", "127.0.0.1", receiver.port], check=True)
    with watching(cluster, receiver.folder, "--quiet-s", 0.5) as printed:
        syntaxes = {1: "-xe", 2: "-xi", 3: "-xb", 4: "-xr"}
        senders = [receiver.send(tmp_path / str(n), syntaxes[n]) for n in volumes]
        assert list(map(confirmed, senders)) == [SHAPE[0]] * 4
        wait_until(lambda: all([depth for _, depth in depths(cluster, n)] == [SHAPE[0]] for n in volumes))
    for n, volume in volumes.items():
        assert exported(cluster, stored(cluster, n)[0]["name"]) == volume.tobytes()
    assert not any(secret[:9] in printed() + receiver.log.read_text() for secret in PATIENT)
    assert not any(path.stat().st_mode & 0o007 for path in receiver.folder.rglob("*"))


def breaking_link(port, after_bytes):
    """The port of a relay that passes on so many of a sender's bytes, and then hangs up."""
    server = socket.create_server(("127.0.0.1", 0))

    def relay():
        with server, server.accept()[0] as near, socket.create_connection(("127.0.0.1", port)) as far:
            far.sendall(header := near.recv(6, socket.MSG_WAITALL))
            far.sendall(near.recv(int.from_bytes(header[2:]), socket.MSG_WAITALL))
            near.sendall(header := far.recv(6, socket.MSG_WAITALL))
            near.sendall(far.recv(int.from_bytes(header[2:]), socket.MSG_WAITALL))
            far.sendall(near.recv(after_bytes, socket.MSG_WAITALL))

    threading.Thread(target=relay, daemon=True).start()
    return str(server.getsockname()[1])


def test_a_resend_loses_no_confirmed_image(start_receiver, tmp_path):
    volume = write_series(tmp_path / "a", 1, volume_of(1, (2, 512, 512)))
    receiver = start_receiver()
    assert confirmed(receiver.send(tmp_path / "a")) == 2
    assert confirmed(receiver.send(tmp_path / "a", port=breaking_link(receiver.port, 300_000))) == 0
    wait_until(lambda: "ended early" in receiver.log.read_text())
    assert_holds(receiver.folder, 1, volume, 2)
    assert confirmed(receiver.send(tmp_path / "a")) == 2
    assert not (receiver.folder / ".replaced").exists()

    corrected = write_series(tmp_path / "a", 1, volume + 1)
    assert confirmed(receiver.send(tmp_path / "a")) == 2
    assert_holds(receiver.folder, 1, corrected, 2)
    earlier = sorted((receiver.folder / ".replaced/2.25.7.1").iterdir())
    assert [path.read_bytes()[-volume[0].nbytes :] for path in earlier] == [one.tobytes() for one in volume]


def test_either_process_may_be_killed(cluster, start_receiver, tmp_path):
    volume = write_series(tmp_path / "a", 10, volume_of(10, SHAPE))
    receiver = start_receiver()
    count = confirmed(receiver.send(tmp_path / "a"), 5, receiver.kill)
    assert_holds(receiver.folder, 10, volume, count)

    receiver = start_receiver()
    assert confirmed(receiver.send(tmp_path / "a")) == SHAPE[0]
    options = ("--quiet-s", 0, "--remove-after-s", 0)
    segments = len(list(cluster.dir.glob("node-*/disk-*/**/*")))
    with cluster.popen("import", receiver.folder, "--watch", *options) as importer:
        wait_until(lambda: len(list(cluster.dir.glob("node-*/disk-*/**/*"))) != segments)
        importer.kill()
    if not stored(cluster, 10):
        assert_holds(receiver.folder, 10, volume, SHAPE[0])
    assert confirmed(receiver.send(tmp_path / "a")) == SHAPE[0]
    with watching(cluster, receiver.folder, *options):
        wait_until(lambda: not (receiver.folder / "2.25.7.10").exists())
    assert depths(cluster, 10) == [(1, SHAPE[0])]
    assert exported(cluster, stored(cluster, 10)[0]["name"]) == volume.tobytes()


class Disk:
    """An ext4 file system in a file. Its `cut` stops it dead, so that all that was not synced is lost."""

    def __init__(self, folder):
        self.image, self.path = folder / "disk.img", folder / "disk"
        self.path.mkdir()

    def mount(self):
        return (
            subprocess.run(["mount", "-o", "loop,commit=600", self.image, self.path], check=False).returncode
            == 0
        )

    def unmount(self):
        wait_until(lambda: subprocess.run(["umount", self.path], check=False).returncode == 0)
        # A mount namespace that was made meanwhile keeps the stopped file system, and mounting the same file
        # would give that back. A copy is always read afresh.
        self.image = shutil.copy(self.image, f"{self.image}.next")

    def cut(self):
        shutdown, without_flushing_the_journal = 0x8004587D, 2
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, shutdown, struct.pack("I", without_flushing_the_journal))
        os.close(folder)


@pytest.mark.parametrize("after", [1, 17, SHAPE[0]])
def test_confirmed_images_survive_a_power_cut(start_receiver, tmp_path, after):
    disk = Disk(tmp_path)
    if os.geteuid() != 0 or not Path("/dev/loop-control").exists():
        pytest.skip("needs root and loop devices")
    subprocess.run(["mkfs.ext4", "-q", disk.image, "32M"], check=True, stdout=subprocess.DEVNULL)
    if not disk.mount():
        pytest.skip("cannot mount a file system here")
    volume = write_series(tmp_path / "a", 1, volume_of(1, SHAPE))
    receiver = start_receiver(folder=disk.path / "new/inbox")
    try:
        count = confirmed(receiver.send(tmp_path / "a"), after, disk.cut)
    finally:
        receiver.kill()
        disk.unmount()
    assert count >= after
    assert disk.mount()
    try:
        assert_holds(receiver.folder, 1, volume, count)
    finally:
        disk.unmount()


@pytest.mark.parametrize(("side", "spare_bytes"), [(512, -200_000), (512, 100), (128, -20_000)])
def test_an_image_that_cannot_be_written_whole_is_refused(start_receiver, tmp_path, side, spare_bytes):
    volume = write_series(tmp_path / "a", 1, volume_of(1, (1, side, side)))
    limit = (volume.nbytes + spare_bytes,) * 2
    receiver = start_receiver(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, limit))
    assert "Refused: OutOfResources" in receiver.send(tmp_path / "a").communicate()[0]
    assert list(receiver.folder.rglob("*.dcm")) == []


@pytest.mark.parametrize("call", ["write", "fsync", "close"])
def test_an_image_is_refused_if_any_step_of_writing_it_fails(start_receiver, tmp_path, call):
    """A network file system may report a lost write only at the close."""
    (tmp_path / "fault.c").write_text(f"""
        long syscall(long, ...); int sprintf(char*, const char*, ...); char* strstr(const char*, const char*);
        #include <errno.h>
        #include <sys/syscall.h>
        long {call}(int file, const void* bytes, long count) {{
          char link[64], path[4096] = "";
          sprintf(link, "/proc/self/fd/%d", file);
          syscall(SYS_readlinkat, -1, link, path, sizeof path - 1);
          const long result = syscall(SYS_{call}, file, bytes, count);
          return strstr(path, "/.incoming/") ? (errno = EIO, -1) : result;
        }}""")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", "fault.so", "fault.c"], cwd=tmp_path, check=True)
    write_series(tmp_path / "a", 1, planes=[0])
    preload = {"LD_PRELOAD": str(tmp_path / "fault.so"), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    receiver = start_receiver(env=os.environ | preload)
    assert "Refused: OutOfResources" in receiver.send(tmp_path / "a").communicate()[0]
    assert list(receiver.folder.rglob("*.dcm")) == []


def test_a_senders_uids_cannot_name_another_folder(start_receiver, tmp_path):
    write_series(
        tmp_path / "a", 1, planes=[0], more={0x0020000E: ("UI", ".."), 0x00080018: ("UI", "../../x")}
    )
    receiver = start_receiver()
    assert confirmed(receiver.send(tmp_path / "a")) == 1
    assert len(list(receiver.folder.glob("x*/x*.dcm"))) == 1


def test_only_named_senders_are_served(start_receiver, tmp_path):
    write_series(tmp_path / "a", 1, planes=[0])
    receiver = start_receiver("--allow", "127.0.0.0/30", "--title", "ARCHIVE")
    assert confirmed(receiver.send(tmp_path / "a")) == 0
    with socket.create_connection(("127.0.0.1", receiver.port)):  # A silent sender holds up no other.
        assert confirmed(receiver.send(tmp_path / "a", "-aec", "ARCHIVE")) == 1
    other = start_receiver("--allow", "127.0.0.9", folder=tmp_path / "other")
    assert confirmed(other.send(tmp_path / "a")) == 0
    refusals = {
        "--allow": [tmp_path / "x", "--listen", "0.0.0.0:0"],
        "another": [other.folder, "--listen", "127.0.0.1:0"],
    }
    for word, arguments in refusals.items():
        done = subprocess.run([PROGRAM, *arguments], capture_output=True, text=True, timeout=30, check=False)
        assert (done.returncode, word in done.stderr) == (2, True)


def test_replaced_images_go_only_on_request_and_if_the_scan_holds_them(cluster, start_receiver, tmp_path):
    receiver = start_receiver()
    for seed, patient, station in ((1, "A", "CT1"), (2, "B", "CT1"), (2, "A", "CT1"), (2, "A", "CT2")):
        more = {0x00100020: ("LO", patient), 0x00081010: ("SH", station)}
        volume = write_series(tmp_path / "a", 20, volume_of(seed), more=more)
        assert confirmed(receiver.send(tmp_path / "a")) == 8
    unit = (Path(__file__).parents[2] / "packaging/systemd/microtome-import.service").read_text()
    packaged = re.search(r'"IMPORT_OPTIONS=--quiet-s \d+(.*)"', unit)[1].split()
    assert packaged == []
    with watching(cluster, receiver.folder, "--quiet-s", 0) as printed:
        wait_until(lambda: "imported" in printed())
    assert len(list(receiver.folder.rglob("*.dcm"))) == 32
    with watching(cluster, receiver.folder, "--quiet-s", 0, "--remove-after-s", 0):
        wait_until(lambda: not (receiver.folder / "2.25.7.20").exists())
    assert sorted(path.stem[-1] for path in receiver.folder.rglob("*.dcm")) == ["1"] * 8 + ["2"] * 8
    assert exported(cluster, stored(cluster, 20)[0]["name"]) == volume.tobytes()


def test_a_draft_that_cannot_be_made_gets_a_status(start_receiver, tmp_path):
    write_series(tmp_path / "a", 1, planes=[0, 1])
    receiver = start_receiver()
    (receiver.folder / ".incoming").rmdir()
    assert receiver.send(tmp_path / "a", "--no-halt").communicate()[0].count("Refused: OutOfResources") == 2


def store(port, sop_class, syntax, data):
    """The status of one C-STORE (PS3.8, section 9.3), for classes and syntaxes that storescu does not know."""

    def item(kind, body):
        return struct.pack(">BxH", kind, len(body)) + body

    def field(tag, value):
        value += bytes(len(value) % 2)
        return struct.pack("<HHI", 0, tag, len(value)) + value

    def exchange(kind, body):
        link.sendall(struct.pack(">BxI", kind, len(body)) + body)
        return link.recv(int.from_bytes(link.recv(6, socket.MSG_WAITALL)[2:]), socket.MSG_WAITALL)

    with socket.create_connection(("127.0.0.1", port)) as link:
        request = struct.pack(">H2x16s16s32x", 1, b"ANY".ljust(16), b"TEST".ljust(16))
        request += item(0x10, b"1.2.840.10008.3.1.1.1")
        request += item(0x20, b"\1\0\0\0" + item(0x30, sop_class.encode()) + item(0x40, syntax.encode()))
        request += item(0x50, item(0x51, struct.pack(">I", 16384)) + item(0x52, b"2.25.1"))
        if not re.search(rb"\x21\0..\x01\0\0", exchange(1, request), re.DOTALL):
            return None
        numbers = {0x0100: 1, 0x0110: 1, 0x0700: 0, 0x0800: 0}
        command = field(0x0002, sop_class.encode())
        command += b"".join(field(tag, struct.pack("<H", value)) for tag, value in numbers.items())
        command += field(0x1000, b"2.25.7.1.0")
        command = field(0, struct.pack("<I", len(command))) + command
        pieces = [
            struct.pack(">IBB", len(body) + 2, 1, flags) + body for flags, body in ((3, command), (2, data))
        ]
        reply = exchange(4, b"".join(pieces))
        return struct.unpack_from("<H", reply.partition(struct.pack("<HHI", 0, 0x0900, 2))[2])[0]


@pytest.mark.parametrize(
    ("sop_class", "syntax"),
    [
        (CT_CLASS, "1.2.840.10008.1.2.4.201"),
        ("1.2.840.10008.5.1.4.1.1.6.3", "1.2.840.10008.1.2.1"),
        ("1.3.12.2.1107.5.9.1", "1.2.840.10008.1.2.1"),
    ],
    ids=["HTJ2K", "newer class", "private class"],
)
def test_it_takes_more_than_dcmtk_knows(start_receiver, sop_class, syntax):
    receiver = start_receiver()
    data = data_set(volume_of(1)[0], 1, 0)
    assert store(receiver.port, sop_class, syntax, data) == 0
    header, found, rest = (receiver.folder / "2.25.7.1/2.25.7.1.0.dcm").read_bytes().partition(data)
    assert (syntax.encode() in header, found, rest) == (True, data, b"")
    query = "1.2.840.10008.5.1.4.1.2.2.1"
    assert store(receiver.port, query, syntax, data) is None


@pytest.mark.parametrize("service", ["receive", "import"])
def test_a_service_waits_for_the_mount_of_its_folder(service):
    unit = (Path(__file__).parents[2] / f"packaging/systemd/microtome-{service}.service").read_text()
    folder = re.search(r"ExecStart=.* (/var/\S+)", unit)[1]
    assert f"RequiresMountsFor={folder}" in unit.partition("[Service]")[0].splitlines()
