"""A class follows a presenter, each in a browser of their own."""

import numpy as np
import pytest
from browsers import Browser, watched_browser
from conftest import wait_until
from selenium.webdriver import Keys
from test_python import mt
from web import Gateway, another_gateway

NAME = "<img src=x>bé"

browser = pytest.fixture(scope="module")(watched_browser)


def test_a_guest_follows_looks_round_rejoins_and_is_sent_away(start_cluster, browser):
    cluster = start_cluster(nodes=2, gateway=True)
    gateway = Gateway.of(cluster)
    with mt.connect(cluster.dir) as client:
        volume = np.random.default_rng(1).integers(0, 250, (3, 12, 20, 20), "u1")
        client.ingest(NAME, volume, axes="tzyx", affine=np.eye(4))
    cluster("set", NAME, "--tag", "patient_name=DOE^JANE")
    browser.show(gateway, NAME, at=[3, 4, 5], window=[100, 50])
    browser.by_id("present").click()
    browser.by_id("begin-presentation").click()
    url = wait_until(lambda: browser.by_id("class-url").get_attribute("value"))
    browser.execute_script("document.querySelector('dialog[open]').close()")

    def catches_up():
        wait_until(lambda: guest.link() == browser.link(), what="the guest's having the presenter's view")
        guest.settle()

    def counts(text):
        wait_until(lambda: browser.text("attendance") == text, what=text)

    with Browser(1366, 768) as guest:
        with another_gateway(cluster, gateway.token) as other:
            guest.get(url.replace(gateway.url, other.url))
            catches_up()
            assert "DOE" not in guest.page_source
            assert "token" not in guest.current_url
            counts("1 following.")
            browser.press("y")
            counts("1 following. They see no 3-D view.")
            wait_until(lambda: guest.link().get("active") == "oblique")
            assert "volume" not in guest.link()
            browser.press("y" + Keys.RIGHT)
            catches_up()
            browser.press("t3f")
            catches_up()
            assert "Time 2 of 3" in guest.label("axial")

            guest.press("i")
            counts("0 following, 1 looking round.")
            own = guest.link()
            browser.press("t")
            assert guest.link() == own
            guest.by_id("rejoin").click()
            catches_up()
        browser.refresh()
        browser.settle()
        browser.press("2")
        with another_gateway(cluster, gateway.token, listen="{}:{}".format(*other.address)):
            catches_up()
            counts("1 following.")
            assert browser.text("presenting-what") == f"Presenting {NAME}"
            cluster("set", NAME, "--spacing", "2,2,2")
            counts("Guests cannot see this new version. Choose End, and present it again.")
            browser.by_id("end-presentation").click()
            wait_until(lambda: "presentation is over" in guest.text("login-reason"))
            assert "bé" not in guest.page_source
        assert not guest.errors()
