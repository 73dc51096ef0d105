"""The result files of other machines, which `fleet publish` serves."""

import http.client
import shutil
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness.support import wait_until

FILE_PORT = 9700
# Links to the log of a server machine's first node.
SERVER_LOG_LINK = "server.log"
REQUEST_TIMEOUT_SECONDS = 10
WAIT_TIMEOUT_SECONDS = 900


_copy_directory = None


def use_copies(directory):
    """Reads the files of each machine from directory/HOST from now on."""
    global _copy_directory
    _copy_directory = directory


def open_file(host, path):
    if _copy_directory:
        return open(_copy_directory / host / path, "rb")
    return urllib.request.urlopen(f"http://{host}:{FILE_PORT}/{path}", None, REQUEST_TIMEOUT_SECONDS)


def fetch_text(host, path):
    """Returns an empty string if the file does not exist or the machine does not answer."""
    try:
        with open_file(host, path) as response:
            return response.read().decode()
    except (OSError, http.client.HTTPException):
        return ""


def fetch_lines(hosts, path):
    """Returns the complete lines of each machine that answers."""
    texts = map_hosts(lambda host: fetch_text(host, path), hosts)
    return [text.split("\n")[:-1] for text in texts]


def download_file(host, path, destination):
    with open_file(host, path) as response, open(destination, "wb") as output:
        shutil.copyfileobj(response, output, 1 << 20)


def wait_for_text(host, path, expected=""):
    """Returns the contents of the file when it is not empty and contains expected."""

    def find_text():
        text = fetch_text(host, path)
        return text if expected in text else None

    return wait_until(f"{path} of {host} contains '{expected}'", find_text, WAIT_TIMEOUT_SECONDS, 0.5)


def map_hosts(function, hosts, thread_count=32):
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, hosts))
