# An upload recreated a directory with the wrong mode

| Found by | Effect | Cause | Fix, from level 6 | Test in `ObjectSafetyTest`, which failed before |
|---|---|---|---|---|
| A model tester | `aws s3 rm --recursive` deleted the key of a 0700 directory with a running upload. The upload recreated it with 0755, and another user read the file. | A staged file is invisible, and outlasts S3's deletion of its directory. | Such a directory stays, like one with children. | `deletionOfItsKeyKeepsAPrivateDirectoryWithAnUpload` |
| A model's review | A multipart completion recreated the public ancestors of a private directory with 0700. | The upload stored only its deepest private directory. | It stores all of them. Directories get 0700 from the first missing one on. | `completionRecreatesOnlyPrivateAncestorsAsPrivate` |

**Rejected.** A flag that makes the staged file's parents private fails if a second upload recreates them first. Ending the upload would fail a valid `PutObject`.

**Cost.** If that upload fails, the empty private directory remains.

**No bug: an administrator's key cannot abort another user's upload.** With TLS, every access key has the role of a user, and only its initiator may use an upload, as documented.
An administrator can create a key for that user, or wait for `upload.retention`.

A model tester then showed that a multipart upload between two parts has no staged file, so its directory is still removed. If another upload recreates that as public, the completion puts its file there.
The completion now restricts the file to its owner if a directory of `private_depths` exists and is no longer private, which a deliberate `chmod` during the upload causes too. `completionInADirectoryThatIsNoLongerPrivateGivesAPrivateFile` failed before. The tester's script holds on 853220f6.
