# Each `FileContext` had a client of its own

Found by an independent model tester.

## How it showed

1,000 Delta commits left 1,001 polling clients. A commit failed while the URI's member was down, and a URI with several members was refused.

## Cause

`ChainFs` created a file system that nothing can close, and that knew only its URI. Hadoop's constructor parses an authority as one host.

## Fix

Contexts with the same URI, settings and identity share a client, which starts with the members that an open `FileSystem` knows. `ChainFs`
hides a member list from that constructor, and compares it itself.

Rejected: Hadoop's `FileSystem` cache, because any code may close its instances.

## The same mistake elsewhere

Flink keeps one file system per authority.

## Test

`fileContextsShareTheirConnections` and `fileContextAcceptsAListOfMembers` of `ChainFileSystemIT` failed without the fix.

## Cost

One status call per context, which waits 1 s for a frozen member. The first version lacked it, and an independent model tester found that
new contexts then failed for good once another cluster had the address. `ReplacedClusterIT` failed on that version.
