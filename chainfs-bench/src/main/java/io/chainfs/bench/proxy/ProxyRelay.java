package io.chainfs.bench.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Forwards one direction of a proxied connection. While that direction is blocked, it holds back
 * bytes and the close, as TCP does when packets are lost. Confined to the channels' event loop.
 */
final class ProxyRelay extends ChannelInboundHandlerAdapter {
  private record HeldBuffer(ByteBuf bytes, long dueNanos) {}

  private final Channel input;
  private final Channel output;
  private final BooleanSupplier blockCondition;
  private final Supplier<Duration> delay;
  private final Queue<HeldBuffer> heldBuffers = new ArrayDeque<>();
  private boolean blocked;
  private boolean timerScheduled;

  ProxyRelay(
      Channel input, Channel output, BooleanSupplier blockCondition, Supplier<Duration> delay) {
    this.input = input;
    this.output = output;
    this.blockCondition = blockCondition;
    this.delay = delay;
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
    heldBuffers.add(new HeldBuffer((ByteBuf) message, System.nanoTime() + delay.get().toNanos()));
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
      long remainingNanos = heldBuffers.element().dueNanos() - System.nanoTime();
      if (remainingNanos > 0 && output.isOpen()) {
        scheduleForwarding(remainingNanos);
        break;
      }
      output.writeAndFlush(heldBuffers.remove().bytes()).addListener(written -> updateAutoRead());
    }
    updateAutoRead();
    if (!input.isOpen() && heldBuffers.isEmpty()) {
      output.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private void scheduleForwarding(long delayNanos) {
    if (!timerScheduled) {
      timerScheduled = true;
      input
          .eventLoop()
          .schedule(
              () -> {
                timerScheduled = false;
                forwardBuffers();
              },
              delayNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  private void updateAutoRead() {
    input.config().setAutoRead(!blocked && (output.isWritable() || !output.isOpen()));
  }
}
