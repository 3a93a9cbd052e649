"""`status` judges a chain file by the certificates that clients need."""

import datetime
from types import SimpleNamespace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from stagewire.api.certificate import ServerCertificate
from stagewire.api.cluster_view.credentials import find_credential_problems
from stagewire.api.cluster_view.members import describe_member
from stagewire.testing.simulation.cluster import SimulatedCluster

NOW = datetime.datetime(2030, 1, 1, tzinfo=datetime.UTC)
KEYS = {name: ec.generate_private_key(ec.SECP256R1()) for name in ("leaf", "issuer", "root", "other")}
VALID, EXPIRING, EXPIRED, FUTURE = (-90, 90), (-90, 5), (-90, -1), (1, 90)  # In days from `NOW`.


def encode_certificate(subject, issuer, period):
    issuer_name, subject_name = (x509.Name.from_rfc4514_string(f"CN={name}") for name in (issuer, subject))
    times = (NOW + datetime.timedelta(days=day_count) for day_count in period)
    builder = x509.CertificateBuilder(issuer_name, subject_name, KEYS[subject].public_key(), 1, *times)
    return builder.sign(KEYS[issuer], SHA256()).public_bytes(Encoding.PEM)


def write_chain(path, chain):
    key_bytes = KEYS["leaf"].private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    path.write_bytes(b"".join(encode_certificate(*item) for item in chain) + key_bytes)


LEAF, ISSUER = ("leaf", "issuer", VALID), ("issuer", "root", VALID)


@pytest.mark.parametrize(
    ("chain", "severity", "text"),
    [
        ([LEAF, ISSUER, ("other", "other", EXPIRED)], None, ""),
        ([LEAF, ("issuer", "root", EXPIRED), ISSUER], None, ""),
        ([LEAF, ("issuer", "root", FUTURE), ISSUER], None, ""),
        ([LEAF, ISSUER, ("root", "issuer", VALID)], None, ""),
        ([LEAF, ISSUER, ("root", "other", EXPIRING)], "notice", "expires at 2030-01-06"),
        ([LEAF, ISSUER, ("root", "other", EXPIRED)], "warning", "expired at 2029-12-31"),
        ([("leaf", "root", VALID), ("root", "root", EXPIRED)], "warning", "expired at 2029-12-31"),
        ([LEAF, ("issuer", "root", EXPIRED)], "critical", "expired at 2029-12-31"),
        ([("leaf", "leaf", EXPIRED)], "critical", "expired at 2029-12-31"),
        ([("leaf", "issuer", FUTURE), ISSUER], "critical", "not valid before 2030-01-02"),
        ([LEAF, ("issuer", "root", FUTURE)], "critical", "not valid before 2030-01-02"),
    ],
)
def test_problem_of_a_chain_lasts_until_a_valid_one_is_loaded(tmp_path, chain, severity, text):
    def list_problems():
        entry.process.run(certificate.publish_validity, entry.node.membership)
        member = describe_member(entry.node.membership.local_record, (), {})
        activity = SimpleNamespace(time=NOW.timestamp())
        return list(
            find_credential_problems(SimpleNamespace(members=[member], node_id=member.node_id, activity=activity))
        )

    write_chain(path := tmp_path / "chain.pem", chain)
    certificate = ServerCertificate(path, path)
    with SimulatedCluster() as cluster:
        entry = cluster.start_entry()
        cluster.wait_until(lambda: entry.is_started)
        problems = [(problem.severity, problem.is_outage, text in problem.message) for problem in list_problems()]
        assert problems == ([(severity, severity == "critical", True)] if severity else [])
        write_chain(path, [LEAF, ISSUER])
        certificate.set_content(certificate.read_files())
        assert list_problems() == []
