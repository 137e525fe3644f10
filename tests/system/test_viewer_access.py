"""Access to the viewer ends when it should, in every tab, and only then."""

import os
import signal

import pytest
from browsers import watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from web import Gateway, another_gateway

NAME = "patient-seven"
ALL_BLACK = """return [...document.querySelectorAll('canvas')].every((each) => !each.width ||
  each.getContext('2d').getImageData(0, 0, each.width, each.height).data.every((x, i) => !x || i % 4 == 3))"""
WHOLE_PAGE = "return document.documentElement.outerHTML + location.href + JSON.stringify(sessionStorage)"


browser = pytest.fixture(scope="module")(watched_browser)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=3, gateway=True)
    cluster("ingest", "phantom:1", "--name", NAME, "--dims", "32,32,32")
    return cluster


gateway = pytest.fixture(scope="module")(viewers_gateway)


def with_new_token(cluster, gateway, name, *options):
    return Gateway(gateway.url, cluster.json("token", "create", name, *options)["token"], tls=gateway.tls)


def assert_signed_out(browser, token):
    wait_until(lambda: browser.execute_script("return document.getElementById('login')?.open"))
    wait_until(lambda: browser.by_id("connection").get_attribute("textContent") == "Not connected")
    page = browser.execute_script(WHOLE_PAGE)
    assert NAME not in page
    assert token not in page
    assert browser.execute_script(ALL_BLACK)


def test_signing_out_reaches_a_tab_that_is_on_another_site(gateway, browser):
    browser.show(gateway, NAME)
    first = browser.current_window_handle
    browser.switch_to.new_window("tab")
    away = browser.current_window_handle
    browser.get(f"{gateway.url}#scan={NAME}")
    browser.settle()
    browser.get("data:text/html,elsewhere")
    browser.back()
    browser.settle()  # Going back is harmless until the reader has signed out.
    browser.forward()
    browser.switch_to.window(first)
    browser.by_id("sign-out").click()
    browser.switch_to.window(away)
    browser.back()
    assert_signed_out(browser, gateway.token)
    browser.close()
    browser.switch_to.window(first)
    assert_signed_out(browser, gateway.token)


@pytest.mark.parametrize("link", [f"&scan={NAME}", ""])
def test_revocation_clears_a_viewer_at_rest(cluster, gateway, browser, link):
    ann = with_new_token(cluster, gateway, "ann")
    browser.get("about:blank")
    browser.get(f"{gateway.url}#token={ann.token}{link}")
    wait_until(lambda: NAME in browser.text("scans"))
    if link:
        browser.settle()
    cluster("token", "revoke", "ann")
    assert_signed_out(browser, ann.token)
    assert "revoked" in browser.text("login-reason")

    browser.by_id("token").send_keys("\ue00c\ue00c")  # Esc twice must not close the box for good.
    wait_until(lambda: browser.by_id("login").get_property("open"))
    bo = with_new_token(cluster, gateway, "bo", "--prefix", "other-")
    browser.by_id("token").send_keys(f"{gateway.url}#token={bo.token}\ue007")
    wait_until(lambda: "No scans" in browser.text("list-note"))
    assert NAME not in browser.execute_script(WHOLE_PAGE)


def test_expiry_ends_an_idle_stream(cluster, gateway):
    with with_new_token(cluster, gateway, "brief", "--expires", "4s").stream() as stream:
        assert stream.greeting == {"type": "ready"}
        ending = stream.receive()
    assert (ending["error"], "expired" in ending["message"], "id" in ending) == ("denied", True, False)


def test_a_silent_gateway_is_not_called_connected_and_signs_nobody_out(cluster, gateway, browser):
    with another_gateway(cluster, gateway.token) as own:
        browser.show(own, NAME)
        os.kill(own.pid, signal.SIGSTOP)
        wait_until(lambda: browser.text("connection") == "Not connected")
        assert "keeps trying" in browser.label("axial")
        os.kill(own.pid, signal.SIGCONT)
        browser.settle()
        wait_until(lambda: browser.text("connection") == "Connected")  # It may say "busy" for a while.


def test_a_slice_comes_in_parts_with_its_inside(gateway):
    plane = {"origin": [-2, 30, 9], "u": [1, 0, 0], "v": [0, 1, 0], "viewport": [10_000, 4]}
    with gateway.stream() as stream:
        whole = stream.slice(NAME, **plane, inside=True)
        stream.send(type="ping")
        assert stream.receive() == {"type": "pong"}
    assert whole["inside"] == [2, 34, 2, 34, 0, 0, 0, 0]
    with gateway.stream(hello={"part_bytes": 65536}) as stream:
        first = stream.slice(NAME, **plane)
        rest = stream.loop.run_until_complete(stream.socket.recv())
    assert (len(first["pixels"]), first["pixel_bytes"]) == (65536, 80_000)
    assert first["pixels"] + rest == whole["pixels"]
