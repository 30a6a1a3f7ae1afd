package io.chainfs.simulation.cluster;

import com.google.protobuf.MessageLite;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.StreamError;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs every frame with its virtual time and decoded content, at the DEBUG level. */
final class FrameLogger {
  private static final Logger LOG = LoggerFactory.getLogger(FrameLogger.class);
  private static final List<RpcMethod<?, ?>> METHODS =
      Stream.of(
              NamespaceMethods.class,
              MembershipMethods.class,
              StorageMethods.class,
              AdminMethods.class,
              GroupMethods.class)
          .flatMap(type -> Stream.of(type.getFields()))
          .filter(field -> field.getType() == RpcMethod.class)
          .<RpcMethod<?, ?>>map(FrameLogger::getMethod)
          .toList();

  private FrameLogger() {}

  static void installIfEnabled(Simulation simulation) {
    if (LOG.isDebugEnabled()) {
      simulation
          .getNetwork()
          .addInterceptor(
              frame ->
                  LOG.debug(
                      "{} {} -> {} {}",
                      Duration.ofNanos(simulation.nanoTime()),
                      frame.getSource(),
                      frame.getDestination(),
                      describeFrame(frame)));
    }
  }

  private static String describeFrame(SimulatedFrame frame) {
    return switch (frame.getType()) {
      case FrameType.PACKET -> "Packet " + describeChainFrame(Frames.wrap(frame));
      case FrameType.ACK -> Frames.listAcks(frame).toString();
      case FrameType.OPEN_STREAM ->
          "OpenStream " + formatMessage(Frames.parseControlMessage(frame, OpenStream.parser()));
      case FrameType.STREAM_ERROR ->
          "StreamError " + formatMessage(Frames.parseControlMessage(frame, StreamError.parser()));
      default -> describeRpcFrame(frame);
    };
  }

  private static String describeChainFrame(ByteBuf frame) {
    return "stamp: %d offset: %d length: %d flags: %d"
        .formatted(
            ChainFrames.getStamp(frame),
            ChainFrames.getOffset(frame),
            ChainFrames.getPayloadBytes(frame),
            ChainFrames.getFlags(frame));
  }

  private static String describeRpcFrame(SimulatedFrame frame) {
    for (RpcMethod<?, ?> method : METHODS) {
      if (frame.isRequest(method)) {
        return method.name() + " " + formatMessage(frame.parseRequest(method));
      }
      if (frame.isResponse(method)) {
        MessageLite response =
            frame.getError().isPresent() ? frame.getError().get() : frame.parseResponse(method);
        return method.name()
            + " "
            + formatMessage(frame.parseRequest(method))
            + " => "
            + formatMessage(response);
      }
    }
    return "type: " + frame.getType();
  }

  private static String formatMessage(MessageLite message) {
    return TextFormat.printer().emittingSingleLine(true).printToString((MessageOrBuilder) message);
  }

  private static RpcMethod<?, ?> getMethod(Field field) {
    try {
      return (RpcMethod<?, ?>) field.get(null);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
