"""The TLS certificate of the HTTP API."""

import ssl
from pathlib import Path

from cryptography import x509

from stagewire.api.health import AUTHORITY_EXPIRY_TAG, CERTIFICATE_EXPIRY_TAG, CERTIFICATE_START_TAG, publish_tag
from stagewire.errors import UsageError
from stagewire.membership import Membership

CertificateContent = tuple[ssl.SSLContext, list[list[x509.Certificate]]]


class ServerCertificate:
    def __init__(self, certificate_path: Path, key_path: Path) -> None:
        self._certificate_path = certificate_path
        self._key_path = key_path
        self.set_content(self.read_files())

    def read_files(self) -> CertificateContent:
        """Raises `UsageError`."""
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
        return context, _list_path_levels(chain)

    def set_content(self, content: CertificateContent) -> None:
        """Serve a result of `read_files` on new connections."""
        self.ssl_context, self._levels = content

    def publish_validity(self, membership: Membership) -> None:
        """Clients need the leaf, and the intermediate that signed it. They may have their own copies of the others."""
        is_signed_by_root = any(item.subject == item.issuer for level in self._levels[1:2] for item in level)
        required_levels = self._levels[: 1 if is_signed_by_root else 2]
        starts_at = max(min(item.not_valid_before_utc for item in level) for level in required_levels)
        expires_at, path_expires_at = _compute_expiry(required_levels), _compute_expiry(self._levels)
        publish_tag(membership, CERTIFICATE_START_TAG, str(int(starts_at.timestamp())))
        publish_tag(membership, CERTIFICATE_EXPIRY_TAG, str(expires_at))
        publish_tag(membership, AUTHORITY_EXPIRY_TAG, str(path_expires_at) if path_expires_at < expires_at else "")


def _list_path_levels(chain: list[x509.Certificate]) -> list[list[x509.Certificate]]:
    """Return the leaf, its issuers, their issuers and so on. The certificates of one level are alternatives."""
    levels, level, remaining = [], chain[:1], chain[1:]
    while level:
        levels.append(level)
        issuers = {item.issuer for item in level if item.issuer != item.subject}
        level = [item for item in remaining if item.subject in issuers]
        remaining = [item for item in remaining if item.subject not in issuers]
    return levels


def _compute_expiry(levels: list[list[x509.Certificate]]) -> int:
    return int(min(max(item.not_valid_after_utc for item in level) for level in levels).timestamp())
