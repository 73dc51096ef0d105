"""A node of a case, with the faults and observations that concern one machine."""

import contextlib
import http.client
import json
import shutil
import signal
import subprocess
import uuid
from pathlib import Path

from harness import network
from harness.node import Node
from harness.support import log_event, wait_until


class Machine(Node):
    def __init__(self, node_id, directory):
        super().__init__(node_id, directory)
        self.directory.mkdir(parents=True)
        self.is_paused = False
        self.tls_context = None

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def is_live(self):
        return self.call_admin("/health/live", timeout_seconds=2)[0] == 200

    def wait_until_live(self):
        self.wait_until_live_or_exited()
        self.check_process()

    def wait_until_live_or_exited(self):
        description = f"node {self.node_id} listens or exits"
        wait_until(description, lambda: not self.is_running() or self.is_live(), 120)

    def stop_process(self, signal_number=signal.SIGTERM):
        """Unlike kill_process, accepts a process that has exited."""
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait(60)
        self.process, self.is_paused = None, False

    def pause_process(self):
        super().pause_process()
        self.is_paused = True
        log_event(f"paused node {self.node_id}")

    def resume_process(self):
        super().resume_process()
        self.is_paused = False
        log_event(f"resumed node {self.node_id}")

    def set_host(self, host):
        self.host = host
        network.assign_host(self.node_id, host)

    def change_boot_id(self):
        """Later starts see a new boot ID and an empty /dev/shm, in a private mount namespace."""
        boot_id = uuid.uuid4()
        directory = self.log_path.with_name(f"boot-{boot_id}")
        (directory / "shm").mkdir(parents=True)
        (directory / "id").write_text(f"{boot_id}\n")
        script = (
            'mount --bind "$0/id" /proc/sys/kernel/random/boot_id'
            ' && mount --bind "$0/shm" /dev/shm && exec "$@"'
        )
        self.command_prefix = ["unshare", "--mount", "sh", "-c", script, directory]

    def erase_directories(self, *names):
        for name in names:
            shutil.rmtree(self.directory / name)

    def list_segment_files(self):
        return sorted(self.data_directory.glob("segments/*.segment"))

    def count_stored_values(self, text, pattern="segments/*.segment"):
        return sum(path.read_bytes().count(text) for path in self.data_directory.glob(pattern))

    def find_log_lines(self, text):
        lines = self.log_path.read_text(errors="replace").splitlines()
        return [line for line in lines if text in line]

    def call_admin(self, path, body=None, timeout_seconds=30, tls_context=None, headers=None):
        """Returns the HTTP status, or 0 without a response, and the body, parsed if it is JSON."""
        address, context = self.get_address("admin"), tls_context or self.tls_context
        if context:
            connection = http.client.HTTPSConnection(
                address, timeout=timeout_seconds, context=context
            )
        else:
            connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
        payload = json.dumps(body).encode() if isinstance(body, dict) else body
        try:
            connection.request("GET" if body is None else "POST", path, payload, headers or {})
            response = connection.getresponse()
            text = response.read().decode()
            is_json = "json" in response.getheader("content-type", "")
            return response.status, json.loads(text) if is_json else text
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def read_metric(self, series):
        """Returns the value of series, or 0 if the node does not report it."""
        lines = self.call_admin("/metrics", timeout_seconds=10)[1].splitlines()
        return next((float(line.split()[1]) for line in lines if line.startswith(series + " ")), 0)

    def inject_delay(self, thread_prefixes, system_calls, delay, file_path=None):
        """Delays those calls of the matching threads until the returned strace process ends.

        With file_path, it delays only the calls that access that file.
        """
        command = ["strace", "--quiet=all", "--output=/dev/null", f"--trace={system_calls}"]
        command += [f"--inject={system_calls}:{delay}"]
        command += [f"--trace-path={file_path}"] if file_path else []
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/comm"):
            with contextlib.suppress(FileNotFoundError):
                if path.read_text().startswith(thread_prefixes):
                    command.append(f"--attach={path.parent.name}")
        return subprocess.Popen(command)

    def delay_wal_syncs(self, delay_ms):
        return self.inject_delay("wal", "fdatasync", f"delay_exit={delay_ms}ms")
