"""An answer that takes long to read ends with the token that asked for it."""

import contextlib
import socket
import time

import pytest
from web import Gateway, query

PLANE = {"origin": [0, 0, 9], "u": [0.01, 0, 0], "v": [0, 0.01, 0], "viewport": [4096, 2048]}


@pytest.mark.parametrize("route", ["export?format=raw", f"slice?{query(**PLANE)}"], ids=["export", "slice"])
def test_an_answer_that_is_at_hand_ends_with_its_token(start_cluster, route):
    cluster = start_cluster(nodes=2, disks=1, gateway=True)
    cluster("ingest", "phantom:7", "--name", "a", "--dims", "400,400,60")
    token = cluster.json("token", "create", "ann", "--role", "read")["token"]
    with contextlib.closing(Gateway.of(cluster).connect()) as link:
        link.connect()
        link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        headers = {"Authorization": f"Bearer {token}", "Microtome-Break-Mark": "the end:"}
        link.request("GET", f"/v1/scans/a/{route}", headers=headers)
        response = link.getresponse()
        time.sleep(1)  # The gateway reads the rest of the export ahead.
        cluster("token", "revoke", "ann")
        body = b""
        while part := response.read(1 << 18):
            body += part
            time.sleep(0.1)
    assert len(body) < int(response.headers["Content-Length"])
    assert b"the end:denied " in body
