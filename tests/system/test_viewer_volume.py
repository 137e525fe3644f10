"""The 3-D pane shows the cluster's picture, the right way round, and a click finds what it shows."""

import numpy as np
import pytest
from browsers import watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from test_python import mt
from test_viewer_curves import click, colour_at, grid, keys, place
from web import query

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)

BLACK = (0, 0, 0)
# Notes each request for a view, and holds it back while `held` is set.
WATCH = """
const real = fetch;
Object.assign(window, { asked: [], flying: 0, most: 0, held: false });
window.fetch = async (path, options) => {
  if (!path.endsWith("/render")) return real(path, options);
  asked.push(Object.fromEntries(options.body));
  window.most = Math.max(window.most, ++window.flying);
  while (window.held && options.body.get("coarse") === "false" && !options.signal.aborted)
    await new Promise((then) => setTimeout(then, 5));
  return real(path, options).finally(() => window.flying--);
};
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=2, gateway=True)


@pytest.fixture(scope="module", autouse=True)
def client(cluster):
    """Two balls of bone lie one behind the other, to the left and high. One of flesh is to the right and low."""
    affine, at = grid([[0, -2, 0], [1, 0, 0], [0, 0, 2.5]], (101, 51, 41))
    volume = np.full(at.shape[1:], -1000, "i2")
    for centre, value in ((24, -25, 20), 1000), ((24, 25, 20), 1500), ((-24, 0, -20), 40):
        volume[np.linalg.norm(at.T - centre, axis=-1).T < 12] = value
    with mt.connect(cluster.dir) as client:
        client.ingest("balls", volume, affine=affine, unit="HU")
        client.ingest("other", np.full((9, 9, 9), -1000, "i2"), affine=affine, unit="HU")
        yield client


def pointed_at(browser, right_mm, down_mm):
    before = browser.link()["at"]
    click(browser, "volume", *place(browser, "volume", right_mm, down_mm))
    return np.array(wait_until(lambda: (at := browser.link()["at"]) != before and at).split(","), float)


def test_the_pane_shows_the_gateways_picture_and_a_click_finds_the_surface(gateway, browser):
    browser.show(gateway, "balls", flags="")
    browser.execute_script(WATCH)
    browser.press("y")
    assert not browser.by_id("oblique").is_displayed()
    assert "From A, balls" in browser.label("volume") and "Full resolution" in browser.label("volume")
    picture, request = browser.picture("volume"), browser.execute_script("return asked.at(-1)")
    answer = gateway.get(f"/v1/scans/balls/render?{query(**request)}")
    cast = np.frombuffer(answer.body, "u1").reshape(*picture.shape[:2], 4)[..., :3]
    middle = np.s_[40:-40, picture.shape[1] // 3 : -picture.shape[1] // 3]
    assert cast[middle].any() and (picture[middle] == cast[middle]).all()
    assert [colour_at(browser, "volume", *at) != BLACK for at in ((24, -20), (-24, 20))] == [True, False]
    assert pointed_at(browser, 24, -20) == pytest.approx([24, -37, 20], abs=2.5)

    browser.execute_script(
        "Object.assign(arguments[0], {value: 50}).oninput()",
        browser.find_element("css selector", "[title='Cut away from A']"),
    )
    browser.settle()
    assert "Clipped" in browser.label("volume")
    assert pointed_at(browser, 24, -20) == pytest.approx([24, 13, 20], abs=2.5)

    # The curve's first point goes below flesh, and a click on the graph makes that opaque.
    browser.execute_script(
        "Object.assign(arguments[0], {value: -500}).onchange()", browser.by_id("knot-value")
    )
    browser.settle()
    click(browser, "curve", 70, 12)
    browser.settle()
    assert len(browser.link()["curve"].split(",")) == 4 * 5
    assert colour_at(browser, "volume", -24, 20) != BLACK

    browser.mouse("mouseWheel", "volume", 200, 100, deltaX=0, deltaY=-120)
    wait_until(lambda: "Zoom 1.27" in browser.label("volume"))
    browser.settle()
    picture, link = browser.picture("volume"), browser.link()
    browser.show(gateway, flags="", **link)
    assert (browser.picture("volume") == picture).all()


def test_it_is_coarse_only_while_it_turns_and_has_one_request_in_flight(gateway, browser):
    browser.show(gateway, "balls", volume="maximum", flags="")
    browser.execute_script(WATCH + "window.held = true")
    browser.mouse("mouseMoved", "volume", 300, 200)
    browser.mouse("mousePressed", "volume", 300, 200, button="left", clickCount=1)
    for x in range(280, 99, -20):
        browser.mouse("mouseMoved", "volume", x, 200, button="left")
    browser.mouse("mouseReleased", "volume", 100, 200, button="left", clickCount=1)
    wait_until(lambda: "From L," in (label := browser.label("volume")) and "Coarse preview" in label)
    assert "current" != browser.by_id("volume").get_attribute("data-state")
    browser.execute_script("window.held = false")
    browser.settle()
    assert "Coarse" not in browser.label("volume")
    front, back = (colour_at(browser, "volume", right_mm, -20)[0] for right_mm in (-25, 25))
    assert (front, back) == pytest.approx((255 * 1200 / 2400, 255 * 1700 / 2400), abs=1.5)
    assert pointed_at(browser, 25, -20) == pytest.approx([24, 25, 20], abs=13)
    assert browser.execute_script("return window.most") == 1


def test_a_picture_that_is_not_current_says_so_and_none_outlasts_its_scan(gateway, browser):
    browser.show(gateway, "balls", volume="bone", active="oblique")
    browser.execute_script("window.real = fetch; window.fetch = () => Promise.reject()")
    keys(browser, ".")
    wait_until(lambda: "Not current" in browser.label("volume"))
    browser.execute_script("window.fetch = window.real")
    browser.settle()
    browser.execute_script(WATCH + "window.held = true; location.hash = 'scan=other&volume=bone'")
    wait_until(lambda: "Loading" in browser.label("volume"))
    assert "balls" not in browser.label("volume") and colour_at(browser, "volume", 24, -20) == BLACK
    browser.show(gateway, "balls", volume="bone")
    browser.by_id("sign-out").click()
    wait_until(lambda: browser.label("volume") == "3-D view")
