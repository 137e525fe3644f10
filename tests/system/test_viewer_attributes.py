"""The viewer finds scans by their attributes, and its panes say what they show."""

import pytest
from browsers import PANES, watched_browser
from conftest import wait_until
from dicoms import PATIENT, write_series
from proxies import viewers_gateway


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(gateway=True)
    folder = tmp_path_factory.mktemp("dicom")
    write_series(folder, 1)
    write_series(folder, 2, more={0x00080060: ("CS", "MR"), 0x0008103E: ("LO", "<b>Left</b> knee")})
    cluster("import", folder, "--name", "s{series_number}", "--keep-patient")
    return cluster


gateway = pytest.fixture(scope="module")(viewers_gateway)
browser = pytest.fixture(scope="module")(watched_browser)


def test_panes_describe_the_scan_and_the_search_finds_it(gateway, browser):
    browser.show(gateway, "s2")
    for pane in PANES:
        assert "mr · head · 2024-03-01, <b>left</b> knee" in browser.label(pane).lower()
        assert PATIENT[1].lower() not in browser.label(pane).lower()
    assert PATIENT[1] in browser.text("facts")
    searches = {
        "modality=ct": ["s1"],
        "KNEE study_date=2024..": ["s2"],
        '"head routine"': ["s1"],
        PATIENT[1]: ["s1", "s2"],
    }
    for search, names in searches.items():
        browser.by_id("search").clear()
        browser.by_id("search").send_keys(search)
        script = "return [...document.querySelectorAll('#scans .name')].map(name => name.textContent)"
        wait_until(lambda names=names, script=script: browser.execute_script(script) == names, what=search)
    assert PATIENT[1] not in browser.current_url


def test_a_corrected_attribute_reaches_the_list_and_the_panes(cluster, gateway, browser):
    cluster("ingest", "phantom:1", "--name", "fixed", "--dims", "9,9,9", "--tag", "body_part=ELBOW")
    browser.show(gateway, "fixed")
    wait_until(lambda: "ELBOW" in browser.text("scans"))
    cluster("set", "fixed", "--tag", "body_part=WRIST")
    browser.by_id("refresh").click()
    wait_until(
        lambda: all(
            "WRIST" in text for text in (browser.text("scans"), browser.text("facts"), browser.label("axial"))
        )
    )
