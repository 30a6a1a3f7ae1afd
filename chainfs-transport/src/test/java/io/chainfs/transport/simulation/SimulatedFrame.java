package io.chainfs.transport.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.ErrorResponse;
import io.chainfs.transport.rpc.RpcFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;

/** A frame as it leaves its sender. An interceptor inspects it and may apply a fault. */
public final class SimulatedFrame {
  private final SimulatedConnection sender;
  private final long sentNanos;
  private final RpcFrame rpcFrame;

  /** This frame if it is a request, or the request that it answers. */
  private final SimulatedFrame request;

  private byte[] bytes;
  private boolean corrupt;
  private boolean dropped;
  private boolean held;

  SimulatedFrame(SimulatedConnection sender, byte[] bytes, long sentNanos) {
    this.sender = sender;
    this.sentNanos = sentNanos;
    this.bytes = bytes;
    this.rpcFrame = decodeRpcFrame(bytes);
    if (rpcFrame == null) {
      request = null;
    } else if (getType() == FrameType.REQUEST) {
      request = this;
      sender.getRequests().put(rpcFrame.callId(), this);
    } else {
      request = sender.getRequests().get(rpcFrame.callId());
    }
  }

  public String getSource() {
    return sender.getHost();
  }

  public String getDestination() {
    return sender.getPeerHost();
  }

  /** Returns the virtual time at which the sender's end of the connection was created. */
  public long getConnectionStartNanos() {
    return sender.getStartNanos();
  }

  /** Returns one of the {@link FrameType} constants. */
  public byte getType() {
    return bytes[0];
  }

  /** Returns the content, starting with the frame type. The caller must not modify it. */
  public byte[] getBytes() {
    return bytes;
  }

  public boolean isRequest(RpcMethod<?, ?> method) {
    return request == this && (rpcFrame.code() & ~RpcMethod.RELAY_FLAG) == method.id();
  }

  /** Returns whether this is a response to {@code method}, successful or not. */
  public boolean isResponse(RpcMethod<?, ?> method) {
    return request != null && request != this && request.isRequest(method);
  }

  public boolean isSuccessfulResponse(RpcMethod<?, ?> method) {
    return isResponse(method) && rpcFrame.code() == RpcFrame.STATUS_OK;
  }

  /** Returns the virtual time at which the request of this RPC frame was sent. */
  public long getRequestNanos() {
    return request.sentNanos;
  }

  /** Returns the error of a failed response, and otherwise an empty value. */
  public Optional<ErrorResponse> getError() {
    return rpcFrame != null && request != this && rpcFrame.code() == RpcFrame.STATUS_ERROR
        ? Optional.of(parseMessage(ErrorResponse.parser()))
        : Optional.empty();
  }

  /** Returns the message of this request, or of the request that this response answers. */
  public <Q extends MessageLite> Q parseRequest(RpcMethod<Q, ?> method) {
    return request.parseMessage(method.requestParser());
  }

  public <R extends MessageLite> R parseResponse(RpcMethod<?, R> method) {
    return parseMessage(method.responseParser());
  }

  /** Discards only this frame. TCP never does that, so use it for RPC frames alone. */
  public void drop() {
    dropped = true;
  }

  /** Stalls this frame, and the frames behind it on its connection, until {@link #release}. */
  public void hold() {
    held = true;
  }

  public void release() {
    held = false;
    sender.resumeOutput();
  }

  /** Delivers this RPC frame after {@code delay}, while later frames overtake it. */
  public void delay(Duration delay) {
    drop();
    duplicate(delay);
  }

  /** Delivers this RPC frame once more after {@code delay}. May be called at any later time. */
  public void duplicate(Duration delay) {
    sender.sendLater(this, delay);
  }

  /** Returns whether an earlier interceptor has flipped a bit. */
  public boolean isCorrupt() {
    return corrupt;
  }

  public void flipBit(int bitIndex) {
    corrupt = true;
    bytes = bytes.clone();
    bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
  }

  /** Replaces the message of a request, or turns a response into a successful one. */
  public void replaceMessage(MessageLite message) {
    bytes =
        encodeRpcFrame(getType(), request == this ? rpcFrame.code() : RpcFrame.STATUS_OK, message);
  }

  /** Sends a frame back to this frame's sender. No interceptor sees it. */
  public void forgeReply(byte[] reply) {
    sender.injectInput(reply);
  }

  /** Answers this request in place of the server, which still receives it unless it is dropped. */
  public void forgeResponse(MessageLite message) {
    forgeReply(encodeRpcFrame(FrameType.RESPONSE, RpcFrame.STATUS_OK, message));
  }

  /** Like {@link #forgeResponse}, for a refusal. */
  public void forgeError(ChainFsException error) {
    forgeReply(encodeRpcFrame(FrameType.RESPONSE, RpcFrame.STATUS_ERROR, error.toResponse()));
  }

  /** Resets the connection, which discards this frame and all others in transit. */
  public void resetConnection() {
    sender.reset();
  }

  boolean isDropped() {
    return dropped;
  }

  boolean isHeld() {
    return held;
  }

  private byte[] encodeRpcFrame(byte type, int code, MessageLite message) {
    ByteBuf output = Unpooled.wrappedBuffer(new byte[RpcFrame.getEncodedBytes(message)]).clear();
    RpcFrame.encode(output, type, rpcFrame.callId(), code, message);
    return output.array();
  }

  private <M> M parseMessage(Parser<M> parser) {
    try {
      return rpcFrame.parseMessage(parser);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns null for other frame types, and for the malformed frames that tests send. */
  private static RpcFrame decodeRpcFrame(byte[] bytes) {
    if (bytes[0] != FrameType.REQUEST && bytes[0] != FrameType.RESPONSE) {
      return null;
    }
    try {
      return RpcFrame.decode(Unpooled.wrappedBuffer(bytes), bytes[0]);
    } catch (IOException e) {
      return null;
    }
  }

  /** Tells the receiver that a part of this held frame has arrived. */
  public void reportPartialArrival() {
    sender.reportPartialFrameToPeer();
  }

  @Override
  public String toString() {
    return "%s -> %s type=%d length=%d%s"
        .formatted(
            getSource(),
            getDestination(),
            getType(),
            bytes.length,
            request == null ? "" : " methodId=" + request.rpcFrame.code());
  }
}
