/** The process of a metadata member: real threads, ports, backups and the restore. */
package io.chainfs.metadata.server;
