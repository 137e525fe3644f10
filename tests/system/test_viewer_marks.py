"""Marks are drawn, stored, found, changed and undone in the viewer, beside another reader."""

import json
import re

import numpy as np
import pytest
from browsers import watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from selenium.webdriver import ActionChains
from test_python import mt
from test_viewer_comfort import CONTROL, ENTER
from test_viewer_curves import click, grid, labelled, place
from web import Gateway, query

TEXT = "=1+1 <img src=x>"
DELETE = "\ue017"

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=2, gateway=True)


def store(cluster, name, offset=0):
    """Each voxel holds its x in millimetres, plus the offset."""
    affine, (x, _, _) = grid(np.eye(3), (101, 101, 101))
    with mt.connect(cluster.dir) as client:
        client.ingest(name, (x + offset).astype("i2"), affine=affine, replace=bool(offset))


class Reader(Gateway):
    def marks(self, scan):
        return json.loads(self.get(f"/v1/scans/{scan}/marks").body)["marks"]

    def change(self, scan, *changes):
        answer = self.post(f"/v1/scans/{scan}/marks/change", query(changes=json.dumps(changes)))
        assert answer.status == 200, answer.body


@pytest.fixture(scope="module")
def readers(cluster, gateway):
    return [
        Reader(gateway.url, cluster.json("token", "create", name, "--role", role)["token"], tls=gateway.tls)
        for name, role in (("ann", "mark"), ("bo", "ingest"))
    ]


def show(browser, reader, scan, count):
    browser.show(reader, scan)
    wait_until(lambda: browser.text("toggle-marks") == f"Marks ({count:,})")


def draw(browser, tool, start, end):
    browser.by_id(f"kind-{tool}").click()
    browser.drag("axial", place(browser, "axial", *start), place(browser, "axial", *end))


def rows(browser):
    return browser.execute_script(
        "return [...document.querySelectorAll('#mark-rows button')].map((row) => row.innerText)"
    )


def visit(browser, row):
    browser.execute_script("document.querySelectorAll('#mark-rows button')[arguments[0]].click()", row)
    browser.settle()


def step(browser, key):
    ActionChains(browser).key_down(CONTROL).send_keys(key).key_up(CONTROL).perform()


POINT = {"do": "add", "kind": "point", "points": [[30, 30, 0]]}


def test_every_kind_is_stored_found_again_undone_and_outlives_its_version(
    cluster, readers, browser, tmp_path
):
    ann, bo = readers
    store(cluster, "a")
    bo.change("a", POINT)
    show(browser, ann, "a", 1)
    draw(browser, "ruler", (-40, -30), (-10, -30))
    draw(browser, "angle", (-40, 0), (-20, 0))
    click(browser, "axial", *place(browser, "axial", -20, 20))
    draw(browser, "region", (0, -20), (40, 10))
    labelled(browser, "±")
    browser.by_id("mark-text").send_keys(TEXT + ENTER)
    wait_until(lambda: TEXT in rows(browser)[3])
    _, ruler, angle, region = ann.marks("a")
    assert (ruler["length"], angle["degrees"]) == pytest.approx((30, 90), abs=2)
    assert (region["text"], region["author"]) == (TEXT, "ann")
    # In an ellipse, x has a quarter of the width as its standard deviation.
    assert [region["statistics"][key] for key in ("mean", "deviation")] == pytest.approx([20, 10], abs=0.6)
    assert "ellipse" not in browser.link()

    browser.press(DELETE)
    wait_until(lambda: len(rows(browser)) == 3)
    for key, text in ("z", TEXT), ("z", "Region"), ("y", TEXT):
        step(browser, key)
        wait_until(lambda text=text: rows(browser)[-1].startswith(text))
    for form, text in ("json", TEXT), ("csv", "'" + TEXT):
        saved = browser.downloads(tmp_path) / f"a-marks.{form}"
        browser.by_id(f"marks-{form}").click()
        wait_until(lambda saved=saved, text=text: saved.exists() and text in saved.read_text())

    store(cluster, "a", offset=7)
    browser.show(ann, "a", at=[0, 0, 25])
    wait_until(lambda: len(rows(browser)) == 4)
    assert "ruler" not in browser.label("axial")
    assert all("From version 1" in row for row in rows(browser))
    visit(browser, 1)
    assert re.search(r"ruler [\d.]+ mm, from version 1", browser.label("axial"))
    visit(browser, 0)
    browser.press(DELETE)
    assert "may not change" in browser.text("toast")


