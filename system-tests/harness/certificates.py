"""Certificates that openssl signs, in the TLS directory of a case."""

import subprocess
import time

NEW_KEY_FLAGS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
AUTHORITY_EXTENSIONS = "basicConstraints=critical,CA:TRUE\nkeyUsage=keyCertSign"
AUTHORITY_CONFIGURATION = """[ca]
default_ca=authority
[authority]
database=index
new_certs_dir=.
rand_serial=yes
default_md=sha256
policy=policy
[policy]
organizationalUnitName=supplied
commonName=supplied
"""


def run_openssl(cluster, command):
    subprocess.run(
        ["openssl", *command.split()], cwd=cluster.tls_directory, check=True, capture_output=True
    )


def create_authority(cluster, name, common_name=None):
    files = f"-keyout {name}.key -out {name}.crt"
    run_openssl(cluster, f"req -x509 {NEW_KEY_FLAGS} {files} -subj /CN={common_name or name}")


def sign_certificate(cluster, authority, name, subject, serial_number, extensions=""):
    """Signs a certificate request with openssl, so that the holder's key is its own."""
    (cluster.tls_directory / "extensions.cnf").write_text(extensions or "keyUsage=digitalSignature")
    run_openssl(cluster, f"req {NEW_KEY_FLAGS} -keyout {name}.key -out {name}.csr -subj {subject}")
    run_openssl(
        cluster,
        f"x509 -req -in {name}.csr -CA {authority}.crt -CAkey {authority}.key -days 20"
        f" -set_serial 0x{serial_number} -extfile extensions.cnf -out {name}.crt",
    )


def concatenate_files(cluster, output_name, *input_names):
    directory = cluster.tls_directory
    text = "".join((directory / name).read_text() for name in input_names)
    (directory / output_name).write_text(text)


def get_certificate_status(cluster, name):
    """Returns the HTTP status of a request with the certificate name."""
    return cluster.nodes[1].call_admin("/v1/users", None, 30, cluster.create_tls_context(name))[0]


def issue_operator_certificate(directory, name, expiry_time, start_time=None):
    """Uses openssl, because `flotilla tls issue` takes whole days."""
    start, end = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(t)) for t in (start_time, expiry_time))
    (directory / "ca.cnf").write_text(AUTHORITY_CONFIGURATION)
    (directory / "index").touch()
    for command in (
        f"req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key"
        f" -out {name}.csr -subj /OU=flotilla-operator/CN={name}",
        f"ca -batch -notext -config ca.cnf -cert ca.crt -keyfile ca.key -in {name}.csr"
        f" -out {name}.crt -startdate {start} -enddate {end}",
    ):
        subprocess.run(["openssl", *command.split()], cwd=directory, check=True)
