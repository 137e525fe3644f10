"""Single sign-on at a real OpenID provider, from the viewer, the command and Python."""

import contextlib
import http.client
import json
import subprocess
import sys
import time
from urllib.parse import parse_qsl, urlencode, urlsplit

import pytest
from browsers import Browser
from conftest import BINARY, Program, ask_member, wait_until
from protocol import call
from provider import CLIENT, PASSWORD, SECRET, Provider, free_port
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.common.keys import Keys
from web import Gateway

GROUPS = {"lab": ["read:lab-"], "ward": ["ingest:ward-"], "doctors": ["identity:ward-"], "it": ["admin"]}


class Site:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.gateway = cluster, folder, Gateway.of(cluster)
        self.port = free_port()
        self.provider = Provider(folder, [self.gateway.url, f"http://127.0.0.1:{self.port}/"])

    def configure(self, status=0, **changes):
        fields = {"issuer": self.provider.issuer, "client_id": CLIENT, "client_secret": SECRET}
        (self.folder / "given.json").write_text(
            json.dumps(fields | {"groups": GROUPS, "check_s": 1} | changes)
        )
        return self.cluster("sign-on", self.folder / "given.json", status=status)

    def ask(self, **form):
        return json.loads(self.gateway.post("/v1/sign-on", urlencode(form)).body)

    def fetch_code(self, cookie):
        attempt = self.ask(redirect_uri=self.gateway.url)
        code = dict(parse_qsl(urlsplit(self.provider.visit(attempt["url"], cookie)).query))["code"]
        return {"redirect_uri": self.gateway.url, "code": code, "verifier": attempt["verifier"]}

    def sign_in(self, name, *groups):
        return self.ask(**self.fetch_code(self.provider.add_person(name, *groups)))["token"]

    def admits(self, token):
        status = self.gateway.get("/v1/scans", token).status
        assert status in (200, 401, 503)
        return status != 401

    def await_renewals(self, name, count=2):
        def renewals():
            text = (self.folder / "log").read_text()
            return text.count(f"Access token generated for client '{CLIENT}' granted by user '{name}'")

        wanted = renewals() + count
        wait_until(lambda: renewals() >= wanted, 60)

    def browse(self, url, cookie):
        """Follows the provider's redirect to a program on this machine, after a stray request."""
        for query in "state=other&code=other", urlsplit(self.provider.visit(url, cookie)).query:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)) as link:
                link.request("GET", f"/?{query}")
                link.getresponse().read()


@pytest.fixture(scope="module")
def shared_site(start_module_cluster, tmp_path_factory):
    site = Site(start_module_cluster(nodes=3, gateway=True), tmp_path_factory.mktemp("provider"))
    with contextlib.closing(site.provider):
        for name in "lab-1", "other-1", "ward-1":
            site.cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", name, "--tag", "patient_id=7")
        yield site


@pytest.fixture
def site(shared_site):
    shared_site.configure()
    wait_until(
        lambda: all(call(shared_site.cluster, node, "session.offered", {})["offered"] for node in range(3))
    )
    return shared_site


def test_the_viewer_signs_in_at_the_provider_keeps_its_view_and_signs_out(site):
    def patiently(step):
        """Pages come and go, and the provider's redraws itself as it loads."""

        def attempt():
            with contextlib.suppress(WebDriverException):
                return step()

        return wait_until(attempt, 60)

    def shown(name):
        return patiently(lambda: (found := browser.by_id(name)).is_displayed() and found)

    def pass_provider():
        if browser.current_url.startswith(site.gateway.url):
            return True
        if buttons := browser.find_elements("css selector", "[title^=Continue]"):
            return buttons[0].click()
        for name, text in ("username", "ann"), ("password", PASSWORD + Keys.ENTER):
            if not browser.by_id(name).get_property("value"):
                browser.by_id(name).send_keys(text)
        return False

    site.provider.add_person("ann", "lab")
    with Browser() as browser:
        browser.get(site.gateway.url + "?state=another&code=another")
        assert "did not begin in this tab" in shown("login-reason").text
        browser.get("about:blank")
        browser.get(site.gateway.url + "#scan=lab-1")
        shown("sign-on").click()
        shown("password")
        patiently(pass_provider)
        shown("axial")
        browser.settle()
        assert browser.link()["scan"] == "lab-1"
        assert "code" not in browser.current_url
        token = browser.execute_script("return sessionStorage['microtome-token']")
        assert site.admits(token)
        shown("sign-out").click()
        wait_until(lambda: not site.admits(token))
        shown("sign-on").click()
        shown("password")


