# A read of a hung replica outlasted `client.read.timeout`

- **Found by** an independent model tester. Two holders were down, and the third one's disk read hung. While the client read other files from that node,
  a read with a timeout of 10 s was still pending after 60 s.
- **Cause.** The responses to the next 32 calls on the connection each restarted the call's timeout, because on a [slow link](read-fails-on-slow-link.md) they may be queued ahead of its own.
- **Fix.** A server starts reads in order and answers them as they complete, so the response to a later read shows that the call is running.
  If a read that was sent a whole timeout after that overtakes it too, the server has exceeded the timeout, whatever the link's speed. `ClientConnection.checkProgress` then ends the call.
- **Rejected.** Ignoring the responses to calls that were sent after the read timeout. On a slow link a congested server can start the waiting call together with those.
- **Test.** `SlowLinkReadTest.hungReadFailsWhileItsNodeAnswersOtherReads` failed before.
- **Cost.** Three fields per call. The last request before the read timeout still runs until its own timeout, and other reads add up to two of their intervals and 8 s.
  A copy between nodes keeps the limit of 32 calls.

## The last request ran beyond the timeout

- **Showed** as an error after 21 s with a timeout of 10 s.
- **Cause.** Request timeouts grew with the elapsed time, regardless of the time that remained. Each response to a later read also added a whole request timeout.
- **Fix.** The last request ends with the read timeout. An overtaken request is extended only while bytes have arrived within 2 s, since a queued response would be arriving.
- **Test.** `SlowLinkReadTest.hungReadFailsAtTheReadTimeout` allows 3 s beyond the timeout. `hungReadFailsWhileItsNodeAnswersOtherReads` now allows 5 s instead of 60 s.
