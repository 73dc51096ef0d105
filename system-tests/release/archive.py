"""The release archive, unpacked outside the checkout and used without a JDK."""

import contextlib
import re
import shutil
import subprocess
from pathlib import Path

from harness.support import check_condition, log_event

from .installation import ADMIN_PORT_OFFSET, PEER_PORT_OFFSET, Installation

ROOT = Path(__file__).resolve().parents[2]
BASE_PORT = 26000
REQUIRED_PROGRAMS = ("bash", "readlink", "setsid")


def unpack_archive(archive, directory):
    """Returns the root of the installation, whose path has a space."""
    if not archive:
        log_event("creating the archive")
        command = [ROOT / "packaging/create-archive", directory]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True)
        check_condition(result.returncode == 0, f"create-archive exited with {result.returncode}")
        archive = result.stdout.strip()
    root = directory / "opt/flotilla release"
    root.mkdir(parents=True)
    subprocess.run(["tar", "-xf", archive, "-C", root, "--strip-components=1"], check=True)
    return root


def create_environment(root, directory):
    """PATH has a link to the launcher, and only the programs that docs/installation.md names."""
    bin_directory = directory / "bin"
    bin_directory.mkdir()
    (bin_directory / "flotilla").symlink_to(root / "bin/flotilla")
    for program in REQUIRED_PROGRAMS:
        (bin_directory / program).symlink_to(shutil.which(program))
    # The optimizing compilers and default heaps of several JVMs would take most of a small machine.
    java_options = "-XX:TieredStopAtLevel=1 -Xms256m -Xmx256m"
    return {"PATH": str(bin_directory), "FLOTILLA_JAVA_OPTIONS": java_options}


@contextlib.contextmanager
def install_archive(arguments):
    """Yields an Installation and the root of arguments.archive, by default a new archive."""
    directory = arguments.directory
    root = unpack_archive(arguments.archive, directory)
    environment = create_environment(root, directory)
    with Installation(
        directory / "bin/flotilla", directory, BASE_PORT, environment
    ) as installation:
        yield installation, root


def format_configuration(installation, root, node_id, **overrides):
    """Returns the archive's configuration file, edited for a node on loopback."""
    kafka_port = installation.base_port + node_id - 1
    settings = {
        "node-id": node_id,
        "data-directory": installation.directory / f"data-{node_id}",
        "state-directory": installation.directory / f"state-{node_id}",
        "kafka-port": kafka_port,
        "peer-port": kafka_port + PEER_PORT_OFFSET,
        "admin-port": kafka_port + ADMIN_PORT_OFFSET,
        **overrides,
    }
    text = (root / "etc/server.properties").read_text()
    for key, value in settings.items():
        text = re.sub(f"^#?{key}=.*", f"{key}={value}", text, flags=re.MULTILINE)
    return text
