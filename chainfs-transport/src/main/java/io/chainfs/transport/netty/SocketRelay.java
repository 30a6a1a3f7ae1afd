package io.chainfs.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins an event loop to a thread that does the system calls and TLS of many of its low-latency
 * connections. Frames are copied in both directions, so the two threads share no per-frame state.
 */
final class SocketRelay {
  private final NettyEventLoop socketLoop;

  // Confined to the socket thread.
  private final BatchQueue<NettyConnection> receivedFrames;
  private final List<SocketHandler> throttledSockets = new ArrayList<>();

  // Confined to the event loop.
  private final BatchQueue<SocketHandler> outgoingBytes;
  private int connectionCount;

  SocketRelay(NettyEventLoop eventLoop, NettyEventLoop socketLoop, ByteBufAllocator allocator) {
    this.socketLoop = socketLoop;
    receivedFrames =
        new BatchQueue<>(
            socketLoop, eventLoop, allocator, NettyConnection::deliverFrame, this::resumeSockets);
    // Replies need requests, which the same socket thread reads, so this direction limits itself.
    outgoingBytes =
        new BatchQueue<>(eventLoop, socketLoop, allocator, SocketHandler::sendBytes, () -> {});
  }

  NettyEventLoop getSocketLoop() {
    return socketLoop;
  }

  int getConnectionCount() {
    return connectionCount;
  }

  void addConnection() {
    connectionCount++;
  }

  void sendOutput(SocketHandler socket, OutputQueue output) {
    output.moveTo(outgoingBytes.addEntry(socket, Math.toIntExact(output.getQueuedBytes())));
  }

  /** Closes the socket after its output has been sent. */
  void removeConnection(SocketHandler socket) {
    connectionCount--;
    outgoingBytes.submitBatch();
    socketLoop.tryExecute(socket::close);
  }

  /** Runs on the socket thread. Throttles the socket while the event loop is far behind. */
  void forwardFrame(SocketHandler socket, NettyConnection connection, ByteBuf frame) {
    receivedFrames
        .addEntry(connection, frame.readableBytes())
        .writeBytes(frame, frame.readerIndex(), frame.readableBytes());
    if (receivedFrames.isCongested() && !socket.isThrottled()) {
      socket.setThrottled(true);
      throttledSockets.add(socket);
    }
  }

  /** Runs on the socket thread. */
  void submitFrames() {
    receivedFrames.submitBatch();
  }

  private void resumeSockets() {
    throttledSockets.forEach(socket -> socket.setThrottled(false));
    throttledSockets.clear();
  }
}
