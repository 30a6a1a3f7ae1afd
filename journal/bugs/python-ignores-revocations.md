# The Python package ignored `crl.pem`

- **Found by** a model tester. A writer sent its records to a gateway whose certificate was revoked.
- **Cause.** It loaded only the other three files.
- **Fix.** `_revocations` reads the issuers and serial numbers from the list. The check runs at the end of the handshake, before the request, and at each send and receive.
  A process keeps every revocation that it has seen. An invalid list fails the first connection, and later leaves the known revocations in force.
- **Rejected.** `VERIFY_CRL_CHECK_LEAF` refuses every gateway after the list's next-update time, and does not end running connections. The list's signature is not verified, because it is as trusted as `ca.pem` beside it.
- **Tests.** `test_leaves_and_refuses_a_revoked_gateway`, and the properties of `test_revocations.py`.
