# A refused resume changed the modification time

Found by an independent model tester.

## How it showed

A resume with an offset beyond the end of a closed file gave `INVALID_ARGUMENT`, but the file had a new modification time.

## Cause

A writer that has lost its file must get `LEASE_LOST`, whatever its offset. To learn which error applies, the client opened the file and closed it again.

## Fix

That request now carries the offset as `min_length`. Metadata checks it after the writer's ID and before it grants the lease.

## The same mistake elsewhere

A resume that later sends different bytes was accepted, so its close sets the time like that of any writer.

## Test

`StreamEndpointIT.refusedResumeKeepsModificationTime` failed without the fix.

## Cost

One field in the request and the command, which is ignored below feature level 4.
