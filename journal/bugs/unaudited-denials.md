# Denials over HTTP were not audited

Found by an independent model tester, and for the gateway by a review of the code.

## How it showed

A member refused its status page to a user, and wrote no audit record.

## Cause

Only the RPC server reported denials.

## Fix

`HttpEndpoint` reports denials for the role and the `Host` header, and a member records them as `GetPage`.

## The same mistake elsewhere

The gateway's denials of `doas`, an origin, a host name and `CHECKACCESS` reach no member. It logs them in the same format.

## Test

`AuditLogIT.denialOfTheStatusPageIsRecorded` and `GatewayAuthorizationIT.gatewayAuditsItsOwnDenials` failed without the fix.

## Cost

One log line per denial.

## Retries for a length were audited as denials

- **Showed** as 51 records in 10 s for one reader that waited for a stopped member.
- **Cause.** `ConfirmLength` and `RecordVisibleLength` answer `PERMISSION_DENIED` to make readers ask again. Readers of 0.4.0 depend on that code.
- **Fix.** Neither method checks a permission, so their `MethodPolicy` audits nothing.
