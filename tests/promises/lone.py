"""A node that clients can reach, but that reaches no other node, may have missed a revocation."""

import contextlib
import struct
import time

import network
import stalled
from holders import Holder

SERVES_FOR_S = 27  # The 30 s run from its last comparison, which may be 2 s before the cut.
STOPS_BY_S = 40  # It notices after a round of calls that time out, and checks a connection every 3 s.


class Line:
    """One connection to one node."""

    def __init__(self, faults, node, holder):
        self.socket = stalled.connect(faults.cluster, node, holder.token)
        self.stream = self.socket.makefile("rb")
        self.ask = faults.staller.ask(stalled.CUT, job=1, extents=1)

    def answer(self):
        """`served` if the node sends the tile or says that it lacks it, or else the refusal's code."""
        with contextlib.suppress(OSError):  # It may have been refused already.
            self.socket.sendall(self.ask)
        while (frame := stalled.read_frame(self.stream))[0] == stalled.PONG:
            pass
        kind, body = frame
        if kind in (stalled.TILES, stalled.DECLINED):
            return "served"
        return body[8 : 8 + struct.unpack_from("<I", body, 4)[0]].decode()


def a_node_left_alone_stops_serving(faults, holders):
    """Meanwhile the workload must lose no slice to the node's refusals."""
    cluster, (node,) = faults.cluster, faults.pick(1)
    good, revoked = holders.all["reader"], Holder(faults.workload, "revoked-apart")
    faults.restart_in_groups(faults.everyone)
    time.sleep(3)
    held = [Line(faults, node, holder) for holder in (good, revoked)]

    def expect(when, lines, *wanted):
        lines = lines or [Line(faults, node, holder) for holder in (good, revoked)]
        if (answers := tuple(line.answer() for line in lines))[: len(wanted)] != wanted:
            yield f"{when}: {answers}, not {wanted}"

    with faults.fault("leave alone", [node]), network.cut(cluster, [node], True, spare_clients=True):
        start = time.monotonic()
        while not holders.revoke("lone", revoked):
            assert time.monotonic() < start + SERVES_FOR_S, "no revocation was possible beside a lone node"
        time.sleep(max(start + SERVES_FOR_S - time.monotonic(), 0))
        yield from expect("before 30 s", held, "served")
        time.sleep(max(start + STOPS_BY_S - time.monotonic(), 0))
        yield from expect("open connections", held, "unavailable", "unavailable")
        yield from expect("new connections", None, "unavailable", "unavailable")
        time.sleep(10)
    time.sleep(2)
    yield from expect("after the cut", None, "served", "denied")
