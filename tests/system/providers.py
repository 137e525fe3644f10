"""Two OpenID providers on loopback. Their host is `localhost`, which a browser takes for another site than the gateway.

Debian's Glewlwyd, which `./run test` unpacks, signs with RSA and has the groups in its ID token. npm's
oidc-provider signs with ECDSA, has them only as userinfo, and speaks TLS.
"""

import contextlib
import gzip
import http.client
import json
import os
import random
import re
import signal
import socket
import socketserver
import sqlite3
import ssl
import subprocess
import threading
import urllib.request
from multiprocessing.connection import wait
from pathlib import Path
from urllib.parse import urlencode, urljoin, urlsplit

from conftest import BINARY, wait_until

GLEWLWYD = Path(__file__).parents[2] / "build/debian/glewlwyd/usr"
NODE_MODULES = os.environ.get("MICROTOME_OIDC_PROVIDER")  # The folder that has the package oidc-provider.
CLIENT, SECRET, PASSWORD = "microtome", "0f3a9c-secret", "password"


class Provider:
    """`register` gives the client its redirect URI, and the provider a new key. `visit` is a browser in which a
    person signs on, and gives the address to which it is sent back. `approve` is one that they bring a code to."""

    @contextlib.contextmanager
    def frozen(self):
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def close(self):
        with self.process:
            self.process.kill()


class NodeProvider(Provider):
    class StopAtGateway(urllib.request.HTTPRedirectHandler):
        def http_error_303(self, request, answer, code, message, headers):
            if headers["Location"].startswith("http:"):
                return answer
            return self.http_error_302(request, answer, code, message, headers)

    def __init__(self, folder):
        subprocess.run([BINARY, "certificate", "--host", "localhost", "--dir", folder], check=True)
        secret = "a b:c+d%"  # Basic authentication has it percent-encoded.
        command = [
            "node",
            Path(__file__).with_name("oidc_provider.mjs"),
            NODE_MODULES,
            folder,
            CLIENT,
            secret,
        ]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        issuer = self.process.stdout.readline().strip()
        self.described = {
            "issuer": issuer,
            "client_id": CLIENT,
            "client_secret": secret,
            "ca_file": f"{folder}/ca.pem",
        }

    def register(self, redirect_uri):
        print(redirect_uri, file=self.process.stdin, flush=True)
        assert self.process.stdout.readline() == "ready\n"

    def visit(self, url, name, *groups):
        """Submits each page's first form."""
        tls = urllib.request.HTTPSHandler(
            context=ssl.create_default_context(cafile=self.described["ca_file"])
        )
        browser = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), tls, urllib.request.HTTPCookieProcessor, self.StopAtGateway
        )
        form = None
        while True:
            with browser.open(url, form, timeout=30) as answer:
                page = answer.read().decode()
            if not (action := re.search(r'<form[^>]* action="(.*?)"', page)):
                return answer.headers["Location"]
            fields = dict(re.findall(r'name="(\w+)" value="(.*?)"', page))
            fields |= {"login": "+".join([name, *groups]), "password": PASSWORD}
            fields.pop("abort", None)
            url, form = urljoin(answer.url, action[1]), urlencode(fields).encode()

    def approve(self, url, _code, *person):
        self.visit(url, *person)


class Front(socketserver.ThreadingTCPServer):
    """Relays one request at a time, since Glewlwyd on SQLite fails those that overlap."""

    daemon_threads, request_queue_size = True, 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), None)
        self.url, self.target = f"http://localhost:{self.server_address[1]}", free_port()
        self.turn = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request, client_address):
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", self.target)) as far,
            contextlib.ExitStack() as held,
        ):
            other_end = {request: far, far: request}
            speaker = far
            while True:
                source = wait(other_end)[0]
                if not (data := source.recv(65536)):
                    return
                if source is far:
                    held.close()
                elif speaker is far:
                    held.enter_context(self.turn)
                speaker = source
                other_end[source].sendall(data)


