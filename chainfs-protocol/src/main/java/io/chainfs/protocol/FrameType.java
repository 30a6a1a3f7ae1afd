package io.chainfs.protocol;

/**
 * The first byte of every frame. Values below {@link #OPEN_STREAM} belong to the transport.
 *
 * <p>The body of {@link #EXPECT_CLUSTER} is a cluster UUID in UTF-8. A server of another cluster
 * refuses the connection. {@link #PING} and {@link #PONG} have no body.
 */
public final class FrameType {
  public static final byte HELLO = 1;
  public static final byte REQUEST = 2;
  public static final byte RESPONSE = 3;
  public static final byte EXPECT_CLUSTER = 4;

  public static final byte OPEN_STREAM = 16;
  public static final byte PACKET = 17;
  public static final byte ACK = 18;
  public static final byte STREAM_ERROR = 19;
  public static final byte PING = 20;
  public static final byte PONG = 21;

  private FrameType() {}
}
