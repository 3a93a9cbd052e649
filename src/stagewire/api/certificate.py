"""The TLS certificate of the HTTP API."""

import ssl
from pathlib import Path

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
        except OSError as error:
            is_invalid = isinstance(error, ssl.SSLError)
            reason = "expected a PEM certificate and its unencrypted private key" if is_invalid else error.strerror
            paths = f"--tls-cert {self._certificate_path} and --tls-key {self._key_path}"
            raise UsageError(f"cannot load {paths}: {reason}") from error
        self.ssl_context = context
