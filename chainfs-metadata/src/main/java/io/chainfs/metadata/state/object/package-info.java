/** The tables and the key order behind the S3 endpoint. */
package io.chainfs.metadata.state.object;
