"""The TLS certificate of the HTTP API."""

import ssl
from pathlib import Path

from cryptography import x509

from stagewire.errors import UsageError


class ServerCertificate:
    def __init__(self, certificate_path: Path, key_path: Path) -> None:
        self._certificate_path = certificate_path
        self._key_path = key_path
        self.load_files()

    def load_files(self) -> None:
        """Serve the files' current content on new connections. `UsageError` leaves `ssl_context` unchanged."""
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            context.load_cert_chain(self._certificate_path, self._key_path, password="")  # None would prompt.
            chain = x509.load_pem_x509_certificates(self._certificate_path.read_bytes())
        except (OSError, ValueError) as error:
            reason = "expected a PEM certificate and its unencrypted private key"
            if isinstance(error, OSError) and not isinstance(error, ssl.SSLError):
                reason = str(error.strerror)
            paths = f"--tls-cert {self._certificate_path} and --tls-key {self._key_path}"
            raise UsageError(f"cannot load {paths}: {reason}") from error
        self.ssl_context = context
        self.expires_at = int(min(certificate.not_valid_after_utc for certificate in chain).timestamp())
