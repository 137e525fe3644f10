"""What the viewer has learnt stays shown, and none of its waits is silent."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from browsers import watched_browser
from conftest import wait_until
from proxies import line_to_gateway, viewers_gateway
from scans import ingest_array
from test_viewer_pictures import UP
from test_viewer_tiles import layers
from web import Gateway

# Scrolls the axial pane to and fro at each frame, until `scrolling` is false.
SCROLL_FOR_GOOD = """
window.scrolling = true;
(function turn(count) {
  document.getElementById("axial").dispatchEvent(new WheelEvent("wheel", { deltaY: count % 32 < 16 ? -120 : 120 }));
  if (scrolling) requestAnimationFrame(() => turn(count + 1));
})(0);
"""
RECORD_STATES = """
window.states = [];
const pane = document.getElementById(arguments[0]);
new MutationObserver(() => states.push(pane.dataset.state)).observe(pane, { attributeFilter: ["data-state"] });
"""

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)
line = pytest.fixture(line_to_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=3, gateway=True)
    ingest_array(cluster, "layers", layers(60))
    return cluster


def wait_for_rest(line, browser):
    """Until the page has its pixel, and the gateway has since announced its version."""
    wait_until(lambda: browser.text("value")[:1].isdigit())
    texts = []
    line.rewrite = lambda text: texts.append(text) or text
    wait_until(lambda: any(text.startswith('{"type":"current","scans":[{') for text in texts))


def test_a_removal_stays_shown_when_the_quorum_is_lost(start_cluster, browser):
    own = start_cluster(nodes=3, gateway=True)
    ingest_array(own, "gone", layers(9))
    browser.show(Gateway.of(own), "gone", only="axial")
    own("rm", "gone")
    browser.settle("failed")
    label = browser.label("axial")
    browser.execute_script(RECORD_STATES, "axial")
    own.pause(0, 1)
    time.sleep(6)
    assert browser.execute_script("return states") == []
    assert browser.label("axial") == label


def test_a_removal_reaches_a_reader_who_never_stops_scrolling(cluster, line, browser):
    ingest_array(cluster, "scrolled", layers(60))
    browser.show(line, "scrolled")
    line.delay_s = 0.12
    browser.execute_script(SCROLL_FOR_GOOD)
    time.sleep(1)
    cluster("rm", "scrolled")
    wait_until(lambda: browser.states() == {"failed"}, timeout=10)
    browser.execute_script(RECORD_STATES, "coronal")  # Scrolling asks nothing for this pane.
    time.sleep(2)
    assert browser.execute_script("scrolling = false; return states") == []


def test_an_outage_stays_shown_while_the_viewer_tries_again(start_cluster, line, browser):
    own = start_cluster(nodes=3, gateway=True)
    ingest_array(own, "layers", layers(60))
    line.gateway = Gateway.of(own)
    line.token = line.gateway.token
    browser.show(line, "layers", only="oblique")
    line.asked.clear()
    browser.press(UP)
    wait_until(lambda: sum(each["background"] for each in line.asked) >= 4)  # The next preview is kept.
    own.pause(0, 1, 2)
    browser.mouse("mouseWheel", "oblique", 100, 100, deltaX=0, deltaY=-120)
    browser.settle("failed")
    browser.execute_script(RECORD_STATES, "oblique")
    time.sleep(4)
    assert browser.execute_script("return states") == []
    own.resume(0, 1, 2)
    browser.settle()


def test_an_outage_reaches_a_page_at_rest(start_cluster, line, browser):
    own = start_cluster(nodes=3, gateway=True)
    ingest_array(own, "layers", layers(9))
    line.gateway = Gateway.of(own)
    line.token = line.gateway.token
    browser.show(line, "layers", only="axial")
    wait_for_rest(line, browser)
    own.pause(0, 1, 2)
    wait_until(lambda: browser.text("value") == "unavailable")
    own.resume(0, 1, 2)
    wait_until(lambda: browser.text("value") != "unavailable")


def test_a_page_at_rest_is_told_of_a_version_that_is_out_of_reach(cluster, line, browser):
    ingest_array(cluster, "rested", layers(4))
    browser.show(line, "rested", only="axial")
    browser.by_id("search").send_keys("another")  # Or else the list would tell.
    wait_for_rest(line, browser)
    answered = line.probe["id"]
    line.fail = lambda request: (
        request["id"] > answered and (min(request["origin"]) >= 0 or request["viewport"] != [1, 1])
    )
    ingest_array(cluster, "rested", layers(4), "--replace")
    wait_until(lambda: "has replaced" in browser.text("notice"))
    browser.settle("failed")


def test_any_sign_of_the_reader_refreshes_an_old_list_at_once(gateway, browser):
    browser.show(gateway, "layers", only="axial")
    unheeded = """
    const [now, fetched] = [performance.now.bind(performance), []];
    window.fetch = (url) => new Promise(() => fetched.push(url));
    return arguments[0].filter((type, k) => {
      performance.now = () => now() + (k + 1) * 60_000;
      document.dispatchEvent(new KeyboardEvent(type, { bubbles: true }));
      return fetched.splice(0).length !== 1;
    });"""
    signs = ["pointermove", "pointerdown", "keydown", "wheel", "focus", "visibilitychange"]
    assert browser.execute_script(unheeded, signs) == []


def test_a_late_listing_puts_no_row_back(cluster, line, browser):
    ingest_array(cluster, "late", layers(4))
    browser.show(line, "late")
    wait_until(lambda: "late" in browser.text("scans"))
    line.hold = lambda path: path.startswith("/v1/scans")
    browser.by_id("refresh").click()
    wait_until(lambda: line.held)
    ingest_array(cluster, "late", layers(4), "--replace")
    row = "return document.querySelector('#scans a[title=late]').textContent"
    wait_until(lambda: browser.execute_script(row).endswith("v2"))
    line.hold = lambda _path: False
    time.sleep(1)
    assert browser.execute_script(row).endswith("v2")


def test_a_new_version_is_noticed_although_its_voxels_are_out_of_reach(cluster, line, browser):
    ingest_array(cluster, "unread", layers(4))
    browser.show(line, "unread", only="axial")
    line.fail = lambda request: min(request["origin"]) >= 0 or request["viewport"] != [1, 1]
    wait_until(lambda: browser.text("value") == "unavailable")
    ingest_array(cluster, "unread", layers(4), "--replace")
    wait_until(lambda: "has replaced" in browser.text("notice"))
    browser.settle("failed")
    line.fail = lambda _request: False
    browser.settle()
    assert "version 2," in browser.label("axial")


def test_a_reader_who_keeps_scrolling_is_told_of_a_version_that_is_out_of_reach(cluster, line, browser):
    ingest_array(cluster, "scrolled", layers(9))
    browser.show(line, "scrolled", only="axial")
    browser.by_id("search").send_keys("another")  # Or else the list would tell.
    line.fail = lambda request: min(request["origin"]) >= 0 or request["viewport"] != [1, 1]
    wait_until(lambda: browser.text("value") == "unavailable")
    browser.execute_script(
        """const pane = document.getElementById("axial"), box = pane.getBoundingClientRect();
        const at = {clientX: box.x + box.width / 2, clientY: box.y + box.height / 2, bubbles: true};
        let deltaY = 120;
        setInterval(() => pane.dispatchEvent(new WheelEvent("wheel", {...at, deltaY: deltaY = -deltaY})), 200);"""
    )
    ingest_array(cluster, "scrolled", layers(9), "--replace")
    wait_until(lambda: "has replaced" in browser.text("notice"))


def test_no_pane_shows_an_older_version_than_the_list(cluster, line, browser):
    ingest_array(cluster, "listed", layers(9))
    browser.show(line, "listed", only="axial")
    line.fail = lambda _request: True
    wait_until(lambda: browser.text("value") == "unavailable")
    ingest_array(cluster, "listed", layers(9), "--replace")
    browser.by_id("refresh").click()
    row = "return document.querySelector('#scans a[title=listed]')?.textContent ?? ''"
    wait_until(lambda: browser.execute_script(row).endswith("v2"))
    browser.settle("failed")
    browser.watch_frames()
    browser.mouse("mouseWheel", "axial", 100, 100, deltaX=0, deltaY=-120)  # That slice has been kept.
    time.sleep(1)
    assert browser.frames() == []
    assert "version 1," not in browser.label("axial")
    line.fail = lambda _request: False
    browser.settle()
    assert "version 2," in browser.label("axial")


@pytest.mark.parametrize("stalled", ["/worker.js", "/merge.wasm"])
def test_a_file_that_never_comes_is_labelled(line, browser, stalled):
    line.hold = lambda path: path == stalled
    browser.get("about:blank")
    browser.get(f"{line.url}#token={line.token}&scan=layers")
    wait_until(lambda: browser.states() == {"stale"}, timeout=5)
    wait_until(lambda: "not answering" in browser.label("axial"), timeout=10)
    if stalled == "/merge.wasm":
        wait_until(lambda: len(line.held) > 1, timeout=60, what="another try")
    line.hold = lambda _path: False
    browser.settle()


def test_a_token_that_is_far_too_long_is_refused(gateway, browser):
    browser.get("about:blank")
    browser.get(f"{gateway.url}#token={'x' * 20_000}&scan=layers")
    wait_until(lambda: "too long" in browser.text("login-reason"), timeout=10)


def test_nothing_is_sent_on_a_socket_that_is_closing(line, browser):
    browser.show(line, "layers")
    line.begin_to_close()
    wait_until(lambda: len(line.sockets) > 1)
    line.hang_up()
    assert not browser.errors()


def test_a_reconnection_keeps_the_rows(cluster, line, browser):
    with pytest.importorskip("test_python").mt.connect(cluster.dir) as client, ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda number: client.ingest(f"row-{number}", layers(1)), range(105)))
    browser.show(line, "layers")
    wait_until(lambda: browser.by_id("more").is_displayed())
    browser.by_id("more").click()
    count = "return document.querySelectorAll('#scans a').length"
    wait_until(lambda: browser.execute_script(count) > 105)
    rows = browser.execute_script(count)
    line.hang_up()
    wait_until(lambda: len(line.sockets) > 1)
    browser.settle()
    time.sleep(1)
    assert browser.execute_script(count) == rows
