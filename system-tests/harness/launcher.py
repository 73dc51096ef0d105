"""Runs a bin/flotilla: its commands, and its servers."""

import json
import os
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from harness.support import TestFailure

COMMAND_TIMEOUT_SECONDS = 300


class CommandFailure(TestFailure):
    """A command has ended with an unexpected exit status."""


class Launcher:
    """command is the path of the launcher, optionally after a prefix such as that of nsenter."""

    def __init__(
        self,
        *command: str | Path,
        directory: Path | None = None,
        environment: Mapping[str, str] = os.environ,
        timeout_seconds: float | None = COMMAND_TIMEOUT_SECONDS,
    ) -> None:
        self._command = command
        self._directory = directory
        self._timeout_seconds = timeout_seconds
        self.environment = dict(environment)

    def start_command(self, *arguments: object, **options: Any) -> subprocess.Popen[str]:
        """options go to Popen."""
        command = [*self._command, *map(str, arguments)]
        return subprocess.Popen(command, **self._get_process_options(), **options)

    def run_command(self, *arguments: object, input_text: str = "", exit_status: int = 0) -> str:
        """Returns the standard output, or the standard error if exit_status is not 0."""
        result = subprocess.run(
            [*self._command, *map(str, arguments)],
            input=input_text,
            capture_output=True,
            timeout=self._timeout_seconds,
            **self._get_process_options(),
        )
        if result.returncode != exit_status:
            raise CommandFailure(
                f"'flotilla {' '.join(map(str, arguments))}' exited with {result.returncode},"
                f" expected {exit_status}:\n{result.stdout}{result.stderr}"
            )
        return result.stderr if exit_status else result.stdout

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def start_server(
        self, flags: Mapping[str, object], log_path: Path, stderr: Any = None
    ) -> subprocess.Popen[str]:
        """Omits the flags whose value is None, and appends the output to log_path."""
        arguments = [f"--{name}={value}" for name, value in flags.items() if value is not None]
        with log_path.open("a") as log:
            return self.start_command("server", *arguments, stdout=log, stderr=stderr or log)

    def _get_process_options(self) -> dict[str, Any]:
        return {"cwd": self._directory, "env": self.environment, "text": True}
