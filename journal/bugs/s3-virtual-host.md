# A virtual-hosted request overwrote an object of another bucket

- **Found by** a model tester, from public bug reports. A PutObject of `reports/summary` to `scratch.localhost` replaced `summary` in the bucket `reports`.
- **Cause.** The endpoint read only the path.
- **Fix.** `HostNames` refuses a `Host` that is a subdomain of `localhost`, of a name in the certificate or of an `--s3-name`, unless it is such a name itself.
- **Rejected.** Comparing the first label with the buckets lets any user break the endpoint `s3.example.com` by creating the bucket `s3`. Refusing all unknown names breaks every load balancer.
- **Test.** `S3ObjectIT.virtualHostedRequestIsRefusedBeforeItsSignatureCounts`.
- **Limit.** A name that the gateway was not told, or knows only through a wildcard certificate, is not protected.
