/**
 * The operations that need package-private members of Ratis, so that the compiler checks them
 * against each new version. Only io.chainfs.metadata.log.ratis calls them, on any thread.
 */
package org.apache.ratis.server.impl;
