"""The viewer's page in a headless browser: Chromium, or Firefox if MICROTOME_BROWSER says `firefox`."""

import base64
import io
import os
import shutil
import tempfile
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import numpy as np
from conftest import wait_until
from PIL import Image
from selenium import webdriver
from selenium.webdriver.chrome.service import Service as ChromiumService
from selenium.webdriver.common.by import By
from selenium.webdriver.firefox.service import Service as FirefoxService
from selenium.webdriver.remote.command import Command
from web import query

PANES = ("axial", "coronal", "sagittal", "oblique")
GECKODRIVER = os.environ.get("MICROTOME_GECKODRIVER") or shutil.which("geckodriver")
SHIFT, CTRL = 8, 2


class Page:
    def record_frames(self, gateway):
        """From the next `show` on, this tab's frames have the CRC-32 of their merged pixels."""
        self.get(f"{gateway.url}icon.svg")
        self.execute_script("sessionStorage.checksums = ''")

    def watch_frames(self):
        self.execute_script("window.seen = []; addEventListener('frame', (event) => seen.push(event.detail))")

    def frames(self):
        """Those drawn since `watch_frames` or the last call."""
        return self.execute_script("return seen.splice(0)")

    def show(self, gateway, scan, **link):
        self.get("about:blank")
        self.get(f"{gateway.url}#{query(token=gateway.token, scan=scan, **link)}")
        self.settle()

    def by_id(self, name):
        return self.find_element(By.ID, name)

    def text(self, name):
        return self.by_id(name).text

    def states(self):
        script = (
            "return [...document.querySelectorAll('.pane:not([hidden])')].map(pane => pane.dataset.state)"
        )
        return set(self.execute_script(script))

    def settle(self, state="current"):
        """Waits until the input so far has been drawn, and every pane is in `state`."""
        self.execute_async_script("requestAnimationFrame(() => requestAnimationFrame(arguments[0]))")
        wait_until(lambda: self.states() == {state}, what=f"every pane being {state}")

    def label(self, pane):
        return self.find_element(By.CSS_SELECTOR, f"#{pane} canvas").get_attribute("aria-label")

    def picture(self, pane):
        """What the pane shows, as rows of RGB."""
        url = self.execute_script(
            "return document.querySelector(arguments[0]).toDataURL()", f"#{pane} canvas"
        )
        return np.array(Image.open(io.BytesIO(base64.b64decode(url.split(",")[1]))).convert("RGB"))

    def mouse(self, kind, pane, x, y, **fields):
        """Real input, at a place counted from the pane's top left corner."""
        box = self.by_id(pane).rect
        self.dispatch_mouse(kind, box["x"] + x, box["y"] + y, **fields)

    def drag(self, pane, start, end, button="left", modifiers=0):
        held = {"button": button, "modifiers": modifiers, "clickCount": 1}
        self.mouse("mouseMoved", pane, *start)
        self.mouse("mousePressed", pane, *start, **held)
        self.mouse("mouseMoved", pane, *end, **held)
        self.mouse("mouseReleased", pane, *end, **held)
        self.settle()

    def press(self, keys):
        webdriver.ActionChains(self).send_keys(keys).perform()
        self.settle()

    def link(self):
        """The view, as the address bar holds it after Copy link."""
        self.execute_script("document.getElementById('copy-link').click()")
        return {key: values[0] for key, values in parse_qs(urlsplit(self.current_url).fragment).items()}


