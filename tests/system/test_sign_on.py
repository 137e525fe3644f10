"""Signing on at two real OpenID providers, from the viewer, the command and Python."""

import contextlib
import itertools
import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import parse_qsl, urlencode, urlsplit

import pytest
from browsers import Browser
from conftest import Program, wait_until
from providers import NODE_MODULES, PASSWORD, Glewlwyd, NodeProvider
from proxies import behind_nginx, nginx_folder
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.common.keys import Keys
from test_python import mt
from web import Gateway, another_gateway

GROUPS = {"lab": "read:lab-", "ward": "ingest:ward-", "it": "admin"}
NUMBERS = itertools.count()


class Site:
    """A provider, and a gateway that may give the groups lab and ward."""

    def __init__(self, cluster, provider, folder):
        self.cluster, self.provider, self.folder = cluster, provider, folder
        self.gateway = None

    @contextlib.contextmanager
    def another_gateway(self, name="gateway", *options, **changes):
        client, described = self.folder / f"{name}.json", self.folder / "provider.json"
        self.cluster(
            "token", "create", name, "--grant", "sign-on:lab", "--grant", "sign-on:ward", "-o", client
        )
        described.write_text(json.dumps(self.provider.described | changes))
        with another_gateway(Program(client), "none", "--provider", described, *options) as gateway:
            yield gateway

    def ask(self, gateway=None, **form):
        return json.loads((gateway or self.gateway).post("/v1/sign-on", urlencode(form)).body)

    def fetch_code(self, *groups, name=None, gateway=None, edit=str):
        home = {"redirect_uri": self.gateway.url}
        attempt = self.ask(gateway, step="begin", **home)
        back = self.provider.visit(edit(attempt["url"]), name or f"person{next(NUMBERS)}", *groups)
        answer = dict(parse_qsl(urlsplit(back).query))
        assert answer["state"] == attempt["state"]
        return {"step": "finish", "code": answer["code"], "verifier": attempt["verifier"], **home}

    def sign_on(self, *groups, name=None, gateway=None):
        answer = self.ask(gateway, **self.fetch_code(*groups, name=name, gateway=gateway))
        assert "token" in answer, answer
        return answer["token"]

    def scans_of(self, token):
        """None if the token is refused."""
        answer = self.gateway.get("/v1/scans", token)
        assert answer.status in (200, 401)
        return None if answer.status == 401 else [scan["name"] for scan in json.loads(answer.body)["scans"]]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=3, disks=1, gateway=True)
    for name in "lab-1", "other-1", "ward-1":
        cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", name)
    for name, grant in GROUPS.items():
        cluster("group", "set", name, "--grant", grant)
    return cluster


@pytest.fixture(scope="module", params=[Glewlwyd, NodeProvider])
def site(request, cluster, tmp_path_factory):
    if request.param is NodeProvider and not NODE_MODULES:
        pytest.skip("set MICROTOME_OIDC_PROVIDER to a node_modules with oidc-provider")
    folder = tmp_path_factory.mktemp("provider")
    site = Site(cluster, request.param(folder), folder)
    with contextlib.closing(site.provider), site.another_gateway() as site.gateway:
        site.provider.register(site.gateway.url)
        yield site


only_node = pytest.mark.parametrize("site", [NodeProvider], indirect=True)


def shown(browser, selector):
    def look():
        with contextlib.suppress(WebDriverException):  # Pages come and go.
            return (found := browser.find_element("css selector", selector)).is_displayed() and found

    return wait_until(look, 120)


def pass_provider(browser, login):
    shown(browser, "[name=login]").send_keys(login + Keys.TAB + PASSWORD + Keys.ENTER)
    shown(browser, "[value=consent] + button").click()


@only_node
def test_the_viewer_signs_on_keeps_its_view_and_signs_out(site):
    with Browser() as browser:
        browser.get(site.gateway.url + "?state=another&code=another")
        assert "did not begin in this tab" in shown(browser, "#login-reason").text
        browser.get("about:blank")
        browser.get(site.gateway.url + "#scan=lab-1")
        shown(browser, "#sign-on").click()
        pass_provider(browser, "ann+lab")
        shown(browser, "#axial")
        browser.settle()
        assert browser.link()["scan"] == "lab-1"
        assert "code" not in browser.current_url
        token = browser.execute_script("return sessionStorage['microtome-token']")
        assert site.scans_of(token) == ["lab-1"]
        shown(browser, "#sign-out").click()
        wait_until(lambda: site.scans_of(token) is None)
        shown(browser, "#sign-on").click()
        shown(browser, "[name=password]")  # The provider does not take the next person for the last.


def test_python_signs_on_and_out_with_the_groups_that_the_gateway_may_give(site):
    url = site.gateway.url
    token = mt.login(url, show=lambda *page: site.provider.approve(*page, "bo", "lab", "ward", "it", "choir"))
    with mt.connect(url, token=token) as client:
        assert [scan.name for scan in client.list()] == ["lab-1", "ward-1"]
    assert mt.logout(url, token)
    wait_until(lambda: site.scans_of(token) is None)
    assert not mt.logout(url, Gateway.of(site.cluster).token)


