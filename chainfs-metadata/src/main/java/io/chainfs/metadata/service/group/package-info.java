/** Relays calls between members, and finalizes upgrades. */
package io.chainfs.metadata.service.group;