class Chromium(Page, webdriver.Chrome):
    def __init__(self, width=1400, height=900, density=1):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.accept_insecure_certs = True
        flags = ["headless", "disable-gpu", "disable-quic", "disable-background-networking", "disable-sync"]
        flags += ["enable-unsafe-swiftshader"]  # Neuroglancer needs WebGL.
        flags += ["disable-component-update", "disable-dev-shm-usage", "no-first-run"]
        for flag in flags + (["no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(f"--{flag}")
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        super().__init__(service=ChromiumService(shutil.which("chromedriver")), options=options)
        self.screen = {"width": width, "height": height, "deviceScaleFactor": density, "mobile": False}
        self.set_window_size(width, height + 200)
        self.resize()

    def resize(self):
        """Gives the current tab exactly the size asked for."""
        self.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", self.screen)

    def dispatch_mouse(self, kind, x, y, **fields):
        self.execute_cdp_cmd("Input.dispatchMouseEvent", {"type": kind, "x": x, "y": y, **fields})

    def touch(self, starts, ends):
        """Puts fingers down, moves them and lifts them."""
        for kind, places in ("touchStart", starts), ("touchMove", ends), ("touchEnd", []):
            points = [{"x": x, "y": y, "id": finger} for finger, (x, y) in enumerate(places)]
            self.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})

    def downloads(self, folder):
        """Returns the folder to which files are saved from now on."""
        self.execute_cdp_cmd(
            "Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(folder)}
        )
        return folder

    def errors(self):
        """Apart from the network's, which are logged as the worker's when its WebSocket meets them."""
        log = self.get_log("browser")
        return [
            each
            for each in log
            if each["source"] != "network" and "WebSocket connection to" not in each["message"]
        ]


class Firefox(Page, webdriver.Firefox):
    def __init__(self, width=1400, height=900, density=1):
        self.folder = tempfile.TemporaryDirectory()
        options = webdriver.FirefoxOptions()
        options.binary_location = shutil.which("firefox-esr")
        options.add_argument("-headless")
        options.set_preference("layout.css.devPixelsPerPx", str(density))
        options.set_preference("browser.download.folderList", 2)
        options.set_preference("browser.download.dir", self.folder.name)
        options.set_preference("browser.download.alwaysOpenPanel", False)
        super().__init__(service=FirefoxService(GECKODRIVER, log_path=os.devnull), options=options)
        self.screen = {"width": width, "height": height}
        self.resize()

    def quit(self):
        super().quit()
        self.folder.cleanup()

    def resize(self):
        across, down = self.execute_script("return [outerWidth - innerWidth, outerHeight - innerHeight]")
        self.set_window_size(self.screen["width"] + across, self.screen["height"] + down)

    def _act(self, *sources):
        self.execute(Command.W3C_ACTIONS, {"actions": sources})

    def dispatch_mouse(self, kind, x, y, button="left", modifiers=0, **fields):
        keys = [key for bit, key in ((SHIFT, "\ue008"), (CTRL, "\ue009")) if modifiers & bit]
        place = {"x": round(x), "y": round(y)}
        number = ["left", "middle", "right"].index(button)
        source, action = {
            "mouseMoved": ("pointer", {"type": "pointerMove", **place}),
            "mousePressed": ("pointer", {"type": "pointerDown", "button": number}),
            "mouseReleased": ("pointer", {"type": "pointerUp", "button": number}),
            "mouseWheel": ("wheel", {"type": "scroll", **place, **fields}),
        }[kind]
        for key in keys:
            self._act({"type": "key", "id": "key", "actions": [{"type": "keyDown", "value": key}]})
        self._act({"type": source, "id": source, "actions": [action]})
        for key in keys:
            self._act({"type": "key", "id": "key", "actions": [{"type": "keyUp", "value": key}]})

    def touch(self, starts, ends):
        def finger(number, places):
            start, end = ({"type": "pointerMove", "x": round(x), "y": round(y)} for x, y in places)
            actions = [start, {"type": "pointerDown", "button": 0}, end, {"type": "pointerUp", "button": 0}]
            kind = {"pointerType": "touch"}
            return {"type": "pointer", "id": f"finger{number}", "parameters": kind, "actions": actions}

        self._act(*(finger(*each) for each in enumerate(zip(starts, ends, strict=True))))

    def downloads(self, _folder):
        return Path(self.folder.name)

    def errors(self):
        return []  # geckodriver has no log.


Browser = Firefox if os.environ.get("MICROTOME_BROWSER") == "firefox" else Chromium


def watched_browser():
    """The body of a fixture that fails if the page has logged an error."""
    with Browser() as browser:
        yield browser
        errors = browser.errors()
        assert not errors, errors
