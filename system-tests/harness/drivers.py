"""Starts the programs in cases/drivers, with the tools that tools.sh installs."""

import os
import subprocess
import sys
from pathlib import Path

from harness.support import ROOT_DIRECTORY, check_condition, log_event

DRIVER_DIRECTORY = ROOT_DIRECTORY / "system-tests" / "cases" / "drivers"
JAVA_OPTIONS = ["-Xmx1500m", "-Xms32m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
# Cases in different PID namespaces would share a file in /tmp/hsperfdata, and warn on their output.
JAVA_OPTIONS += ["-XX:-UsePerfData"]
JAVA_OPTIONS += ["--enable-native-access=ALL-UNNAMED"]
JAVA_OPTIONS += ["-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"]


class Driver(subprocess.Popen):
    """A process that exchanges lines on its standard input and output."""

    def __init__(self, *command, **options):
        pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
        super().__init__(list(map(str, command)), text=True, **(pipes | options))

    def write_line(self, line=""):
        print(line, file=self.stdin, flush=True)

    def read_line(self):
        line = self.stdout.readline()
        check_condition(line, f"The output has ended: command={self.args[-4:]}")
        return line.strip()

    def read_remaining_lines(self, timeout_seconds):
        """Closes the input, and waits for the exit."""
        return self.communicate(timeout=timeout_seconds)[0].splitlines()


def start_java(program, *arguments, class_path_variable="KAFKA_CLASS_PATH"):
    """program is a file in cases/drivers, or the name of a class."""
    return Driver(
        f"{os.environ['JAVA_HOME']}/bin/java",
        *JAVA_OPTIONS,
        f"--class-path={os.environ[class_path_variable]}",
        DRIVER_DIRECTORY / program if program.endswith(".java") else program,
        *arguments,
    )


def start_client_library(program, *arguments):
    return start_java(program, *arguments, class_path_variable="CLIENT_CLASS_PATH")


def start_kafkajs(program, *arguments, **options):
    return Driver("node", DRIVER_DIRECTORY / program, *arguments, **options)


def start_python(program, *arguments, interpreter=sys.executable):
    return Driver(interpreter, "-I", DRIVER_DIRECTORY / program, *arguments)


def build_go_program(cluster, program):
    """Returns the executable. Sarama comes from Debian's sources."""
    path = cluster.directory / Path(program).stem
    environment = os.environ | {"GOPATH": "/usr/share/gocode", "GO111MODULE": "off"}
    command = ["go", "build", "-o", path, DRIVER_DIRECTORY / program]
    subprocess.run(command, env=environment, check=True)
    return path


class JavaAdmin:
    """Kafka's Java admin client at its defaults. AdminDriver.java has the commands."""

    def __init__(self, cluster):
        self.driver = start_java("AdminDriver.java", cluster.get_bootstrap())

    def try_command(self, command):
        """Returns the result, or None after an exception."""
        self.driver.write_line(command)
        status, _, result = self.driver.read_line().partition(" ")
        if status == "ok":
            return result
        log_event(f"admin client: {command}: {result}")
        return None

    def run_command(self, command):
        """Retries, because the client can select a paused node that Metadata still lists."""
        for _ in range(3):
            if result := self.try_command(command):
                break
        check_condition(result, f"The admin client has failed 3 times: command={command}")
        return result
