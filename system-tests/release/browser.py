"""Headless Chromium, driven through the DevTools protocol on a pipe."""

import base64
import json
import os
import select
import shutil
import signal
import subprocess
import tempfile

from harness.support import TestFailure, check_condition, wait_until

TIMEOUT_SECONDS = 120
FLAGS = (
    "--headless --disable-gpu --disable-quic --disable-dev-shm-usage --no-first-run --disable-sync "
    "--disable-background-networking --disable-component-update --no-proxy-server "
    "--hide-scrollbars --remote-debugging-pipe"
).split()


class Browser:
    """One page. `requested_urls` and `errors` are those since the last open_page."""

    def __init__(self):
        executable = shutil.which("chromium")
        check_condition(executable, "chromium is not on PATH (Debian: apt-get install chromium)")
        self.requested_urls = []
        self.errors = []
        self._profile = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        flags = [*FLAGS, f"--user-data-dir={self._profile.name}"]
        if os.geteuid() == 0:
            flags.append("--no-sandbox")  # Chromium refuses to start as root with its sandbox.
        # Chromium reads commands from descriptor 3, and writes to descriptor 4.
        self._process = subprocess.Popen(
            [
                "sh",
                "-c",
                'exec "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1',
                "sh",
                executable,
                *flags,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )
        self._unparsed_bytes = b""
        self._command_id = 0
        self._session = {}

    def __enter__(self):
        target = self._call("Target.createTarget", url="about:blank")
        self._session = self._call("Target.attachToTarget", flatten=True, **target)
        self._call("Network.enable")
        self._call("Runtime.enable")
        return self

    def __exit__(self, *_):
        os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()
        self._profile.cleanup()

    def open_page(self, url, width=1440, height=900):
        self._call("Page.navigate", url="about:blank")
        self._call(
            "Emulation.setDeviceMetricsOverride",
            width=width,
            height=height,
            deviceScaleFactor=1,
            mobile=False,
        )
        self.requested_urls.clear()
        self.errors.clear()
        self._call("Page.navigate", url=url)

    def evaluate_script(self, expression):
        response = self._call("Runtime.evaluate", expression=expression, returnByValue=True)
        check_condition("exceptionDetails" not in response, f"{expression} failed: {response}")
        return response["result"].get("value")

    def list_texts(self, selector):
        elements = f"[...document.querySelectorAll({json.dumps(selector)})]"
        return self.evaluate_script(f"{elements}.map((element) => element.textContent)")

    def wait_for_texts(self, selector, accept_texts=bool):
        """Returns the texts of the elements that match selector, once accept_texts is true."""
        texts = []

        def poll_texts():
            texts[:] = self.list_texts(selector)
            return accept_texts(texts)

        try:
            wait_until(f"'{selector}' has the expected texts", poll_texts, TIMEOUT_SECONDS)
        except TestFailure as failure:
            page = self.evaluate_script("document.body.innerText")
            raise TestFailure(f"{failure} texts={texts} errors={self.errors}\n{page}") from None
        return texts

    def save_screenshot(self, path):
        height = self.evaluate_script("document.body.offsetHeight")
        clip = {"x": 0, "y": 0, "width": self.evaluate_script("innerWidth"), "height": height}
        image = self._call(
            "Page.captureScreenshot", captureBeyondViewport=True, clip={**clip, "scale": 1}
        )
        path.write_bytes(base64.b64decode(image["data"]))

    def _call(self, method, **parameters):
        self._command_id += 1
        command = {"id": self._command_id, "method": method, "params": parameters, **self._session}
        self._process.stdin.write(json.dumps(command).encode() + b"\0")
        while (message := self._read_message()).get("id") != self._command_id:
            if message.get("method") == "Network.requestWillBeSent":
                self.requested_urls.append(message["params"]["request"]["url"])
            elif message.get("method") == "Runtime.exceptionThrown":
                self.errors.append(message["params"]["exceptionDetails"])
        check_condition("result" in message, f"{method} failed: {message}")
        return message["result"]

    def _read_message(self):
        while b"\0" not in self._unparsed_bytes:
            readable, _, _ = select.select([self._process.stdout], [], [], TIMEOUT_SECONDS)
            chunk = readable and self._process.stdout.read(1 << 20)
            check_condition(chunk, f"Chromium does not answer: exit_status={self._process.poll()}")
            self._unparsed_bytes += chunk
        message, self._unparsed_bytes = self._unparsed_bytes.split(b"\0", 1)
        return json.loads(message)
