"""An S3 server has a private authority, and offers only P-384. A command that does not trust that authority does not
say so, and one that does trust it cannot connect."""

import os
import socket
import ssl
import subprocess

from bucket import Bucket
from cluster import verdict
from nodes import ROOT, run


def certify(name: str, terms: str = "") -> None:
    words = f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {name}.key -out {name}.pem -subj /CN={name} {terms}"
    subprocess.run(words.split(), cwd=ROOT, check=True, capture_output=True)


certify("private")
certify("other")
SERVER = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
certify("s3", f"{SERVER} -CA private.pem -CAkey private.key")
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(ROOT / "s3.pem", ROOT / "s3.key")
context.set_ecdh_curve("secp384r1")


class SecureBucket(Bucket):
    def get_request(self) -> tuple[socket.socket, object]:
        link, address = self.socket.accept()
        return context.wrap_socket(link, server_side=True, do_handshake_on_connect=False), address


def restore(authority: str) -> str:
    os.environ["SSL_CERT_FILE"] = str(ROOT / f"{authority}.pem")
    return run("restore", "--from", "s3://b/p", "--dir", ROOT / "new", check=False).stderr


port = SecureBucket().server_port
os.environ["AWS_ENDPOINT"] = f"https://127.0.0.1:{port}"
untrusted, trusted = restore("other"), restore("private")
is_clear = "certificate" in untrusted and "SSL_CERT_FILE" in untrusted
verdict(not is_clear or "holds no backup" not in trusted, f"{untrusted}\nand with the authority: {trusted}")
