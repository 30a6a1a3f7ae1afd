# An interrupted upload left its parent directories

Found by an independent model tester.

## How it showed

A `CREATE` of `/table/day=1/part-0` was cut off, and `day=1` remained.

## Cause

`CreateStaged` created the missing ancestors at once, and nothing removed them when the file was discarded.

## A fix that was undone

Commit 844753b attached the staged file to its deepest existing ancestor, and created the others at the publication. Another independent
model tester then showed a worse bug: a recursive delete of a parent that had appeared meanwhile no longer ended the upload, which later
replaced a confirmed file.

## Fix

From feature level 4, `Publish` creates the missing ancestors, and a staged file belongs to the deepest existing one at all times.
Each command that links a directory (a creation, a rename or a restore) calls `LeaseTable.attachStagedFiles`, which moves the staged files
below that path into it. Its deletion, rename and quota then apply to them as if it had existed from the start.

## The same mistake elsewhere

`chainfs put`, `chainfs cp` and `createStaged` use the same command.

## Test

`StagedFileTest.discardedUploadLeavesNoParents` failed without the fix. `deletionOfALaterParentEndsTheUpload` and
`moveOfALaterParentPreventsThePublication` fail without `attachStagedFiles`, for each of the five commands that can make a parent appear.

## Cost

Before finalization the directories remain. A parent that does not exist yet cannot be deleted to end an upload; `recover-lease` on the file's path ends it.
A command that links a directory rewrites one record for each upload that it moves.
