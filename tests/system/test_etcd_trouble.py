"""etcd that cannot start, or that has run out of space."""

import base64
import json
import os
import ssl
import subprocess
import urllib.error
import urllib.request

import numpy as np
import pytest
from conftest import BINARY, wait_until

ETCD = os.environ.get("MICROTOME_ETCD", BINARY.parents[1] / "libexec/etcd")


def script(path, text):
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)
    return str(path)


def posing_as(version, etcd, folder):
    text = f'[ "$1" = --version ] && echo "etcd Version: {version}" || exec {etcd} "$@"'
    return script(folder / f"etcd-{version}", text)


def problems(program):
    return " ".join(program.json("status", status=None).get("problems", ["no status"]))


def test_a_node_whose_etcd_cannot_start_is_reported_and_passed_over(deployment, tmp_path):
    deployment.init(founders=3)
    deployment.join(0)
    deployment.join(1)
    deployment.enrol(2)
    deployment.start(2, MICROTOME_ETCD=script(tmp_path / "broken", "exit 1"))
    wait_until(
        lambda: deployment.log(2).count("as a learner") >= 2 if deployment.voters() else False, timeout=60
    )
    wait_until(lambda: "2 running voters" in problems(deployment))
    deployment("status", "--check", status=1)
    deployment.join(3)
    wait_until(lambda: deployment.voters() == {0, 1, 3})
    assert deployment.log(2).count("as a learner") <= 6
    wait_until(lambda: not problems(deployment))


def test_an_alarm_is_shown_and_ends_once_there_is_room(deployment, tmp_path):
    deployment.env["MICROTOME_ETCD"] = script(
        tmp_path / "small", f'exec {ETCD} "$@" --quota-backend-bytes=2000000'
    )
    deployment.init(founders=3)
    for machine in range(3):
        deployment.join(machine)
    deployment.await_health(3)
    folder = deployment.home(0) / "node"
    tls = ssl.create_default_context(cafile=folder / "ca.pem")
    tls.load_cert_chain(folder / "cert.pem", folder / "key.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )

    def put(key):
        """Whether etcd took 100 kB."""
        fields = {"key": base64.b64encode(key.encode()).decode(), "value": "A" * 133_336}
        try:
            opener.open(
                f"https://127.0.0.2:{deployment.port + 1}/v3/kv/put", json.dumps(fields).encode(), 30
            ).close()
        except urllib.error.HTTPError as error:
            return "space exceeded" not in error.read().decode()
        return True

    wait_until(lambda: not put("zz"), what="a file full of history")
    wait_until(
        lambda: (
            deployment("ingest", "phantom:1", "--name", "a", "--dims", "8,8,8", status=None).returncode == 0
        )
    )

    keys = iter(range(10_000))
    wait_until(lambda: not put(f"zz{next(keys)}") and deployment.json("catalog")["alarms"] == ["NOSPACE"])
    wait_until(lambda: not put(f"zz{next(keys)}") and "NOSPACE" in problems(deployment))


def test_a_later_etcd_is_given_no_experimental_flag(deployment, tmp_path):
    """The script stands for etcd 3.7: it refuses the old name of a flag, and takes the new one."""
    later = f"""case "$*" in
      --version) echo "etcd Version: 3.7.1"; exit;;
      *--experimental-*) exit 2;;
    esac
    for word; do
      shift
      case $word in --peer-skip*) word=--experimental-${{word#--}};; esac
      set -- "$@" "$word"
    done
    exec {ETCD} "$@"
    """
    deployment.env["MICROTOME_ETCD"] = script(tmp_path / "later", later)
    deployment.init(founders=2)
    deployment.join(0)
    deployment.join(1)
    wait_until(lambda: deployment.voters() == {0, 1})


FILL = """mount -t tmpfs -o size=700m none "$1" || exit 77
export MICROTOME_CLUSTER=$1/c
trap '"$0" down --dir "$MICROTOME_CLUSTER"' EXIT
set -e
"$0" up --dir "$MICROTOME_CLUSTER" --nodes 3 --disks 1 --cache-mb 16 --no-gateway
for name in a b c d; do "$0" ingest phantom:1 --name $name --dims 40,40,40; done
cat /dev/zero >"$1/filler" || sleep 1
seat=$MICROTOME_CLUSTER/node-0/catalog/seat.json
before=$(cat "$seat")
timeout 30 sh -c 'while [ "$1" = "$(cat "$0")" ]; do sleep 0.1; done' "$seat" "$before"
for name in a b c; do "$0" rm $name; done
"$0" ls --json
"""


def test_scans_are_listed_and_removed_when_the_members_file_system_is_full(tmp_path):
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", FILL, BINARY, tmp_path]
    done = subprocess.run(command, capture_output=True, text=True, timeout=200, check=False)
    if done.returncode == 77 or done.stderr.startswith("unshare"):
        pytest.skip("this user cannot mount a file system")
    assert done.returncode == 0, done.stderr
    listing = next(line for line in done.stdout.splitlines() if line.startswith("{"))
    assert [scan["name"] for scan in json.loads(listing)["scans"]] == ["d"]


@pytest.mark.skipif("MICROTOME_OTHER_ETCD" not in os.environ, reason="needs etcd 3.4.16")
def test_the_oldest_etcd_serves_answers_past_its_gateways_limit(start_cluster, monkeypatch):
    monkeypatch.setenv("MICROTOME_ETCD", os.environ["MICROTOME_OTHER_ETCD"])
    monkeypatch.syspath_prepend(BINARY.parents[1] / "python")
    microtome = pytest.importorskip("microtome")
    cluster = start_cluster(nodes=3)
    with microtome.connect(str(cluster.dir)) as client:
        for scan in range(80):
            client.ingest(f"s{scan}", np.ones((8, 8, 8), "uint16"), unit="x" * 60000)
            client.ingest(
                f"s{scan}", np.ones((8, 8, 8), "uint16"), unit="y" * 60000, replace=True, tags={"k": "v"}
            )
    cluster("rebuild")
    assert len(cluster.json("ls")["scans"]) == 80
    assert len(cluster.json("ls", "--where", "k=v")["scans"]) == 80
