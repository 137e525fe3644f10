"""The viewer shows no old patient, version or row as current."""

import json

import numpy as np
import pytest
from browsers import watched_browser
from conftest import wait_until
from proxies import line_to_gateway, viewers_gateway
from selenium.webdriver.common.by import By
from test_python import mt
from test_viewer_names import listed
from web import Gateway

ONES = np.ones((9, 9, 9), "u1")
# Stands for the gateway's listings: 1,200 copies of a scan, or 200 others for a search.
MANY_ROWS = """
const [scan] = arguments;
window.part = "HEAD";
window.fetch = async (path, { body }) => {
  const body_part = window.part;
  if (!body_part) throw new Error();
  const query = body ?? new URL(path, location).searchParams;
  const names = Array.from({ length: body ? 200 : 1200 }, (_, i) => `${body ? "b" : "a"}${1000 + i}`)
    .filter((name) => name > query.get("after"));
  const scans = names.slice(0, query.get("limit")).map((name) => ({ ...scan, name, attributes: { body_part } }));
  return Response.json({ scans, more: scans.length < names.length });
};
"""
# Gives the state in the first frame. Once no probe is under way, the page's clock jumps, and then stands still with
# its next probe unanswered.
BACK_AFTER_A_MINUTE = """
const [done] = arguments;
const post = Worker.prototype.postMessage;
let last;
function jump({ data }) {
  if (data.reading?.id !== last || !data.reading.confirmed) return;
  Worker.prototype.postMessage = () => {};
  const later = performance.now() + 60000;
  performance.now = () => later;
  document.dispatchEvent(new Event("visibilitychange"));
  requestAnimationFrame(() => done(axial.dataset.state));
}
Worker.prototype.postMessage = function (message, ...rest) {
  post.call(this, message, ...rest);
  if (message.type !== "probe") return;
  last = message.id;
  this.addEventListener("message", jump);
};
"""

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)
line = pytest.fixture(line_to_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        client.ingest("other", ONES)
        yield client


def search(browser, text, names):
    browser.by_id("search").send_keys(text)
    wait_until(
        lambda: listed(browser) == names and browser.by_id("scans").get_attribute("aria-busy") != "true"
    )


def has_amber(browser):
    """Among the captions in the axial pane's top right corner."""
    corner = browser.picture("axial")[:120, -40:].astype(int)
    return (abs(corner - (255, 193, 77)).max(2) < 30).any()


def click_row(browser, name):
    browser.execute_script("document.querySelector(`#scans a[title=${arguments[0]}]`).click()", name)


def test_a_tag_reaches_a_scan_that_is_not_listed(cluster, client, gateway, browser):
    client.ingest("unlisted", ONES, tags={"patient_name": "Ann"})
    browser.show(gateway, "unlisted")
    search(browser, "patient_name=Ann", ["unlisted"])
    cluster("set", "unlisted", "--tag", "patient_name=Bea")
    wait_until(lambda: "Bea" in browser.text("facts"), timeout=10)
    assert listed(browser) == []
    assert "patient_name" in browser.text("notice")


def test_a_row_does_not_bring_old_tags_back(cluster, client, gateway, browser):
    client.ingest("left", ONES, tags={"body_part": "ELBOW"})
    browser.show(gateway, "left")
    browser.execute_script("location.hash = ''")
    cluster("set", "left", "--tag", "body_part=LEFT WRIST")
    search(browser, "wrist", ["left"])
    click_row(browser, "left")
    browser.settle()
    assert all(
        "WRIST" in text for text in (browser.text("scans"), browser.text("facts"), browser.label("axial"))
    )
    search(browser, " “left wrist”", ["left"])


@pytest.mark.parametrize("retagged", ["image", "mask"])
def test_the_warning_on_labels_follows_tags_and_is_in_the_picture(
    cluster, client, gateway, browser, retagged
):
    # Each case has its own scans, since a page that sees its image replaced takes the labels off.
    names = {role: f"{role}-{retagged}" for role in ("image", "mask")}
    for name in names.values():
        client.ingest(name, ONES, affine=np.eye(4), tags={"patient_id": "1"})
    browser.show(gateway, names["image"], labels=names["mask"])
    search(browser, "other", ["other"])
    wait_until(lambda: "Overlay: mask" in browser.label("axial"))
    browser.settle()
    assert not has_amber(browser)
    cluster("set", names[retagged], "--tag", "patient_id=2")
    wait_until(lambda: "another patient" in browser.text("labels-problem"), timeout=10)
    wait_until(lambda: "may not line up" in browser.label("axial"))
    assert has_amber(browser)
    cluster("set", names[retagged], "--tag", "patient_id=1")
    wait_until(lambda: not browser.text("labels-problem"))


def test_a_gateway_without_its_nodes_vouches_for_nothing(start_cluster, browser):
    own = start_cluster(nodes=3, gateway=True)
    own("ingest", "phantom:1", "--name", "ct", "--dims", "9,9,9")
    browser.show(Gateway.of(own), "ct")
    own.pause(0, 1, 2)
    wait_until(lambda: "Not confirmed" in browser.label("axial"), timeout=15)
    assert (browser.states(), browser.text("connection")) == ({"stale"}, "No word from the cluster")
    own.resume(0, 1, 2)
    browser.settle()


def test_a_tab_that_is_shown_again_raises_no_alarm(client, gateway, browser):
    browser.show(gateway, "other")
    assert browser.execute_async_script(BACK_AFTER_A_MINUTE) == "current"


def test_curly_quotes_may_be_part_of_what_is_sought(client, gateway, browser):
    client.ingest("quoted", ONES, tags={"site": "Clinique «Les Pins» Nord"})
    for text in 'site="Clinique «Les Pins» Nord"', '"«Les Pins» Nord"', "«Les Pins»":
        browser.show(gateway, "other")
        search(browser, text, ["quoted"])


def test_a_row_whose_name_has_gone_to_another_scan_opens_with_a_notice(cluster, client, line, browser):
    for name in "first", "second":
        client.ingest(name, ONES)
    browser.show(line, "other")
    wait_until(lambda: "first" in listed(browser))
    line.hold = lambda path: path.startswith("/v1/scans?")
    for names in ("first", "spare"), ("second", "first"), ("spare", "second"):
        client.rename(*names)
    click_row(browser, "first")
    wait_until(lambda: "The list showed version 1" in browser.text("notice"), timeout=10)


def test_rows_belong_to_one_search_and_are_current_or_say_not(client, gateway, browser):
    browser.show(gateway, "other")
    browser.execute_script(MANY_ROWS, json.loads(gateway.get("/v1/scans/other").body))
    browser.by_id("refresh").click()
    for count in range(100, 1200, 100):
        wait_until(lambda count=count: len(listed(browser)) == count)
        browser.execute_script("more.click()")
    wait_until(lambda: len(listed(browser)) == 1200)
    browser.execute_script("window.part = 'KNEE'; refresh.click()")
    wait_until(lambda: browser.execute_script("return scans.textContent").count("KNEE") == 1200, timeout=10)

    browser.execute_script("window.part = ''; refresh.click()")
    wait_until(lambda: "may be out of date" in browser.text("list-note"))
    assert browser.by_id("list-note").rect["y"] < browser.find_element(By.TAG_NAME, "nav").rect["y"]


def test_show_more_does_not_join_two_searches(client, gateway, browser):
    browser.show(gateway, "other")
    browser.execute_script(MANY_ROWS, json.loads(gateway.get("/v1/scans/other").body))
    browser.by_id("refresh").click()
    wait_until(lambda: len(listed(browser)) == 100)
    browser.execute_script("search.value = 'b'; search.dispatchEvent(new Event('input')); more.click()")
    names = wait_until(lambda: "b1000" in (now := listed(browser)) and now)
    assert {name[0] for name in names} == {"b"}


def test_an_undeleted_scan_is_not_called_another(cluster, client, gateway, browser):
    client.ingest("back", ONES)
    browser.show(gateway, "back")
    cluster("rm", "back")
    browser.settle("failed")
    cluster("undelete", "back")
    assert "The same voxels are back" in wait_until(lambda: browser.text("notice"))


def test_a_change_of_tags_leaves_the_notice_of_a_replacement(cluster, client, gateway, browser):
    client.ingest("noticed", ONES)
    browser.show(gateway, "noticed")
    client.ingest("noticed", 2 * ONES, replace=True)
    wait_until(lambda: "has replaced" in browser.text("notice"))
    cluster("set", "noticed", "--tag", "arm=1")
    wait_until(lambda: "arm" in browser.text("notice"))
    assert "has replaced" in browser.text("notice")


@pytest.mark.parametrize("same", [False, True])
def test_a_new_version_keeps_the_place_only_in_the_same_body(client, line, browser, same):
    name = f"reused-{same}"
    client.ingest(name, ONES, tags={"series_uid": "1.1"})
    browser.show(line, name, at=[1, 2, 3], slab="max", axial=[4, 4, 4, 3])
    line.fail = lambda _request: True  # So the page never sees the name without a scan.
    wait_until(lambda: browser.text("value") == "unavailable")
    client.remove(name)
    client.ingest(name, 2 * ONES, tags={"series_uid": "1.1" if same else "1.2"})
    line.fail = lambda _request: False
    wait_until(lambda: "version 2" in browser.label("axial"))
    link = browser.link()
    kept = ("1,2,3", "max", "4,4,4,3") if same else ("4,4,4", None, "4,4,4,1")
    assert (link["at"], link.get("slab"), link["axial"]) == kept
