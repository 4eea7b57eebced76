"""The certificate with which the front port also speaks TLS, so that its credential never goes in the clear.

It follows from the cluster's secret alone, byte for byte, so an operator has to accept it only once.
"""

import base64
import hashlib
import hmac
import ssl
from datetime import datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat, PublicFormat

from lanterncast.protocol.net.tls import present


class Certificate:
    def __init__(self, secret: str) -> None:
        """Browsers do not take the Ed25519 of the cluster's own."""
        seed = hmac.digest(secret.encode(), b"lanterncast page key", "sha256")
        key = ec.derive_private_key(int.from_bytes(seed[:31]) + 1, ec.SECP256R1())
        public = key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
        digest = hashlib.sha256(public).digest()
        name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "lanterncast operator's page")])
        dates = datetime(1970, 1, 1), datetime(9999, 12, 31)
        builder = x509.CertificateBuilder(
            name, name, key.public_key(), int.from_bytes(digest[:16]) + 1, *dates
        )
        signed = builder.sign(key, hashes.SHA256(), ecdsa_deterministic=True)

        self.fingerprint = signed.fingerprint(hashes.SHA256()).hex()
        """As a browser shows it."""
        self.pin = f"sha256//{base64.b64encode(digest).decode()}"
        """As curl's --pinnedpubkey takes it."""
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        private = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        present(self.context, private, signed.public_bytes(Encoding.PEM))