class Glewlwyd(Provider):
    def __init__(self, folder):
        self.front = Front()
        self.port = self.front.target
        self.described = {
            "issuer": f"{self.front.url}/api/oidc",
            "client_id": CLIENT,
            "client_secret": SECRET,
        }
        self.described["scope"] = "openid"
        self._write_files(folder)
        with open(folder / "log", "a") as log:
            self.process = subprocess.Popen(
                [GLEWLWYD / "bin/glewlwyd", "-c", folder / "conf"], stdout=log, stderr=log
            )
        self.admin = None

    def close(self):
        super().close()
        self.front.shutdown()
        self.front.server_close()

    def ask(self, method, path, fields=None, cookie=None):
        with (
            self.front.turn,
            contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)) as link,
        ):
            headers = {"Content-Type": "application/json", "Cookie": self.admin if cookie is None else cookie}
            link.request(method, path, None if fields is None else json.dumps(fields), headers)
            answer = link.getresponse()
            body = answer.read()
        assert answer.status < 400, (path, answer.status, body)
        return answer.headers, body

    def log_in(self, name):
        headers, _ = self.ask("POST", "/api/auth/", {"username": name, "password": PASSWORD}, "")
        return headers["Set-Cookie"].split(";")[0]

    def _cookie_of(self, name, *groups):
        """That of a new person's browser, in which they have consented."""
        person = {"username": name, "password": PASSWORD, "scope": ["openid"], "groups": groups}
        self.ask("POST", "/api/user/", person)
        cookie = self.log_in(name)
        self.ask("PUT", f"/api/auth/grant/{CLIENT}/", {"scope": "openid"}, cookie)
        return cookie

    def visit(self, url, *person):
        page = urlsplit(url)
        return self.ask("GET", f"{page.path}?{page.query}&g_continue", cookie=self._cookie_of(*person))[0][
            "Location"
        ]

    def approve(self, url, code, *person):
        assert "deviceComplete" in self.visit(f"{url.split('?')[0]}?code={code}", *person)

    def _write_files(self, folder):
        schema = (GLEWLWYD / "share/doc/glewlwyd/database/init.sqlite3.sql.gz").read_bytes()
        with contextlib.closing(sqlite3.connect(folder / "db")) as database:
            database.executescript("PRAGMA synchronous = OFF;" + gzip.decompress(schema).decode())
        modules = GLEWLWYD / "lib/glewlwyd"
        (folder / "none").mkdir()
        (folder / "conf").write_text(f"""
            port={self.port} bind_address="127.0.0.1" external_url="{self.front.url}"
            login_url="login.html" api_prefix="api" log_mode="console" log_level="INFO" cookie_secure=0
            hash_algorithm="SHA512" admin_scope="g_admin" profile_scope="g_profile"
            database={{type="sqlite3" path="{folder}/db"}}
            user_module_path="{modules}/user" client_module_path="{modules}/client"
            plugin_module_path="{modules}/plugin" user_auth_scheme_module_path="{folder}/none"
            user_middleware_module_path="{folder}/none"
        """)

    def _set_up(self, redirect_uri):
        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        wait_until(listens, what="the provider's start")
        self.admin = self.log_in("admin")
        people = json.loads(self.ask("GET", "/api/mod/user/database")[1])
        people["parameters"]["data-format"]["groups"] = {"multiple": True, "read": True, "write": True}
        self.ask("PUT", "/api/mod/user/database", people)
        self.ask("PUT", "/api/mod/user/database/reset")
        client = {"client_id": CLIENT, "confidential": True, "client_secret": SECRET, "scope": []}
        client |= {"redirect_uri": [redirect_uri], "authorization_type": ["code", "device_authorization"]}
        self.ask("POST", "/api/client/", client | {"token_endpoint_auth_method": ["client_secret_basic"]})

    def register(self, redirect_uri):
        if self.admin:
            self.ask("DELETE", "/api/mod/plugin/oidc")
        else:
            self._set_up(redirect_uri)
        key = subprocess.check_output(["openssl", "genrsa", "2048"], text=True)
        public = subprocess.check_output(["openssl", "pkey", "-pubout"], input=key, text=True)
        claims = {"groups": "groups", "preferred_username": "username"}
        settings = {
            **{
                "iss": self.described["issuer"],
                "jwt-type": "rsa",
                "jwt-key-size": "256",
                "key": key,
                "cert": public,
            },
            **{"access-token-duration": 600, "refresh-token-duration": 3600, "code-duration": 600},
            **dict.fromkeys(["auth-type-code-enabled", "auth-type-device-enabled", "jwks-show"], True),
            **{"pkce-allowed": True, "pkce-required": True},
            **{"device-authorization-expiration": 600, "device-authorization-interval": 1},
            "claims": [
                {"name": name, "user-property": own, "mandatory": True} for name, own in claims.items()
            ],
        }
        self.ask("POST", "/api/mod/plugin/", {"module": "oidc", "name": "oidc", "parameters": settings})


def free_port():
    """It is above the ports that outgoing connections get, so none of those takes it meanwhile."""
    for port in random.sample(range(61500, 65000), 100):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise OSError("no port is free")
