"""Several users share one browser. A tab is only ever one of them, and keeps nothing for the next."""

import itertools
import time

import pytest
from browsers import CTRL, Browser, watched_browser
from conftest import wait_until
from test_viewer_access import NAME, WHOLE_PAGE, assert_signed_out, with_new_token
from web import Gateway

OTHER = "patient-eight"
RULER = "1,2,16,21,22,16"

browser = pytest.fixture(watched_browser)
serial = itertools.count()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=3, gateway=True)
    for name in NAME, OTHER:
        cluster("ingest", "phantom:1", "--name", name, "--dims", "32,32,32")
    return cluster


@pytest.fixture
def user(cluster):
    """Makes a gateway with a new token, whose name is its `name`."""

    def user(*options):
        name = f"user-{next(serial)}"
        made = with_new_token(cluster, Gateway.of(cluster), name, *options)
        made.name = name
        return made

    return user


def token_of(browser):
    """Waits until the tab has a token, or has had ample time to borrow one and asks for it."""
    script = "return sessionStorage['microtome-token'] ?? null"
    wait_until(lambda: browser.execute_script(script) or browser.by_id("login").get_property("open"))
    if not browser.execute_script(script):
        time.sleep(1)
    return browser.execute_script(script)


def open_row_in_new_tab(browser, name):
    before = set(browser.window_handles)
    (row,) = wait_until(lambda: browser.find_elements("css selector", f"#scans a[title={name}]"))
    place = row.rect["x"] + 20, row.rect["y"] + 10
    browser.dispatch_mouse("mouseMoved", *place)
    for kind in "mousePressed", "mouseReleased":
        browser.dispatch_mouse(kind, *place, button="left", modifiers=CTRL, clickCount=1)
    browser.switch_to.window(wait_until(lambda: set(browser.window_handles) - before).pop())
    wait_until(lambda: browser.find_elements("id", "login"))


def test_a_tab_never_takes_another_users_token(cluster, user, browser):
    ann, bo = user(), user()
    browser.show(ann, NAME)
    tabs = {ann.token: browser.current_window_handle}
    browser.switch_to.new_window("tab")
    browser.show(bo, NAME)
    tabs[bo.token] = browser.current_window_handle
    for token in [bo.token, ann.token] * 3:
        browser.switch_to.window(tabs[token])
        open_row_in_new_tab(browser, OTHER)
        assert token_of(browser) == token
        browser.close()

    browser.switch_to.window(tabs[bo.token])
    cluster("token", "revoke", bo.name)
    assert_signed_out(browser, bo.token)
    browser.refresh()
    assert token_of(browser) is None
    browser.switch_to.new_window("tab")  # Nothing says which of the two has opened it.
    browser.get(f"{ann.url}#scan={NAME}")
    assert token_of(browser) is None
    browser.switch_to.window(tabs[ann.token])
    open_row_in_new_tab(browser, OTHER)
    assert token_of(browser) == ann.token
    browser.switch_to.window(tabs[bo.token])
    assert token_of(browser) is None


def test_a_tab_that_was_on_another_site_keeps_nothing_of_a_revoked_token(cluster, user, browser):
    ann = user()
    browser.show(ann, NAME, ruler=RULER)
    browser.get("data:text/html,elsewhere")
    cluster("token", "revoke", ann.name)
    browser.back()
    assert_signed_out(browser, ann.token)
    assert "ruler" not in browser.current_url


@pytest.mark.parametrize("way", ["sign-out", "revocation", "another token"])
def test_back_shows_nothing_of_the_last_user(cluster, user, browser, way):
    ann, bo = user(), user("--prefix", "none-")
    browser.show(ann, NAME, ruler=RULER)
    wait_until(lambda: browser.find_elements("css selector", f"#scans a[title={OTHER}]"))[0].click()
    browser.settle()
    browser.back()
    browser.settle()
    assert browser.link()["ruler"] == RULER, "until access ends, Back restores the view"
    browser.forward()
    browser.settle()
    if way == "another token":
        browser.execute_script("location.hash = arguments[0]", f"token={bo.token}")
        wait_until(lambda: "No scans" in browser.text("list-note"))
        browser.back()
    else:
        browser.by_id("sign-out").click() if way == "sign-out" else cluster("token", "revoke", ann.name)
        assert_signed_out(browser, ann.token)
    browser.back()
    browser.execute_async_script("setTimeout(arguments[0], 200)")
    page = browser.execute_script(WHOLE_PAGE)
    assert NAME not in page
    assert OTHER not in page
    assert "ruler=" not in page


def test_an_expired_token_loses_its_images_while_no_node_answers(cluster, user):
    with Browser() as browser:
        ann = user("--expires", "12s")
        browser.show(ann, NAME)
        cluster.pause(0, 1, 2)
        try:
            assert_signed_out(browser, ann.token)
        finally:
            cluster.resume(0, 1, 2)
        assert "expired" in browser.text("login-reason")


def test_a_refused_try_does_not_make_a_user_the_only_one(cluster, user, browser):
    ann, bo = user(), user()
    browser.show(ann, NAME)
    browser.switch_to.new_window("tab")
    browser.show(bo, NAME)
    cluster("token", "revoke", bo.name)
    assert_signed_out(browser, bo.token)
    browser.get("about:blank")
    browser.get(f"{bo.url}#token={bo.token}")
    wait_until(lambda: "revoked" in browser.text("login-reason"))
    browser.switch_to.new_window("tab")
    browser.get(f"{ann.url}#scan={NAME}")
    assert token_of(browser) is None


def test_copies_of_a_tab_at_the_sign_in_box_are_told_apart(user, browser):
    ann, bo = user(), user()
    browser.get(ann.url)
    assert token_of(browser) is None
    browser.execute_script("window.open(location.href)")  # It copies the session storage.
    wait_until(lambda: len(browser.window_handles) == 2)
    links = []
    for tab, each in zip(browser.window_handles, (ann, bo), strict=True):
        browser.switch_to.window(tab)
        wait_until(lambda: browser.execute_script("return document.getElementById('login')?.open"))
        browser.by_id("token").send_keys(each.token + "\ue007")
        (row,) = wait_until(lambda: browser.find_elements("css selector", f"#scans a[title={NAME}]"))
        links.append(row.get_attribute("href"))
    assert links[0] != links[1]
    open_row_in_new_tab(browser, NAME)
    assert token_of(browser) == bo.token


def test_a_mistyped_token_is_not_a_second_user(user, browser):
    ann = user()
    browser.get(f"{ann.url}#token={ann.token[:-3]}&scan={NAME}")
    wait_until(lambda: browser.text("login-reason"))
    browser.by_id("token").send_keys(ann.token + "\ue007")
    browser.settle()
    browser.switch_to.new_window("tab")
    browser.get(f"{ann.url}#scan={NAME}")
    browser.settle()
