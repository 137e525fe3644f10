"""The frames of src/wire/frames.h, for tests that must send what no real client would."""

import json
import socket
import ssl
import struct

import numpy as np

VERSION = 3
HELLO, REFUSED, PONG, CALL, REPLY, ASK, ANSWERS = 0, 1, 3, 4, 5, 7, 9
MUST_ANSWER = 1
CALLS_ONLY = b"\4"
ANY_NODE = 0xFFFFFFFF
CUBE_BIT = 1 << 30
TYPES = ("uint8", "int16", "uint16", "float32")


def counted(content):
    data = content.encode() if isinstance(content, str) else content
    return struct.pack("<I", len(data)) + data


def frame(kind, body):
    return struct.pack("<I", len(body) | kind << 24) + body


def read_frame(stream):
    (header,) = struct.unpack("<I", stream.read(4))
    return header >> 24, stream.read(header & 0xFFFFFF)


def connect(cluster, node, token=None, flags=b"", timeout=10):
    config = json.loads((cluster.dir / "client.json").read_text())
    host, port = config["seeds"][node].split(":")
    link = socket.create_connection((host, int(port)), timeout)
    if config["ca_pem"]:
        context = ssl.create_default_context(cadata=config["ca_pem"])
        context.check_hostname = False
        link = context.wrap_socket(link)
    link.sendall(
        frame(HELLO, struct.pack("<II", VERSION, ANY_NODE) + counted(token or config["token"]) + flags)
    )
    return link


def call(cluster, node, method, fields, token=None):
    with connect(cluster, node, token) as link, link.makefile("rb") as stream:
        return call_on(link, stream, method, fields)


def call_on(link, stream, method, fields):
    peer = link.getpeername()  # A refusal can end the connection.
    link.sendall(frame(CALL, bytes(4) + counted(method) + counted(json.dumps(fields))))
    while True:
        kind, body = read_frame(stream)
        if kind == REPLY:
            return json.loads(body[12:])
        assert kind == PONG, (method, peer, body)


def give_earlier_name(cluster, name, new_name):
    """Renames a scan without the client's check, to a name that only earlier releases gave."""
    ticket = call(cluster, 0, "scan.begin_edit", {"name": name})
    changes = dict.fromkeys(("affine", "space", "spacing_mm", "labels")) | {"tags": {}}
    rename = {"kind": 4, "version": 0, "new_name": new_name, "changes": changes}
    call(cluster, 0, "scan.edit", {"name": name, "ticket": ticket, "edit": rename})


def record_of(cluster, name, node=0):
    return call(cluster, node, "scan.open", {"name": name, "format_level": 2})["record"]


def ask(number, operation, name, nonce, info, plane, extents):
    """`operation` is "slice", "cubes" or "fetch", and `info` is a scan's, from the Python package."""
    parameters = bytes(plane["division"]) if operation == "cubes" else b""
    if operation in ("slice", "cubes"):
        parameters += struct.pack("<3IBI", *info.dims, TYPES.index(info.type), info.levels)
        parameters += struct.pack("<9dII", *plane["origin"], *plane["u"], *plane["v"], *plane["size"])
        parameters += struct.pack("<BdiBI4d?", 0, 0, 0, 0, 1, 0, 0, 0, 0, False)  # Linear, with no slab.
    order = counted(operation) + counted(parameters) + counted(name) + struct.pack("<QH", nonce, 0)
    order += counted(b"")  # No later fields.
    return frame(ASK, struct.pack("<IB", number, MUST_ANSWER) + order + np.array(extents, "<u4").tobytes())


def read_answer(stream):
    """Returns ("served", the frame's body) if the node answers an ask, and else its error's code and message."""
    while True:
        kind, body = read_frame(stream)
        if kind == ANSWERS:
            return "served", body
        if kind != PONG:
            end = 8 + struct.unpack_from("<I", body, 4)[0]
            return body[8:end].decode(), body[end + 4 :]
