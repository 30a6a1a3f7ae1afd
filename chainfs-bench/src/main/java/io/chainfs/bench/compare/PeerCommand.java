package io.chainfs.bench.compare;

import io.chainfs.bench.support.OptionValues;
import io.chainfs.transport.netty.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code bench peer}. */
@Command(
    name = "peer",
    description = "Run one HDFS or BookKeeper server in the foreground, without authentication.",
    sortOptions = false,
    showDefaultValues = true,
    abbreviateSynopsis = true)
@SuppressWarnings("NullAway.Init") // picocli initializes the fields.
public final class PeerCommand implements Callable<Integer> {
  enum ServerKind {
    NAMENODE(Product.HDFS, true),
    DATANODE(Product.HDFS, false),
    ZOOKEEPER(Product.BOOKKEEPER, true),
    BOOKIE(Product.BOOKKEEPER, false);

    private final Product product;
    private final boolean isCoordinator;

    ServerKind(Product product, boolean isCoordinator) {
      this.product = product;
      this.isCoordinator = isCoordinator;
    }

    @Override
    public String toString() {
      return OptionValues.formatEnum(this);
    }
  }

  static final class AddressConverter implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      try {
        return Addresses.parse(text);
      } catch (IOException error) {
        throw new TypeConversionException(error.getMessage());
      }
    }
  }

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "SERVER", description = "${COMPLETION-CANDIDATES}.")
  private ServerKind kind;

  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "The listen address. HDFS servers also use the next two ports.")
  private InetSocketAddress address;

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "For a datanode or bookie: the address of the namenode or zookeeper.")
  private @Nullable InetSocketAddress coordinator;

  @Option(
      names = "--directory",
      required = true,
      description = "For configuration, log and data. A namenode or zookeeper needs a new one.")
  private Path directory;

  @Mixin private PeerOptions peerOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (kind.isCoordinator != (coordinator == null)) {
      throw new ParameterException(
          spec.commandLine(),
          kind + (kind.isCoordinator ? " does not accept" : " requires") + " --coordinator");
    }
    try (Peer peer = Peer.create(kind.product, peerOptions)) {
      Path serverDirectory = Files.createDirectories(directory.toAbsolutePath());
      PeerServer server =
          coordinator == null
              ? peer.startCoordinator(serverDirectory, address)
              : peer.startNode(serverDirectory, address, coordinator);
      spec.commandLine()
          .getOut()
          .printf(
              "Started %s pid=%d uri=%s%n",
              kind, server.getPid(), peer.getUri(coordinator == null ? address : coordinator))
          .flush();
      server.awaitSuccess();
    }
    return 0;
  }
}
