# Two clients both deleted one version

- **Found by** a model tester. Two deletions with one `If-Match` both got 204.
- **Cause.** `ObjectCommands.checkCondition` skipped the condition for an absent key, and the gateway skipped it for an invalid one.
- **Fix.** Both give `NoSuchKey`, the first from level 6.
- **Tests.** `ObjectSafetyTest.onlyOneConditionalDeletionSucceeds` and `S3ObjectIT.conditionalDeletionNeedsAnObject`.
- **Cost.** A client's retry after a lost response gets 404.
