"""A self-signed certificate for HTTPS tests."""

import datetime

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def write_certificate(path, lifetime_s=100 * 24 * 3600):
    """Write a new certificate for `localhost`, followed by its private key."""
    key = ec.generate_private_key(ec.SECP256R1())  # Chromium does not accept Ed25519.
    name = x509.Name.from_rfc4514_string("CN=localhost")
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    expires_at = now + datetime.timedelta(seconds=lifetime_s)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, expires_at)
    builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName("localhost")]), critical=False)
    key_bytes = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    path.write_bytes(builder.sign(key, SHA256()).public_bytes(Encoding.PEM) + key_bytes)
