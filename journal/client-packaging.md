# Packaging the client

**Problem.** The client brought 37 jars, Prometheus among them. Spring Boot's BOM lowered its Netty to 4.1, and
protobuf's generated code refuses an older runtime, so it failed with linkage errors.

| Option | Result |
|---|---|
| Keep the plain artifact and add a shaded one | The documented coordinate would remain the broken one. |
| Move the sources to a core module, and shade that | Equivalent for users, but one more module and a move of every file. |
| Shade the main artifact, and attach the plain jar as `unshaded` | Chosen. Users get three jars. |

`chainfs-transport` is an optional dependency of the client. Unlike a dependency-reduced POM, that gives the same
dependency tree inside the reactor and from a repository, so the tests in `applications` see what users get.

Two attempts failed. The connectors did not compile under `mvn test-compile`, where no shaded jar exists yet; they now
list the transport as `provided`. Then their test servers failed with `VerifyError`, because the shaded jar's protocol
classes came first on the class path. Those classes keep their names, since `ErrorCode` and the admin messages are API.
So the shaded client and a server cannot share a class path unless the plain classes come first.

The Spark and HBase tests used to inherit this build's Netty, protobuf and Jackson versions, which could hide exactly
such conflicts. `applications` therefore has no parent POM.

## Flink

Flink's Hadoop wrapper refuses a `RecoverableWriter` for schemes other than HDFS's, so the connector uses the
Java client directly. Concatenating one file per checkpoint would have avoided truncate, but costs a create, a close and a
block per checkpoint; with truncate a checkpoint is one flush. Flink's contract test assumes that one `read` fills its
buffer, and failed at the block boundary after an append, so that adapter loops.

## Packages without cycles

The internal packages returned the API's value types, and the API called them. Those types cannot move without breaking programs.
Copies of all of them in an internal package would have added a conversion for each. Instead `AsyncClient`, which uses most, moved into `io.chainfs.client`, where it is public only for the simulator.
The read and write packages needed four: they now take a converter or report through `WriteStatistics`.
