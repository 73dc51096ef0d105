"""A SeaweedFS S3 server on the loopback address, with one bucket."""

import json
import os
import random
import signal
import subprocess
from pathlib import Path

from harness.support import wait_until

HOST = "127.0.0.1"
BUCKET = "backups"
REGION = "us-east-1"
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
SERVICES = ("s3", "master", "volume", "filer")


def list_socket_paths(base_port: int) -> list[Path]:
    """SeaweedFS always creates these, so servers in different namespaces need different ports."""
    return [
        Path(f"/tmp/seaweedfs-{service}-grpc-{base_port + len(SERVICES) + index}.sock")
        for index, service in enumerate(SERVICES)
    ]


def select_base_port() -> int:
    """For a private network namespace, in which all ports are free."""
    ports = [port for port in range(24000, 24800, 8) if not list_socket_paths(port)[0].exists()]
    return random.SystemRandom().choice(ports)


class S3Server:
    """Uses 8 ports from base_port, and sets the AWS variables of this process and its children."""

    def __init__(self, executable: Path | str, directory: Path, base_port: int) -> None:
        self._directory, self._base_port = directory, base_port
        self.endpoint = f"http://{HOST}:{base_port}"
        directory.mkdir()
        identity = {
            "name": "test",
            "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
            "actions": ["Admin", "Read", "Write", "List"],
        }
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self._command = [str(executable), "-logtostderr", "server", "-dir=."]
        self._command += ["-s3", "-s3.config=s3.json"]
        self._command += [f"-ip={HOST}", "-master.telemetry=false", "-s3.port.iceberg=0"]
        self._command += ["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]
        self._command += ["-volume.max=100", "-master.electionTimeout=1s"]
        for index, service in enumerate(SERVICES):
            self._command.append(f"-{service}.port={base_port + index}")
            self._command.append(f"-{service}.port.grpc={base_port + len(SERVICES) + index}")
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(
            AWS_ENDPOINT_URL=self.endpoint,
            AWS_REGION=REGION,
            AWS_ACCESS_KEY_ID=ACCESS_KEY,
            AWS_SECRET_ACCESS_KEY=SECRET_KEY,
            AWS_EC2_METADATA_DISABLED="true",
            AWS_CONFIG_FILE=os.devnull,
            AWS_SHARED_CREDENTIALS_FILE=os.devnull,
        )
        self.start_server()

    def __enter__(self) -> "S3Server":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_server()
        for path in list_socket_paths(self._base_port):
            path.unlink(missing_ok=True)

    def start_server(self) -> None:
        """Returns at once."""
        with (self._directory / "server.log").open("a") as log:
            self._process = subprocess.Popen(
                self._command, cwd=self._directory, env={}, stdout=log, stderr=log
            )

    def create_bucket(self) -> None:
        wait_until("the bucket exists", lambda: self._send_request("PUT").returncode == 0, 120)
        self.wait_for_write()

    def wait_for_write(self) -> None:
        """A new server delays its second write by about 20 s, until it has created its volumes."""
        wait_until(
            "the server stores an object",
            lambda: self._send_request("PUT", "ready", bytes(1 << 20)).returncode == 0,
            120,
        )

    def signal_server(self, signal_number: signal.Signals) -> None:
        self._process.send_signal(signal_number)

    def kill_server(self) -> None:
        self._process.kill()
        self._process.wait()

    def has_object(self, key: str) -> bool:
        return self._send_request("GET", key, flags=("--range", "0-0")).returncode == 0

    def call_server(self, method: str, key: str, body: bytes | None = None) -> bytes:
        result = self._send_request(method, key, body)
        result.check_returncode()
        return result.stdout

    def _send_request(
        self, method: str, key: str = "", body: bytes | None = None, flags: tuple[str, ...] = ()
    ) -> subprocess.CompletedProcess[bytes]:
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "20", *flags]
        command += ["--aws-sigv4", f"aws:amz:{REGION}:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--request", method]
        command += [] if body is None else ["--data-binary", "@-"]
        command.append(f"{self.endpoint}/{BUCKET}/{key}".rstrip("/"))
        return subprocess.run(command, input=body, capture_output=True)
