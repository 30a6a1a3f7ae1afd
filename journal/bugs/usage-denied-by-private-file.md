# The usage of a readable directory was denied while a private file was open

Found by an independent model tester.

## How it showed

`GETCONTENTSUMMARY` and `du -s` failed with `PERMISSION_DENIED` until a log in a private subdirectory was closed.

## Cause

`GetUsage` lists the IDs of all open files, but the length query for an ID needed access to its ancestors.

## Fix

Without that access, a length query for an open file is answered without the name and attributes. A closed file is reported as absent, so the client reads the usage again.

## The same mistake elsewhere

A status or listing needs the access anyway. The fallback that walks the tree still needs access to all of it. It runs above 16,384 open files, or if open files change during four attempts.
It also ran if a length was unavailable; `getUsage` now waits for that length by file ID, and fails as unavailable.
`du` does not wait, so it walks then. It reported the private directory, exited 1 and omitted its closed files.
It now reports a denial only for a path that it prints, and raises its lower bound to the sealed total.

## Test

`GatewayAuthorizationIT.usageIncludesOpenFileInPrivateDirectory` and `usageIsNotDeniedWhileAPrivateFileIsUnavailable` failed without their fixes.

## Cost

A user who may get a directory's usage can learn the length and block locations of each open file below it.

## The first version answered every user

A review of the code found that the query needed no permission at all, so that even a root with mode 0711 hid no open file's length.
It now needs the access to get the usage of one ancestor. `PermissionsTest.lengthBehindADeniedPathNeedsAccessToTheUsageOfAnAncestor` failed without that.
Such a query resolves the path once more; not timed.

## The leader now returns only the sum

- **Fix** of the cost above. `GetUsage` omits the open files that its caller cannot reach. The leader asks their members, 256 files at a time, and adds the flushed bytes to `sealed_length`, so a client of 0.4.0 gets the right total unchanged.
  If a length is unavailable, the call fails with `BLOCK_UNAVAILABLE`; a new client then retries or walks the tree, and `du` of 0.4.0 reports the error instead of a lower bound.
- **Rejected.** Omitting the whole list makes clients walk the tree, which is the first bug of this file again.
- **Test.** `PermissionsTest.usageRevealsNoOpenFileBehindADeniedPath`, and the two tests above.
- **Limit.** The sum over one file is its length, as for closed files.

## A read token covered truncated bytes

- **Showed** in a review of the code. `truncate` shortens an extent but not its replicas, and a token named the whole block.
- **Fix.** From level 5, when every node understands it, a token for a sealed block carries its extent's length. Refusing longer ranges was not enough: a node answers with whole chunks, so up to 4,095 cut bytes
  came with a legal read. It now shortens the last chunk and computes its checksum again. Clients treat tokens as opaque and already accept a short last chunk.
- **Test.** `AuthorizationIT.tokenEndsWithTheTruncatedFile`, `BlockTokensTest.prefixTokenIsValidOnlyWithItsLength`.