def test_python_signs_in_and_gets_the_grants_of_all_its_groups(site):
    cookie = site.provider.add_person("bo", "lab", "ward", "doctors", "choir")
    sys.path.append(str(BINARY.parents[1] / "python"))
    mt = pytest.importorskip("microtome", reason="this build has no Python package")
    token = mt.login(site.gateway.url, port=site.port, show=lambda url: site.browse(url, cookie))
    scans = json.loads(site.gateway.get("/v1/scans", token).body)["scans"]
    assert {scan["name"]: scan["attributes"].get("patient_id") for scan in scans} == {
        "lab-1": None,
        "ward-1": "7",
    }


def test_the_command_signs_in_and_out_with_a_client_file_that_has_no_token(site, tmp_path):
    cookie, file = site.provider.add_person("cy", "lab", "ward"), tmp_path / "client.json"
    site.cluster("client-file", "-o", file)
    cy = Program(file)
    with cy.popen("login", "--port", site.port, "-o", file, stderr=subprocess.PIPE) as login:
        try:
            site.browse(next(line for line in login.stderr if line.startswith("http")).strip(), cookie)
            assert login.wait(30) == 0
        finally:
            login.kill()
    cy("set", "ward-1", "--tag", "arm=2")
    assert "limited to" in cy("rm", "lab-1", status=1).stderr
    cy("logout")
    wait_until(lambda: "revoked" in cy("ls", status=None).stderr)
    assert "not from a sign-in" in site.cluster("logout", status=2).stderr


def test_a_session_ends_with_its_person_or_one_of_its_grants(site):
    tokens = {name: site.sign_in(name, "lab", "ward") for name in ("stays", "leaves", "moves", "barred")}
    link = json.loads(site.gateway.get("/v1/scans/lab-1/link", tokens["leaves"]).body)["token"]
    site.provider.change_person("stays", "lab", "ward", "doctors")
    site.provider.ask("DELETE", "/api/user/leaves")
    site.provider.change_person("moves", "lab")
    site.cluster("token", "revoke", "barred")
    wait_until(lambda: [name for name, token in tokens.items() if site.admits(token)] == ["stays"])
    wait_until(lambda: site.gateway.get("/v1/scans/lab-1", link).status == 401)
    site.await_renewals("stays")
    site.cluster("sign-on", "--off")
    wait_until(lambda: not site.admits(tokens["stays"]) and site.ask() == {"offered": False})


def test_a_session_outlasts_only_a_brief_outage_of_the_provider(site):
    token = site.sign_in("di", "lab")
    with site.provider.outage():
        time.sleep(4)
        assert site.admits(token)
    site.await_renewals("di")
    assert site.admits(token)
    site.configure(outage_s=1)
    with site.provider.outage():
        wait_until(lambda: not site.admits(token))
        assert site.admits(site.cluster.json("token", "create", "plain")["token"])


def test_a_session_that_the_catalog_has_lost_ends(site):
    token = site.sign_in("ed", "lab")
    ask_member(
        site.cluster.node_dir(0), "kv/deleterange", {"key": "c2Vzc2lvbi8=", "range_end": "c2Vzc2lvbjA="}
    )
    wait_until(lambda: not site.admits(token))


def test_bad_sign_ins_and_bad_settings_are_refused(site):
    cookie = site.provider.add_person("flo", "it")
    assert site.ask(**site.fetch_code(cookie) | {"verifier": "0" * 64})["error"] == "denied"
    answer = site.fetch_code(cookie)
    assert site.ask(**answer)["grants"] == ["admin"]
    assert "no admin token" in site.cluster("token", "revoke", "admin", status=2).stderr
    assert site.ask(**answer)["error"] == "denied"
    assert (
        "give no access" in site.ask(**site.fetch_code(site.provider.add_person("gus", "doctors")))["message"]
    )
    assert site.gateway.get("/v1/scans", "guest").status == 401
    for method in "cluster.roster", "scan.list", "token.scrape", "session.end":
        with pytest.raises(AssertionError, match="a token is required"):
            call(site.cluster, 0, method, {}, "guest")
    for cause, change in {
        "https": {"issuer": "ftp://localhost"},
        "its issuer is": {"issuer": site.provider.issuer + "/"},
        "not a role": {"groups": {"lab": ["reed"]}},
        "no field": {"group": {}},
    }.items():
        assert cause in site.configure(2, **change).stderr
    logs = "".join(path.read_text() for path in site.cluster.dir.glob("*/node.log"))
    assert SECRET not in site.cluster("sign-on").stdout + logs
