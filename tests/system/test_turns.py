"""Past capacity, viewers that opt in get coarse pictures by turns, which say so. Nobody else does."""

import struct
import threading
from contextlib import ExitStack

import numpy_model
import protocol
import pytest
from browsers import watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from scans import ingest_array
from web import Stream

NODES = 3
VOTE = 130
VOLUME = numpy_model.noise("uint16", 1, (300, 280, 70))
PLANE = {"origin": [0, 0, 30], "u": [1, 0, 0], "v": [0, 1, 0], "viewport": [300, 280]}

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=NODES, gateway=True)
    ingest_array(cluster, "noise", VOLUME)
    return cluster


@pytest.fixture
def surge(cluster):
    """Votes as many suffering viewers would, until the event is set."""
    over = threading.Event()
    with ExitStack() as stack:
        links = [stack.enter_context(protocol.connect(cluster, node)) for node in range(NODES)]

        def vote():
            while not over.wait(0.005):
                for link in links:
                    link.sendall(protocol.frame(VOTE, struct.pack("<I", 2500)))

        voter = threading.Thread(target=vote)
        voter.start()
        yield over
        over.set()
        voter.join()


def slice_until(stream, wanted, **more):
    slices = []

    def came():
        slices.append(stream.slice("noise", **PLANE, **more))
        return wanted(slices[-1])

    wait_until(came)
    return slices[-1]


def test_only_a_stream_that_asks_for_it_is_given_a_coarse_picture(gateway, surge):
    stream = Stream(gateway, gateway.token)
    exact = VOLUME[30].tobytes()
    coarse = slice_until(stream, lambda each: "coarsening" in each, when_busy="coarsen")
    assert [coarse[key] for key in ("coarsening", "width", "height", "busy")] == [2, 150, 140, True]
    model = numpy_model.cut(VOLUME, [0.5, 0.5, 30], [2, 0, 0], [0, 2, 0], (150, 140), level=coarse["level"])
    assert coarse["pixels"] == model.tobytes()

    assert slice_until(stream, lambda each: "out_of_turn" in each, when_busy="tell")["pixels"] == exact
    plain = stream.slice("noise", **PLANE)
    assert plain["pixels"] == exact
    assert not plain.keys() & {"coarsening", "out_of_turn"}
    assert stream.slice("noise", **PLANE, when_busy="shrug")["error"] == "invalid"

    surge.set()
    assert slice_until(stream, lambda each: "busy" not in each, when_busy="coarsen")["pixels"] == exact
    stream.close()


def test_a_pane_is_coarse_while_it_moves_out_of_turn_and_exact_at_rest(gateway, browser, surge):
    browser.show(gateway, "noise", only="oblique")
    browser.watch_frames()

    def tilted_coarsely():
        browser.drag("oblique", (300, 200), (303, 200))
        qualities = [frame["quality"] for frame in browser.frames()]
        assert qualities[-1] == 0
        return 3 in qualities and browser.text("connection").startswith("Service busy")

    wait_until(tilted_coarsely)
    assert "Full resolution" in browser.label("oblique")
