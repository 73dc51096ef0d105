"""TLS and SCRAM for a run. Without --tls-directory, these functions add nothing."""

import argparse
import secrets
import ssl

from harness.launcher import Launcher
from scenario.runner import create_operator_context, list_operator_flags

LOAD_USER = "payments"
PASSWORD_FILE_NAME = "password"


def create_credentials(arguments: argparse.Namespace) -> None:
    """once: fills --tls-directory, which every machine then needs"""
    node_flags = [f"--node={host}" for host in arguments.servers]
    Launcher(arguments.launcher).run_command("tls", "init", f"--directory={arguments.tls_directory}", *node_flags)
    (arguments.tls_directory / PASSWORD_FILE_NAME).write_text(secrets.token_hex())


def get_server_flags(arguments: argparse.Namespace) -> dict[str, object]:
    if not (directory := arguments.tls_directory):
        return {"insecure": "true"}
    return {
        "tls-ca": directory / "ca.crt",
        "tls-cert": directory / f"{arguments.host}.crt",
        "tls-key": directory / f"{arguments.host}.key",
    }


def list_load_flags(arguments: argparse.Namespace) -> list[str]:
    if not (directory := arguments.tls_directory):
        return []
    return [f"--tls-ca={directory}/ca.crt", f"--user={LOAD_USER}", f"--password-file={directory / PASSWORD_FILE_NAME}"]


def create_tls_context(arguments: argparse.Namespace) -> ssl.SSLContext | None:
    return create_operator_context(arguments.tls_directory) if arguments.tls_directory else None


def create_load_user(arguments: argparse.Namespace, admin_addresses: list[str]) -> None:
    if not (directory := arguments.tls_directory):
        return
    launcher = Launcher(arguments.launcher)
    flags = [f"--admin={','.join(admin_addresses)}", *list_operator_flags(directory)]
    launcher.run_command("user", "create", LOAD_USER, f"--new-password-file={directory / PASSWORD_FILE_NAME}", *flags)
    launcher.run_command("acl", "grant", LOAD_USER, "read,write,manage", "--topic=*", *flags)
