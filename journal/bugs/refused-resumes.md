# Resumes failed that the manual allows, or with the wrong error

Found by independent model testers.

## How it showed

1. A resume after a truncate got `INVALID_ARGUMENT` instead of `LEASE_LOST`.
2. A writer without read access was refused, after its resume had fenced its own stream.
3. A resume 50 s after a gateway's crash was refused, at `lease.timeout=60s`.
4. `append_log.py` exited with `LEASE_HELD`, on its own lease, if its gateway died before the first message.

## Cause

1. The offset was checked before the writer's ID.
2. The gateway reads the resent range to compare it.
3. The timeout counts from the last renewal, up to a quarter of it before the crash.
4. The next attempt had a new ID.

## Fix

1. For a wrong offset the client sends a `Resume` without a recovery, which checks the ID and fences nobody.
2. Such a writer's bytes are skipped without a comparison. Its ID proves that they are its own. Comparing under the gateway's identity would reveal the content.
3. The lease of a resumable file expires one renewal interval later.
4. The example resumes the unanswered ID and closes the file before it starts again.

## The same mistake elsewhere

The other leases promise only a time from the last renewal. A dead takeover is in [its own entry](abandoned-gateway-request.md).

## Test

`StreamEndpointIT.resumeAfterTruncateHasLostItsLease`, `GatewayAuthorizationIT.writerWithoutReadAccessResumes`, `LeaseTest.resumableLeaseOutlastsTheTimeoutByARenewalInterval`
and `OutsideProgramsIT.pythonExampleSurvivesLossOfItsFirstAnswer` failed without the fixes.

## Cost

The file of a crashed resumable writer stays open for up to 75 s instead of 60. A resume with a valid ID and a wrong offset opens and closes a closed file.
