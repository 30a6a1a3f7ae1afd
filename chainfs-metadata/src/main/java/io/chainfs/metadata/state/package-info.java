/**
 * The deterministic state machine and its read views. Only the serving loop applies entries. A
 * released feature level must keep writing the same bytes, error messages included, so see {@code
 * FeatureLevel} before changing any package below this one.
 */
package io.chainfs.metadata.state;
