"""The certificates that crl.pem revokes.

OpenSSL's own check is not used, because it refuses every certificate once a list is outdated.
"""

import base64
import logging
import os
import re
import ssl
import tempfile
import time
from pathlib import Path

from .errors import create_error

CertificateId = tuple[bytes, bytes]
"""The encoded issuer and serial number."""

_logger = logging.getLogger("chainfs")
_PEM_LIST = re.compile(rb"-----BEGIN X509 CRL-----([^-]*)-----END X509 CRL-----")
_KNOWN_ID = re.compile(r"^((?:[0-9a-f]{2})*)-((?:[0-9a-f]{2})+)\s*$", re.MULTILINE)
_RELOAD_INTERVAL_SECONDS = 1.0
_INTEGER_TAG = 0x02
_SEQUENCE_TAG = 0x30


class Revocations:
    """All that a directory's list has ever revoked, so an older list revives nothing."""

    def __init__(self, tls_directory: Path) -> None:
        self._file = tls_directory / "crl.pem"
        self._known_file = tls_directory / "known-revocations-python.txt"
        self._revoked_ids = self._read_known_ids()
        self._content: bytes | None = None
        self._reload_time: float | None = None

    def reload_list(self) -> None:
        """Fails only the first time. Afterward, an invalid file may be a copy in progress."""
        try:
            content = self._file.read_bytes() if self._file.exists() else None
            if content != self._content and content is not None:
                self._revoked_ids |= parse_revoked_ids(content)
                self._store_known_ids()
            self._content = content
        except (OSError, ValueError) as error:
            if self._reload_time is None:
                message = f"cannot load {self._file}: {error}"
                raise create_error("INVALID_ARGUMENT", message) from error
            _logger.warning("Keeping the previous revocations, as %s: %s", self._file, error)
        self._reload_time = time.monotonic()

    def check_certificate(self, certificate_id: CertificateId) -> None:
        if time.monotonic() - (self._reload_time or 0) >= _RELOAD_INTERVAL_SECONDS:
            self.reload_list()
        if certificate_id in self._revoked_ids:
            raise ssl.SSLCertVerificationError(
                ssl.SSL_ERROR_SSL, f"the gateway's certificate is revoked by {self._file}"
            )

    def _read_known_ids(self) -> set[CertificateId]:
        try:
            content = self._known_file.read_text("latin-1") if self._known_file.exists() else ""
        except OSError as error:
            _logger.warning("Cannot read the known revocations: %s", error)
            return set()
        return {
            (bytes.fromhex(issuer), bytes.fromhex(serial_number))
            for issuer, serial_number in _KNOWN_ID.findall(content)
        }

    def _store_known_ids(self) -> None:
        known_ids = self._read_known_ids()
        if self._revoked_ids <= known_ids:
            return
        known_ids |= self._revoked_ids
        lines = [f"{issuer.hex()}-{serial_number.hex()}\n" for issuer, serial_number in known_ids]
        try:
            descriptor, temporary_path = tempfile.mkstemp(dir=self._known_file.parent)
            try:
                with open(descriptor, "w", encoding="ascii") as output:
                    os.fchmod(descriptor, 0o644)
                    output.writelines(sorted(lines))
                    output.flush()
                    os.fsync(descriptor)
                Path(temporary_path).replace(self._known_file)
            finally:
                Path(temporary_path).unlink(missing_ok=True)
        except OSError as error:
            _logger.info("After a restart, only crl.pem has the revocations: %s", error)


_instances: dict[Path, Revocations] = {}


def load_revocations(tls_directory: Path) -> Revocations:
    revocations = _instances.setdefault(tls_directory.absolute(), Revocations(tls_directory))
    revocations.reload_list()
    return revocations


def get_peer_id(session: ssl.SSLObject) -> CertificateId:
    fields = _get_signed_fields(session.getpeercert(binary_form=True) or b"")
    return _select_values(fields, _SEQUENCE_TAG)[1], _select_values(fields, _INTEGER_TAG)[0]


def parse_revoked_ids(content: bytes) -> set[CertificateId]:
    """Raises `ValueError` unless `content` consists of complete lists in PEM form."""
    lists = _PEM_LIST.findall(content)
    if not lists or len(lists) != content.count(b"-----BEGIN"):
        raise ValueError("it must contain one or more complete CRLs in PEM form")
    revoked_ids = set()
    try:
        for text in lists:
            fields = _get_signed_fields(base64.b64decode(text))
            # The signature algorithm, the issuer, and the entries unless there are none.
            sequences = _select_values(fields, _SEQUENCE_TAG)
            issuer = sequences[1]
            for _, entry in _split_elements(b"".join(sequences[2:])):
                revoked_ids.add((issuer, _select_values(entry, _INTEGER_TAG)[0]))
    except IndexError:
        raise ValueError("a CRL lacks a required field") from None
    return revoked_ids


def _get_signed_fields(encoding: bytes) -> bytes:
    return _select_values(_select_values(encoding, _SEQUENCE_TAG)[0], _SEQUENCE_TAG)[0]


def _select_values(encoding: bytes, expected_tag: int) -> list[bytes]:
    return [value for tag, value in _split_elements(encoding) if tag == expected_tag]


def _split_elements(encoding: bytes) -> list[tuple[int, bytes]]:
    """Returns the tag and the value of each consecutive DER element."""
    elements = []
    offset = 0
    while offset < len(encoding):
        tag, length = encoding[offset], encoding[offset + 1]
        offset += 2
        if length >= 0x80:
            length_end = offset + length - 0x80
            length, offset = int.from_bytes(encoding[offset:length_end]), length_end
        if offset + length > len(encoding):
            raise ValueError(f"the DER element at offset={offset} is truncated")
        elements.append((tag, encoding[offset : offset + length]))
        offset += length
    return elements