def test_the_command_signs_on_with_no_client_file_and_the_trail_names_the_person(site, tmp_path):
    name, own = f"cy{next(NUMBERS)}", Program(tmp_path / "own.json")
    with own.popen("login", site.gateway.url, "-o", tmp_path / "own.json", stderr=subprocess.PIPE) as login:
        try:
            _, url, code = (login.stderr.readline().split()[-1] for _ in range(3))
            site.provider.approve(url, code, name, "lab", "ward")
            assert login.wait(60) == 0
        finally:
            login.kill()
    own("set", "ward-1", "--tag", f"reader={name}")
    assert "limited to" in own("rm", "lab-1", status=1).stderr
    own("logout")
    wait_until(lambda: "revoked" in own("ls", status=None).stderr)
    assert "not from a sign-on" in site.cluster("logout", status=2).stderr
    wanted = {"signed-on", "tagged", "refused", "signed-out"}
    wait_until(
        lambda: wanted <= {event["action"] for event in site.cluster.json("audit", "--user", name)["events"]}
    )


def test_a_session_follows_its_groups_and_ends_with_its_name_its_time_or_its_gateways_token(site):
    name = f"di{next(NUMBERS)}"
    stays, barred = site.sign_on("ward"), site.sign_on("lab", name=name)
    with site.another_gateway("brief", session_s=1) as brief, site.another_gateway("stolen") as stolen:
        ended = [barred, site.sign_on("lab", gateway=brief), site.sign_on("lab", gateway=stolen)]
        assert site.scans_of(barred) == site.scans_of(ended[2]) == ["lab-1"]
        for token in name, "stolen":
            site.cluster("token", "revoke", token)
        wait_until(lambda: [site.scans_of(token) for token in ended] == [None] * 3)
        assert "revoked" in site.ask(stolen, **site.fetch_code("lab"))["message"]
    site.cluster("group", "set", "ward", "--grant", GROUPS["ward"], "--grant", "read:other-")
    wait_until(lambda: site.scans_of(stays) == ["other-1", "ward-1"])
    site.cluster("group", "set", "ward", "--grant", GROUPS["ward"])


def test_slices_go_on_while_the_provider_is_frozen_and_a_new_key_counts_at_once(site):
    token, answer = site.sign_on("lab"), site.fetch_code("lab")
    with site.provider.frozen(), ThreadPoolExecutor(16) as pool:
        waiting = [pool.submit(site.ask, step="device") for _ in range(16)]
        while not all(each.done() for each in waiting):
            assert site.gateway.slice("lab-1", token, normal="0,0,1").status == 200
        assert {each.result()["error"] for each in waiting} == {"unavailable"}
    with site.another_gateway() as other:  # It began nothing, and can finish it.
        assert site.scans_of(site.ask(other, **answer)["token"]) == ["lab-1"]
    site.provider.register(site.gateway.url)
    assert site.scans_of(site.sign_on("lab")) == site.scans_of(token) == ["lab-1"]


@only_node
def test_nginx_does_not_repeat_a_code_that_a_slow_provider_holds(site):
    folder = nginx_folder(site.cluster)
    tls = "balanced", "--tls-cert", folder / "server.pem", "--tls-key", folder / "server-key.pem"
    with (
        site.another_gateway(*tls) as first,
        site.another_gateway(*tls) as second,
        behind_nginx(site.cluster, [first, second]) as proxy,
        ThreadPoolExecutor() as pool,
    ):
        answer = site.fetch_code("lab")
        with site.provider.frozen():
            session = pool.submit(site.ask, proxy, **answer)
            time.sleep(2.5)
        assert site.scans_of(session.result()["token"]) == ["lab-1"]


def test_a_bad_sign_on_is_refused_with_its_cause(site):
    assert site.ask(**site.fetch_code("lab") | {"verifier": "0" * 64})["error"] == "denied"
    answer = site.fetch_code("lab")
    assert site.ask(**answer)["groups"] == ["lab"]
    assert site.ask(**answer)["error"] == "denied"
    of_another = site.fetch_code("lab", edit=lambda url: re.sub(r"nonce=", "nonce=other", url))
    assert "of another sign-on" in site.ask(**of_another)["message"]
    assert "no group that has access" in site.ask(**site.fetch_code("it", "choir"))["message"]
    assert site.ask(step="poll", device_code="x" * 32)["error"] == "denied"
    assert "needs code" in site.ask(step="finish", redirect_uri="a")["message"]
    with site.another_gateway(issuer=site.provider.described["issuer"] + "/") as other:
        assert "its issuer is" in site.ask(other, step="device")["message"]


@only_node
def test_a_client_needs_no_secret_but_a_provider_needs_a_trusted_certificate(site):
    with site.another_gateway(client_id="public", client_secret="") as public:
        assert site.scans_of(site.sign_on("lab", gateway=public)) == ["lab-1"]
    with site.another_gateway(ca_file="") as wary:
        assert "certificate" in site.ask(wary, step="device")["message"]


def test_a_gateway_without_a_provider_offers_none(cluster):
    gateway = Gateway.of(cluster)
    assert json.loads(gateway.get("/v1/sign-on").body) == {"offered": False}
    assert "no provider" in cluster("login", gateway.url, status=2).stderr
    with pytest.raises(mt.InvalidError, match="no provider"):
        mt.login(gateway.url)
