/** Formats the audit log. Records are immutable, so the logger's thread can format them. */
package io.chainfs.metadata.audit;
