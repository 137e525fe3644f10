"""Signs on through a gateway by the device flow, so the browser may be on any machine."""

import json
import os
import sys
import time
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from microtome._http import Http, Request, not_a_gateway
from microtome.errors import DeniedError, UnavailableError

_SLOWER_BY_S = 5  # RFC 8628, 3.5.

_File = str | os.PathLike[str]


def _post(gateway: str, ca_file: _File | None, request: Request) -> dict[str, Any]:
    """A code works once, and a new `Http` repeats no request that is slow."""
    http = Http(gateway, None if ca_file is None else os.fspath(ca_file))
    body = http.get(replace(request, in_body=True))[1]
    try:
        return dict(json.loads(bytes(body)))
    except (ValueError, TypeError):
        raise not_a_gateway() from None


def _show(url: str, code: str) -> None:
    sys.stderr.write(f"In a browser on any machine, open\n{url}\nand give the code {code}\n")


def login(gateway: str, *, ca_file: _File | None = None, show: Callable[[str, str], object] = _show) -> str:
    """Signs on with your organisation's account, and returns a token for `connect`.

    `show` is given the address of the provider's page, and the code to enter there. It waits until you have.
    """

    def take(**step: str) -> dict[str, Any]:
        return _post(gateway, ca_file, Request.of("", "/v1/sign-on", step))

    attempt = take(step="device")
    interval_s, deadline = attempt["interval_s"], time.monotonic() + attempt["expires_s"]
    show(attempt["url"], attempt["user_code"])
    outage = None
    while time.monotonic() < deadline:
        time.sleep(interval_s)
        try:
            answer, outage = take(step="poll", device_code=attempt["device_code"]), None
        except UnavailableError as error:
            answer, outage = {"slow_down": True}, error
        if "token" in answer:
            return str(answer["token"])
        interval_s += _SLOWER_BY_S * answer["slow_down"]
    raise outage or DeniedError("nobody signed on before the code expired")


def logout(gateway: str, token: str, *, ca_file: _File | None = None) -> bool:
    """Ends the session. It returns False, and does nothing, for a token that is not from `login`."""
    return bool(_post(gateway, ca_file, Request(path="/v1/sign-out", token=token))["ended"])
