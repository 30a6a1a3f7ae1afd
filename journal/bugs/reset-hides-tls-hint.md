# A client without TLS was not always told why it was refused

Found by a review of the code, after a failed test.

## How it showed

`AuthenticationIT.plaintextClientIsRefused` failed once under load, with "Connection reset by peer".

## Cause

A server that closes with unread input sends a reset. Only an orderly close got the message that names TLS.

## Fix

A reset before the first frame gets that message too.

## The same mistake elsewhere

There is one socket handler.

## Test

`MutualTlsTest.resetBeforeTheFirstFrameNamesTlsAsACause` failed without the fix.

## Cost

None.
