# Socket I/O

## Problem

The main job sends 400,000 flushes per second through three nodes. A bare three-process probe spent
about two thirds of a node's CPU time in system calls, mostly socket writes. A process may also hold
10,000 connections, and a host 1,000 processes, so an idle connection must hold no buffers.

## Decisions

These follow from counting system calls and copies. None has been timed by itself.

| Topic | Chosen | Rejected |
|---|---|---|
| Writes | Frames are encoded into one pooled buffer per connection, written once at the end of the loop iteration. Payloads above 8 KiB are retained, not copied. | `writeAndFlush` per frame: one system call and one promise per frame. |
| Reads | One 128 KiB buffer per thread, reused from its start whenever no slice is retained. A read is repeated only if it filled the buffer. | `LengthFieldBasedFrameDecoder`: a slice per frame, and its cumulation copies a large frame each time it grows. |
| Large frames | The socket is read straight into the frame's own buffer, which has room for the next length prefix. | Reserving the announced length: 4 bytes on each of 16,384 connections would reserve 128 GiB. The reservation is at most twice what the connection has received. |
| Bulk sockets | Accepted on the event loop, and moved to a bulk thread after HELLO. | A second port, which every address and firewall rule would need. |
| Task queue | Our own, run for at most four generations per iteration. | Netty's: it runs tasks for up to 1 s before it polls again, so a chunked background job would stall flushes. |

The shared read buffer has a cost: a retained slice of 300 bytes pins 128 KiB, so code that keeps
small payloads for long must copy them.

## io_uring

Netty's io_uring transport was built as `network.io.backend=io_uring` (commit 3c9bf9d) and removed. With
2,000 asynchronous writers it reached 250,500 flushes/s at 91 µs of CPU time each in one run, where epoll
reached 232,000 to 254,000 at 88 to 98 µs. It also corrupted the native heap: 8 of 16 JVMs that ran
`NettyNetworkTest` three times aborted, mostly with glibc's `unaligned tcache chunk detected`, and none of 8
without the io_uring library did. The faulty write was not located. On JDK 25, each of three socket tests
also aborted within 25 s when looped alone on io_uring, while epoll completed 1,782 iterations of them.

## Timeouts

One timer per RPC connection serves all its calls. A call expires in two steps with a socket poll in
between. With one step, a client that resumes from a pause could time out calls whose responses are
already in its sockets, and blame healthy nodes.

## Frozen metadata leader

Short attempt timeouts would find a frozen leader, but would also repeat every call to a busy leader
and break long polls. A client instead asks a follower who leads while a call is slow. That costs the
follower five small requests per second and waiting client, and costs the leader nothing.
