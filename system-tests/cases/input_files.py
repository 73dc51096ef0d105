"""Ordinary files of an operator are read correctly, or refused with their cause."""

import json
import subprocess

from harness.promise import check_equal, check_promise, mark_ci


@mark_ci
def test_append_of_utf16_file(cluster):
    """Windows PowerShell's `>` writes UTF-16. A control run has UTF-8 with a mark and CRLF."""
    cluster.initialize(1, 1)
    cluster.create_topic("auth")
    lines = ["auth-1,Müller,12.50", "auth-2,Zoë,3.10", "auth-3,Li,7.00"]
    path = cluster.directory / "lines.txt"
    text = "\ufeff" + "".join(f"{line}\r\n" for line in lines)
    path.write_bytes(text.encode("utf-8" if cluster.is_control else "utf-16-le"))
    with path.open("rb") as input_file:
        process = cluster.start_command("append auth", stdin=input_file)
        process.communicate(timeout=60)
    records = json.loads(cluster.run_command("read auth --json"))["records"]
    values = [record.get("value") or record.get("value_base64") for record in records]
    check_equal(values, [] if process.returncode else lines)


@mark_ci
def test_key_before_certificate(cluster):
    """docs/security.md prescribes that order for clients. A control run has the opposite one."""

    def combine_files(name):
        suffixes = ("crt", "key") if cluster.is_control else ("key", "crt")
        path = directory / f"{name}.pem"
        parts = [(directory / f"{name}.{suffix}").read_text() for suffix in suffixes]
        path.write_text("".join(parts))
        return path

    cluster.enable_tls()
    cluster.initialize(1, 1)
    directory, host = cluster.tls_directory, cluster.nodes[1].host
    cluster.run_command(f"tls issue --directory {directory} --user payments")
    node_path = combine_files(host)
    command_lines = [
        f"tls revoke {combine_files('payments')} --yes",
        f"server --check-config --node-id 1 --data-directory {cluster.directory / 'unused'}"
        f" --listen-host {host} --tls-ca {directory}/ca.crt"
        f" --tls-cert {node_path} --tls-key {node_path}",
    ]
    results = [cluster.try_command(command_line) for command_line in command_lines]
    check_equal([result.stderr[-80:] for result in results if result.returncode], [])


@mark_ci
def test_exit_status_of_missing_key(cluster):
    """The unit restarts a node for ever unless it exits with 2. A control run misspells a key."""
    cluster.enable_tls()
    directory, host = cluster.tls_directory, cluster.get_node(1).host
    path = cluster.directory / "server.properties"
    path.write_text(
        f"node-id=1\nlisten-host={host}\ndata-directory={cluster.directory / 'data'}\n"
        f"tls-ca={directory}/ca.crt\ntls-cert={directory}/{host}.crt\n"
        + (f"tls-kye={directory}/{host}.key" if cluster.is_control else f"tls-key={directory}/kye")
    )
    process = cluster.start_command(f"server --config {path}", stdout=subprocess.DEVNULL)
    process.communicate(timeout=60)
    check_equal(f"exit_status={process.returncode}", "exit_status=2")


@mark_ci
def test_source_config_in_latin_1(cluster):
    """Kafka's tools read such a file. In a control run its comment is in UTF-8."""
    cluster.initialize(1, 1)
    path = cluster.directory / "source.properties"
    encoding = "utf-8" if cluster.is_control else "latin-1"
    path.write_bytes("# Zürich\r\nclient.id=mirror\r\n".encode(encoding))
    flags = f"--source {cluster.get_bootstrap()} --source-config {path}"
    result = cluster.try_command(f"mirror {flags} --once")
    is_explained = result.returncode == 0 or path.name in result.stderr
    check_promise(is_explained, "success, or an error that names the file", repr(result.stderr))
