/** Renders the status page from the reports that it polls. */
package io.chainfs.metadata.status;
