# The gateway altered or ignored parts of a request

Found by independent model testers.

## How it showed

| Request | Effect |
|---|---|
| Unescaped UTF-8 in the first step of `CREATE`; Latin-1 in a parameter | Different names became one file. |
| `permission=null` | A replaced 0600 file became 0644. |
| `sources` twice | The second was ignored. |
| `Transfer-Encoding: gzip, chunked` | The file held the compressed stream. |
| `OPEN` with a false `If-Unmodified-Since` | Status 206, so a resumed download could join two versions. |
| `GETCONTENTSUMMARY` | `spaceConsumed` included reservations and the trash. |

## Cause

Jetty replaces what it cannot encode in a header or decode in a query, and passes unknown codings on. `Upload` had a second rule for an absent `permission`.
The summary shared its formula with `GETQUOTAUSAGE`.

## Fix

The redirect escapes its target. Parameters use the strict decoder of paths. Conflicting values and other codings get status 400, and a false condition 412.
One method decides whether a mode was given. The summary counts the length, as the Hadoop connector does.

## The same mistake elsewhere

Unescaped bytes that are not UTF-8, which the parser turns into U+FFFD, and a `#` that cuts the target short are refused too. `OPEN` also ignored `If-Match`.
`SETPERMISSION` with `permission=null` sets 0755 and stays so: HDFS applies its default directory mode there too (`PermissionParam.getDirFsPermission`).

## Test

Ten cases of `WebHdfsIT` failed without the fix, among them `escapesLiteralNamesInRedirect`, `refusesRequestThatWouldBeAltered` and `nullPermissionKeepsModeOfReplacedFile`.

## Cost

U+FFFD, `#` and `%` must be escaped in a target.

## A misspelled parameter selected an unsafe default

**How it showed.** `SETPERMISSION&permissions=400` returned 200 and turned mode 0600 into 0755. Found by an independent model tester.

**Cause.** Like HDFS, the gateway ignored unknown names, and the default is 0755.

**Fix.** `ParameterNames` refuses an unknown name if the request lacks a parameter whose absence exposes, duplicates or mixes data. That also covers `offset` of an append, and `file_id` for `fileid` in
`FOLLOW`. An empty value is refused too in `SETPERMISSION` and the WebHDFS `APPEND`. Refusing it in streams was a mistake: a load test's followers send `fileid=` until they know the ID, and none could connect. Refusing every unknown name would break working clients. Even this rule would have broken fsspec, whose source shows
that it sends its option `tempdir` with every upload, so that name is known. Its option `permissions` is now refused; it never had an effect.

**Test.** The rows with misspelled names in `WebHdfsIT`, and `StreamEndpointIT.misspelledParameterIsRefused`.

## `null` removed the condition of an append

**How it showed.** `APPEND&offset=null&fileid=null`, which `jq` produces from an error response, was stored again by its retry. Found by an independent model tester.

**Cause.** The rule of HDFS that `null` means absent also covered the parameters that only ChainFS has.

**Fix.** Those two conditions and all parameters of streams refuse `null`. In a stream it had turned a resume into a new writer, and restarted a follower at 0 or in another file.

**Test.** `AtomicAppendIT.nullConditionIsRefused` and `StreamEndpointIT.nullParameterIsRefused` failed without the fix.
