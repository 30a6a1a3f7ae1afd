# A path that was replaced atomically was reported as absent

Found by an independent model tester.

## How it showed

0.4% of the gateway's reads of such a path got status 404.

## Cause

A call looks the path up once, and continues by file ID. The ID's `FILE_NOT_FOUND` passed as the path's.

## Fix

`open`, `getChecksum` and `getBlockLocations` start again until `client.read.timeout`. A later error of an open stream says that its file
was deleted or replaced.

## The same mistake elsewhere

`getStatus` and listings already read again. The gateway opens again while it has sent nothing.

## Test

`StatusScenarioTest.pathThatIsReplacedDuringACallIsNotAbsent` failed without the fix. Its first version passed on the old code, because the
request that it held was only a redirected first lookup.

## Cost

None without a replacement.
