/** The S3 endpoint. docs/use/s3.md has its behavior, and journal/s3.md the reasons. */
package io.chainfs.gateway.s3;
