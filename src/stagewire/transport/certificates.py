"""Mutual TLS 1.3 contexts whose certificates every node derives from the cluster keys."""

import os
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from stagewire.transport.keys import ClusterKeys, derive_key


def create_tls_context(keys: ClusterKeys, *, is_server: bool) -> ssl.SSLContext:
    """Return a context that presents the primary key's certificate and trusts only those of `keys`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # Some systems prefer P-384, which blocks the event loop five times as long. Python 3.11.2 cannot select X25519.
    context.set_ecdh_curve("prime256v1")
    context.check_hostname = False  # The certificate identifies the cluster. The hello identifies the node.
    context.verify_mode = ssl.CERT_REQUIRED
    if is_server:
        context.num_tickets = 0
    credentials = [_derive_credentials(key) for key in keys.accepted_keys]
    context.load_verify_locations(cadata="".join(certificate.decode() for certificate, _ in credentials))
    certificate, private_key = credentials[0]
    with _open_pipe_path(certificate) as certificate_path, _open_pipe_path(private_key) as private_key_path:
        context.load_cert_chain(certificate_path, private_key_path)
    return context


def _derive_credentials(cluster_key: bytes) -> tuple[bytes, bytes]:
    """Return a self-signed certificate and its private key in PEM. Ed25519 makes them identical on every node."""
    private_key = Ed25519PrivateKey.from_private_bytes(derive_key(cluster_key, b"tls private key"))
    common_name = derive_key(cluster_key, b"tls common name")[:16].hex()
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])
    certificate = (
        x509.CertificateBuilder()
        .subject_name(name)
        .issuer_name(name)
        .public_key(private_key.public_key())
        .serial_number(1)
        .not_valid_before(datetime(1960, 1, 1, tzinfo=UTC))  # Valid at any wall clock time.
        .not_valid_after(datetime(9999, 12, 31, tzinfo=UTC))
        .sign(private_key, None)
    )
    return (
        certificate.public_bytes(Encoding.PEM),
        private_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
    )


@contextmanager
def _open_pipe_path(content: bytes) -> Iterator[str]:
    """Yield a path that reads as `content` without touching a disk. The ssl module loads keys from paths only."""
    read_descriptor, write_descriptor = os.pipe()
    try:
        with open(write_descriptor, "wb") as writer:
            writer.write(content)
        yield f"/dev/fd/{read_descriptor}"
    finally:
        os.close(read_descriptor)