def test_another_readers_change_is_shown_and_never_overwritten(cluster, readers, browser):
    ann, bo = readers
    store(cluster, "b")
    ruler = {"id": "0" * 16, "points": [[-20, 0, 0], [20, 0, 0]]}
    ann.change("b", ruler | {"do": "add", "kind": "ruler"})
    show(browser, ann, "b", 1)
    visit(browser, 0)
    browser.by_id("mark-text").send_keys("mine")
    bo.change("b", {"do": "edit", "id": ruler["id"], "revision": 1, "text": "theirs"})
    browser.by_id("mark-text").send_keys(ENTER)
    wait_until(lambda: "bo wrote “theirs”" in browser.text("mark-note"))
    assert ann.marks("b")[0]["text"] == "theirs"
    browser.by_id("save-mark").click()
    wait_until(lambda: rows(browser)[0].startswith("mine"))

    browser.press("m")
    browser.mouse("mouseMoved", "axial", *place(browser, "axial", 20, 0))
    browser.mouse("mousePressed", "axial", *place(browser, "axial", 20, 0), button="left", clickCount=1)
    browser.mouse("mouseMoved", "axial", *place(browser, "axial", 40, 0), button="left")
    theirs = [[-20, 9, 0], [20, 9, 0]]
    bo.change("b", {"do": "edit", "id": ruler["id"], "revision": 3, "points": theirs})
    browser.mouse("mouseReleased", "axial", *place(browser, "axial", 40, 0), button="left", clickCount=1)
    wait_until(lambda: "kept unsaved" in browser.text("notice"))
    assert [mark["points"] for mark in ann.marks("b")] == [theirs]
    assert float(browser.link()["ruler"].split(",")[3]) == pytest.approx(40, abs=1)


def test_one_who_may_not_mark_measures_beside_a_thousand_marks(cluster, gateway, readers, browser):
    store(cluster, "c")
    for first in range(0, 1000, 250):
        readers[0].change(
            "c", *(POINT | {"points": [[k / 25, 40, 5]], "text": f"n{k}"} for k in range(first, first + 250))
        )
    show(browser, gateway, "c", 1000)
    assert "not save" in browser.text("marks-note")
    draw(browser, "region", (0, -20), (40, 10))
    labelled(browser, "±")
    found = re.search(r"mm², unsaved (\S+) ± ([\d.]+)", browser.label("axial"))
    assert [float(each) for each in found.groups()] == pytest.approx([20, 10], abs=0.6)
    assert len(rows(browser)) < 50
    assert len(readers[0].marks("c")) == 1000
    browser.by_id("mark-search").send_keys("n987")
    wait_until(lambda: len(rows(browser)) == 1)
    visit(browser, 0)
    assert browser.link()["at"] == f"{987 / 25},40,5"
    assert "1000 marks, shown as dots, point n987" in browser.label("axial")


def test_a_region_names_the_channel_that_it_measured(cluster, readers, browser):
    with mt.connect(cluster.dir) as client:
        client.ingest("d", np.full((9, 9, 9, 2), [7, 9], "u1"), axes="zyxc", affine=np.eye(4))
        client.marks("d").add("region", [[1, 1, 4], [6, 1, 4], [6, 6, 4]], channel=1)
    show(browser, readers[0], "d", 1)
    labelled(browser, "9 ± 0 in Channel 2")
    assert "9 ± 0 in Channel 2" in rows(browser)[0]
