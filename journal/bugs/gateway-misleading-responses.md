# A client of the gateway could not learn the result of its request

Found by an independent model tester.

## A refused upload got no response

**How it showed.** The retry of a stored `APPEND` of 16 MiB got `EPIPE` instead of `PRECONDITION_FAILED` in a client that reads only after it has sent. The documented retry never ended.

**Cause.** Jetty closes a connection whose request body is unread. Redirects and errors within a body, such as a quota, had the same effect.
The conditions were checked only in the step that carries the body.

**Fix.** `UnreadBodies` sends the response and then discards the body, unless the client waits for `100 Continue`. The first step checks the lease and the conditions too.
Rejected: discarding before the response, which makes every client send its whole body.

**Cost.** A client that reads only after it has sent learns of an error later, by at most 5 minutes. A request whose header cannot be parsed is still closed at once, because its body has no known end.

**Test.** Eight cases of `UnreadBodyIT`, and `AtomicAppendIT.firstStepChecksTheConditionsAndTheLease`, failed without the fix.

## An unknown outcome looked like a refusal

**How it showed.** An `APPEND` got status 403 when its `Publish` timed out at a paused leader, and was stored once the leader resumed. The manual reserved that doubt for a missing response.

**Cause.** The status followed from the error code alone, and `TIMEOUT` is the same before and during the publication.

**Fix.** The publication of an upload, and every other change, answers a timeout or a lost connection with status 500 and says that it may have been applied. The code is unchanged.
Rejected: closing the connection, which hides the cause. Waiting for the outcome would last as long as the outage.

**Test.** Both tests of `UnknownOutcomeIT` failed without the fix.

## A conditional S3 Put got 503 instead of 404

**How it showed.** A Put with `If-Match` that raced a delete sometimes got a retryable 503.

**Cause.** The commit reports both an absent object and a moved ancestor as `FILE_NOT_FOUND`. The gateway told them apart by a second lookup, which found the object if it had been created again.

**Fix.** The gateway reads the cause from the commit's error, whose prefix is a constant of `ObjectKeys`. Rejected: a new error code, because the result of a log entry must not change within a feature level.

**Test.** `S3RaceIT` deletes and creates the object while a proxy holds the leader's responses, and failed without the fix. With it, 3,627 conditional Puts beside deletes and Puts of three keys got no 503, in one run.
