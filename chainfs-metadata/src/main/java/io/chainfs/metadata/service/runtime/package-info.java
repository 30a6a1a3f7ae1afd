/** The dependencies, settings and metrics of the service. */
package io.chainfs.metadata.service.runtime;
