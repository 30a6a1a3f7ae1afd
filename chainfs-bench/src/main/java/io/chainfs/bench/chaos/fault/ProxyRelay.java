package io.chainfs.bench.chaos.fault;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Forwards one direction of a proxied connection. While that direction is blocked, it holds back
 * bytes and the close, as TCP does when packets are lost. Confined to the channels' event loop.
 */
final class ProxyRelay extends ChannelInboundHandlerAdapter {
  private final Channel input;
  private final Channel output;
  private final BooleanSupplier blockCondition;
  private final Queue<ByteBuf> heldBuffers = new ArrayDeque<>();
  private boolean blocked;

  ProxyRelay(Channel input, Channel output, BooleanSupplier blockCondition) {
    this.input = input;
    this.output = output;
    this.blockCondition = blockCondition;
  }

  /** Evaluates the block condition again. Any thread may call this. */
  void updateBlocking(boolean resetIfUnblocked) {
    if (!input.eventLoop().inEventLoop()) {
      input.eventLoop().execute(() -> updateBlocking(resetIfUnblocked));
      return;
    }
    boolean wasBlocked = blocked;
    blocked = blockCondition.getAsBoolean();
    if (wasBlocked && !blocked && resetIfUnblocked) {
      output.close();
      input.close();
    }
    forwardBuffers();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    heldBuffers.add((ByteBuf) message);
    forwardBuffers();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    forwardBuffers();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    input.close();
  }

  /** A write to a closed output releases the buffer. */
  void forwardBuffers() {
    if (blocked && output.isOpen()) {
      input.config().setAutoRead(false);
      return;
    }
    while (!heldBuffers.isEmpty()) {
      output.writeAndFlush(heldBuffers.remove()).addListener(written -> updateAutoRead());
    }
    updateAutoRead();
    if (!input.isOpen()) {
      output.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private void updateAutoRead() {
    input.config().setAutoRead(!blocked && (output.isWritable() || !output.isOpen()));
  }
}
