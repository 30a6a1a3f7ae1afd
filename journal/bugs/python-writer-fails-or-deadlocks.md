# Python's writer failed or deadlocked in ordinary situations

Found by three model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a gateway's death, 1,906 of 3,000 writers failed. | Attempts that timed out at the next gateway crowded out the new ones, and each built a TLS context. | An attempt waits while that gateway answers the process's other attempts slowly. Contexts are cached by their files' content. | `test_waits_for_a_gateway_that_answers_other_streams_slowly` |
| No failover after the main thread had returned. | asyncio resolves names on an executor, which is shut down by then. | The loop has four resolver threads. | `test_resolves_a_host_name_after_the_main_thread_has_returned` |
| `close` in a signal handler hung for ever. | The interrupted write held the lock that the event loop needed. | A wait lends that lock to the loop, and both critical sections tolerate it at every line. | `test_signal_handler_may_roll_at_any_line_of_a_write_or_flush` |
| `roll` was refused by its own lease. | An attempt counted as unanswered only after its handshake. | It counts from its start. | `test_adopts_the_lease_of_an_attempt_whose_handshake_was_lost` |
| A flush took 74 s with `retry_timeout=10`. | The time started at the first failure, and was checked after a whole round. | It starts with the stall and bounds each wait. A silence gets one more attempt. | `test_retry_timeout_does_not_wait_for_every_silent_gateway` |
| Writers lost their lease on a gateway that was cut off from the metadata. | It still answered pings and acknowledged flushes. | Its acks say `"ready":false`, and the writer moves if another gateway is ready. Ending the stream would stop flushes in an outage of the whole metadata group. | `test_leaves_a_gateway_that_is_not_ready` |
| A follower of an unreadable file ignored `retry_timeout`. | Each pong counted as progress. | After `BLOCK_UNAVAILABLE`, only a message does. | `test_unreadable_file_fails_after_retry_timeout` |
| A writer failed if it reconnected between the installation of its new certificate and key. | It kept no previous TLS context. | It keeps the last valid one. | `test_keeps_its_certificate_during_a_renewal` |

A model tester broke the first fixes. A handler still deadlocked on a future of `start_flush`, and while `add_done_callback` held a future's lock, so every wait now uses `SignalSafeFuture`.
In an outage of the whole group, writers left a working stream for a gateway that had not noticed it yet, so they now wait 3 s before they look.

Rejected: a limit on concurrent attempts multiplies the time to leave a frozen gateway. A `RuntimeError` in the signal handler would make an ordinary shutdown fail at random.

## A handler that joined a writing thread

A model's review suspected it, and `test_signal_handler_may_join_a_writing_thread_at_any_line` hung. Only the package's own waits lent the interrupted write's lock, and `join` is none of them.
Taking the lock after a timeout is unsafe, because its holder may continue at any time. So `write`, `flush` and `length` now hold no lock:

- An append is one operation of a `bytearray`. A close exports that buffer, which makes a late append fail atomically.
- `length` repeats its reads while the loop drops acknowledged bytes.
- Only the loop removes flushes from their queue.

The cost is one copy of the unacknowledged bytes at each close.

A model tester then got a crash and a corrupt record on free-threaded Python 3.13, whose `bytearray` has no lock; 3.14 passed. `LogWriter` now refuses 3.13 without the GIL (`test_refuses_python_3_13_without_the_gil`).
