package io.chainfs.client.internal.write;

/**
 * What the application has requested, in file offsets.
 *
 * @param sendLength bytes below this length are to be sent
 * @param syncLength a caller waits for the bytes below this length
 * @param closing whether {@code sendLength} is the file's final length
 */
record WriteDemand(long sendLength, long syncLength, boolean bulk, boolean closing) {}
