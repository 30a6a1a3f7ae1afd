import base64
import ssl
from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from chainfs._revocations import Revocations, parse_revoked_ids

LISTS = st.dictionaries(
    st.binary(max_size=200), st.lists(st.binary(min_size=1, max_size=20), max_size=30), min_size=1
)


def encode_element(tag, *values):
    value = b"".join(values)
    length = bytes([len(value)]) if len(value) < 0x80 else b"\x82" + len(value).to_bytes(2)
    return bytes([tag]) + length + value


def encode_list(issuer, serial_numbers):
    date = encode_element(0x17, b"270101000000Z")
    entries = [encode_element(0x30, encode_element(2, number), date) for number in serial_numbers]
    fields = [encode_element(2, b"\1"), encode_element(0x30), encode_element(0x30, issuer), date]
    fields += [encode_element(0x30, *entries)] if entries else []
    signed = encode_element(0x30, *fields, encode_element(0xA0, b"extensions"))
    return encode_element(0x30, signed, encode_element(0x30), encode_element(3, b"signature"))


def format_pem(encoding):
    return b"-----BEGIN X509 CRL-----\n%s-----END X509 CRL-----\n" % base64.encodebytes(encoding)


@settings(derandomize=True, deadline=None)
@given(LISTS, st.sampled_from([b"\n", b" \r\n"]))
def test_finds_the_entries_of_every_list(lists, line_end):
    content = b"".join(format_pem(encode_list(*item)) for item in lists.items())
    assert parse_revoked_ids(content.replace(b"\n", line_end)) == {
        (issuer, number) for issuer, numbers in lists.items() for number in numbers
    }


@settings(derandomize=True, deadline=None)
@given(LISTS, st.integers(min_value=0), st.binary(max_size=3))
def test_damage_raises_no_other_error_than_value_error(lists, position, replacement):
    encoding = bytearray(encode_list(*lists.popitem()))
    position %= len(encoding)
    encoding[position : position + 1] = replacement
    with suppress(ValueError):
        parse_revoked_ids(format_pem(encoding))


def test_restart_with_an_older_list_revives_no_certificate(tmp_path):
    for serial_numbers in ([b"old", b"new"], [b"old"]):
        (tmp_path / "crl.pem").write_bytes(format_pem(encode_list(b"issuer", serial_numbers)))
        revocations = Revocations(tmp_path)
        revocations.reload_list()
        revocations.check_certificate((b"issuer", b"valid"))
        with pytest.raises(ssl.SSLCertVerificationError):
            revocations.check_certificate((b"issuer", b"new"))
