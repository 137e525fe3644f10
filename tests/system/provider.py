"""Debian's Glewlwyd as an OpenID provider on loopback. `./run test` unpacks it."""

import contextlib
import gzip
import http.client
import json
import shutil
import socket
import socketserver
import sqlite3
import subprocess
import threading
from multiprocessing.connection import wait
from pathlib import Path
from urllib.parse import urlsplit

from conftest import wait_until

DEBIAN = Path(__file__).parents[2] / "build/debian"
CLIENT, SECRET, PASSWORD = "microtome", "0f3a9c-secret", "password"
PORTS = iter(range(61500, 65000))
MEDIA_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript", "json": "application/json"}


class Front(socketserver.ThreadingTCPServer):
    """Relays connections to a port. While it is `down` it drops new ones, and lets the others finish."""

    daemon_threads, request_queue_size, down = True, 128, False

    def __init__(self):
        super().__init__(("127.0.0.1", 0), None)
        self.url, self.target = f"http://localhost:{self.server_address[1]}", free_port()
        # Glewlwyd on SQLite fails requests that overlap, and shows people whose change is half made.
        self.turn = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request, client_address):
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", self.target)) as far,
            contextlib.ExitStack() as held,
        ):
            other_end = {} if self.down else {request: far, far: request}
            speaker = far
            while other_end:
                source = wait(other_end)[0]
                if not (data := source.recv(65536)):
                    return
                if source is far:
                    held.close()
                elif speaker is far:
                    held.enter_context(self.turn)
                speaker = source
                other_end[source].sendall(data)


class Provider:
    """It has the host name `localhost`, so a browser takes it for another site than the gateway."""

    def __init__(self, folder, redirect_uris):
        self.folder, self.front = folder, Front()
        self.port, self.issuer = self.front.target, f"{self.front.url}/api/oidc"
        self._write_files()
        self._start()
        try:
            self.admin = self.log_in("admin")
            self._configure(redirect_uris)
        except BaseException:
            self.close()
            raise

    def _start(self):
        with open(self.folder / "log", "a") as log:
            command = [DEBIAN / "glewlwyd/usr/bin/glewlwyd", "-c", self.folder / "conf"]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        wait_until(listens, what="the provider's start")

    def close(self):
        self.process.kill()
        self.process.wait()
        self.front.shutdown()
        self.front.server_close()

    @contextlib.contextmanager
    def outage(self):
        """A kill could lose a refresh token that was on its way."""
        self.front.down = True
        try:
            yield
        finally:
            self.front.down = False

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

    def add_person(self, name, *groups):
        """Returns the cookie of their browser, in which they have consented."""
        self.ask("POST", "/api/user/", {"username": name, "password": PASSWORD})
        self.change_person(name, *groups)
        cookie = self.log_in(name)
        self.ask("PUT", f"/api/auth/grant/{CLIENT}/", {"scope": "openid"}, cookie)
        return cookie

    def change_person(self, name, *groups, enabled=True):
        person = {"scope": ["openid"], "groups": groups, "enabled": enabled}
        self.ask("PUT", f"/api/user/{name}", person)

    def visit(self, url, cookie):
        """Where the provider sends a browser that is logged in."""
        page = urlsplit(url)
        return self.ask("GET", f"{page.path}?{page.query}&g_continue", cookie=cookie)[0]["Location"]

    def _write_files(self):
        pages = self.folder / "pages"
        shutil.copytree(DEBIAN / "glewlwyd-common/usr/share/glewlwyd/webapp", pages, symlinks=True)
        for link in list(filter(Path.is_symlink, pages.rglob("*"))):  # They lead to other packages' files.
            installed = Path("/usr/share", *link.readlink().parts[3:])
            link.unlink()
            if installed.is_file():
                shutil.copy(installed, link)
        shutil.copy(next(DEBIAN.glob("glewlwyd*/usr/share/glewlwyd/templates/config.json")), pages)
        schema = (DEBIAN / "glewlwyd/usr/share/doc/glewlwyd/database/init.sqlite3.sql.gz").read_bytes()
        with contextlib.closing(sqlite3.connect(self.folder / "db")) as database:
            database.executescript("PRAGMA synchronous = OFF;" + gzip.decompress(schema).decode())
        modules = DEBIAN / "glewlwyd/usr/lib/glewlwyd"
        types = ",".join(f'{{extension=".{end}" mime_type="{name}"}}' for end, name in MEDIA_TYPES.items())
        (self.folder / "none").mkdir()
        (self.folder / "conf").write_text(f"""
            port={self.port} bind_address="127.0.0.1" external_url="{self.front.url}"
            login_url="login.html" api_prefix="api" static_files_path="{pages}/" static_files_mime_types=({types})
            log_mode="console" log_level="INFO" cookie_secure=0 hash_algorithm="SHA512"
            admin_scope="g_admin" profile_scope="g_profile" database={{type="sqlite3" path="{self.folder}/db"}}
            user_module_path="{modules}/user" client_module_path="{modules}/client"
            plugin_module_path="{modules}/plugin" user_auth_scheme_module_path="{self.folder}/none"
            user_middleware_module_path="{self.folder}/none"
        """)

    def _configure(self, redirect_uris):
        people = json.loads(self.ask("GET", "/api/mod/user/database")[1])
        people["parameters"]["data-format"]["groups"] = {"multiple": True, "read": True, "write": True}
        self.ask("PUT", "/api/mod/user/database", people)
        self.ask("PUT", "/api/mod/user/database/reset")
        key = subprocess.check_output(["openssl", "genrsa", "2048"], text=True)
        public = subprocess.check_output(["openssl", "pkey", "-pubout"], input=key, text=True)
        claims = {"groups": "groups", "preferred_username": "username"}
        settings = {
            **{"iss": self.issuer, "jwt-type": "rsa", "jwt-key-size": "256", "key": key, "cert": public},
            **{"access-token-duration": 600, "refresh-token-duration": 3600, "code-duration": 600},
            **dict.fromkeys(["auth-type-code-enabled", "auth-type-refresh-enabled", "jwks-show"], True),
            **{"pkce-allowed": True, "pkce-required": True, "refresh-token-one-use": "always"},
            "claims": [
                {"name": name, "user-property": own, "mandatory": True} for name, own in claims.items()
            ],
        }
        self.ask("POST", "/api/mod/plugin/", {"module": "oidc", "name": "oidc", "parameters": settings})
        client = {"client_id": CLIENT, "confidential": True, "client_secret": SECRET, "scope": []}
        client |= {"redirect_uri": redirect_uris, "authorization_type": ["code", "refresh_token"]}
        self.ask("POST", "/api/client/", client | {"token_endpoint_auth_method": ["client_secret_basic"]})


def free_port():
    """It is above the ports that outgoing connections get, so none of those takes it meanwhile."""
    for port in PORTS:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
