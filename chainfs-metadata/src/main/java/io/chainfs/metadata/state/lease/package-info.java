/** The table of open files, and the quotas that count them. */
package io.chainfs.metadata.state.lease;
