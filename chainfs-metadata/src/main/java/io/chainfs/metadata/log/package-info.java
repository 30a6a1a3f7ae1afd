/**
 * The interfaces between the metadata service and consensus, which run on the service's event loop,
 * and the types that the packages below share. Those depend one way: member, ratis, directory, and
 * then peer and snapshot.
 */
package io.chainfs.metadata.log;
