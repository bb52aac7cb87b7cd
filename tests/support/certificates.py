"""Issues X.509 certificates for a test, and writes them as PEM files.

    authority = issue_certificate(directory, "authority", is_authority=True)
    server = issue_certificate(directory, "server", issuer=authority)
    make_tenant("carts", "16MiB", **server.get_tenant_keys())
"""

import ipaddress
import ssl
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

PrivateKey = ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey


@dataclass
class Certificate:
    certificate: x509.Certificate
    key: PrivateKey
    path: Path  # The chain, without its root.
    key_path: Path

    def get_tenant_keys(self) -> dict[str, str]:
        return {"tls_certificate_file": str(self.path), "tls_key_file": str(self.key_path)}


def issue_certificate(directory: Path, name: str, issuer: Certificate | None = None, is_authority: bool = False,
                      valid_days: tuple[float, float] = (-1, 30), rsa_bits: int | None = None,
                      curve: ec.EllipticCurve = ec.SECP256R1()) -> Certificate:
    """`valid_days` are the start and the end of its validity, from now. It is for 127.0.0.1 and localhost."""
    key: PrivateKey = rsa.generate_private_key(65537, rsa_bits) if rsa_bits else ec.generate_private_key(curve)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    start, end = (datetime.now(timezone.utc) + timedelta(days=days) for days in valid_days)
    host_names = [x509.DNSName("localhost"), x509.IPAddress(ipaddress.ip_address("127.0.0.1"))]
    certificate = (
        x509.CertificateBuilder(issuer.certificate.subject if issuer else subject, subject, key.public_key(),
                                x509.random_serial_number())
        .not_valid_before(start).not_valid_after(end)
        .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
        .add_extension(x509.SubjectAlternativeName(host_names), critical=False)
        .sign(issuer.key if issuer else key, hashes.SHA256()))
    issued = Certificate(certificate, key, directory / f"{name}.pem", directory / f"{name}.key")
    has_intermediate = issuer is not None and issuer.certificate.issuer != issuer.certificate.subject
    issued.path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM)
                            + (issuer.path.read_bytes() if issuer and has_intermediate else b""))
    issued.key_path.write_bytes(key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8,
                                                  serialization.NoEncryption()))
    return issued


def make_client_context(authority: Certificate, client: Certificate | None = None,
                        version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_3) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=authority.path)
    context.minimum_version = context.maximum_version = version
    if client is not None:
        context.load_cert_chain(client.path, client.key_path)
    return context
