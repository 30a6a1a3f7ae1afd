# `admin backup` failed during a rolling upgrade

Found by an independent model tester.

## How it showed

With a leader of 0.3.0, 5 of 8 backups through an upgraded follower failed with "methodId=402 is unknown to the leader".

## Cause

Followers of 0.4.0 relay backups and membership changes, which an older leader serves only to direct callers.

## Fix

The follower answers that refusal with a redirect.

## The same mistake elsewhere

It covers every relayed method.

## Test

`MetadataServiceTest.followerRedirectsACallThatAnOlderLeaderDoesNotAcceptFromARelay` failed without the fix.

## Cost

None.
