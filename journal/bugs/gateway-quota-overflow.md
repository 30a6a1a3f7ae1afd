# The gateway reported a negative quota

- **Found by** a review of the code.
- **How it showed.** For a quota of `Long.MAX_VALUE`, `GETQUOTAUSAGE` and `GETCONTENTSUMMARY` gave a negative `quota` and a wrapped `spaceQuota`.
- **Cause.** The conversion to the units of HDFS adds 1 and multiplies by 3. Only the Hadoop connector's copy of it saturated.
- **Fix.** Both use the saturating conversion, which is now in `Quota`.
- **Test.** `WebHdfsIT.largestQuotaDoesNotOverflow` failed without the fix.
- **Cost.** None.
