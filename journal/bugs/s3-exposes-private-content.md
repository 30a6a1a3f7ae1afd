# S3 and WebHDFS made private content readable

- **Found by** a model tester, and `SETPERMISSION` by a model's review of the journal. Another user read an object with the ACL `private`, and a file of mode 0600 after `aws s3 mv`.
  `SETPERMISSION` without a mode set 0755.
- **Cause.** Every bucket got mode 0755, and every object 0644 or the mode of the one that it replaced.
- **Fix.** A bucket gets 0700. A private ACL and the copy of a file that not everybody may read carry an `AccessLimit`, which the publishing command applies. A multipart upload stores the intersection of its parts' limits.
  Under another group, the object keeps only the access that both the source's group and others had. It does not go to the owner of the file that it replaces. `SETPERMISSION` needs a mode.
- **Rejected.** Giving only the staged file a private mode misses replacements and multipart copies, and makes the key's new directories private, which fails other users' listings of the bucket.
- **Tests.** `ObjectSafetyTest.replacementGivesNoMoreAccessThanItsLimit`, `S3ObjectIT.privateContentStaysPrivate` and `WebHdfsIT.refusesInvalidRequestsAndChangesNothing`.
- **Cost.** Before the finalization, a request with a limit gives `NotImplemented`. A client that sends the ACL `private` by default no longer shares its objects.

## A multipart completion recreated a private directory as public

A model's review suspected it. A directory of mode 0700 was renamed during an upload to one of its keys, and the completion created it again with the bucket's 0755. A single `PUT` fails in that case.
From level 6, the upload records the depth of its last private directory, and recreates directories above it with 0700. Refusing was rejected, because it would discard all parts.
`ObjectSafetyTest.completionRecreatesAPrivateDirectoryAsPrivate` failed before.
