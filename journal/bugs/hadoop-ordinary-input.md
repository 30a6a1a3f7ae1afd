# The Hadoop connector mishandled three ordinary inputs

Found by an independent model tester.

## How it showed

- DistCp failed for an HDFS block size of 2 GiB.
- `hadoop fs -rm -r /.chainfs-trash-old` skipped the trash.
- `create` with `CREATE` and `APPEND` failed if another client created the file in between (read, not run).

## Cause

The block size was only raised to its minimum. Hadoop tests whether the trash root is a prefix of a path's text. The append was tried only
before the create.

## Fix

The block size is lowered to 1 GiB, such a path gets a trash root one level deeper, and the append follows a lost race.

## The same mistake elsewhere

The gateway's `GETTRASHROOT` had the same effect for `webhdfs://`, which `WebHdfsIT.trashRootIsNoPrefixOfASimilarName` showed. Both now use `ChainFsTrash.getRootPath`.

Two related reports need no change. `FileContext` globs run in Hadoop's `Globber`, which a file system cannot replace. `hadoop fs -ls` asks
each entry for its length, and an interface that cannot express an unknown length must fail.

## Test

`blockSizeAboveTheLimitIsLowered` and `nameThatStartsLikeTheTrashRootMovesToTheTrash` of `ChainFileSystemIT` failed without the fix. The
race has no test.

## Cost

None.
