# Any certificate holder could use another user's block token

- **Found by** a model reviewer of the project's record. The manual listed it as a limit.
- **Cause.** The signature covered the block and the expiry time, but not the user.
- **Fix.** From level 6 the leader also signs the caller's name, and a node verifies the token against the connection's user. The token's bytes do not contain the name, so clients of every release pass it on unchanged. A node still accepts a token without a name, which the leader issued in the hour before the finalization.
- **Test.** `AuthorizationIT.tokensAreValidOnlyForTheirUser`.
- **What remains.** A user's own token outlasts a `chmod` for up to an hour, like an open descriptor.
- **Cost.** A second HMAC for a token without a name. Packets carry no token, so a flush is unaffected.
