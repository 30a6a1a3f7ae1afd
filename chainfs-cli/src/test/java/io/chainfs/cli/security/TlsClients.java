package io.chainfs.cli.security;

import io.chainfs.transport.netty.Addresses;
import io.chainfs.transport.netty.TlsContext;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/** Clients on the JDK's TLS implementation, which is independent of the servers' BoringSSL. */
final class TlsClients {
  private final SSLContext context;

  /** Trusts the CA of {@code trustDirectory}, and presents the identity if there is one. */
  TlsClients(Path trustDirectory, Optional<Path> identityDirectory) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(trustDirectory.resolve(TlsContext.CA_FILE).toFile());
    identityDirectory.ifPresent(
        directory ->
            builder.keyManager(
                directory.resolve(TlsContext.CERTIFICATE_FILE).toFile(),
                directory.resolve(TlsContext.KEY_FILE).toFile()));
    context = ((JdkSslContext) builder.build()).context();
  }

  TlsClients(Path tlsDirectory) throws IOException {
    this(tlsDirectory, Optional.of(tlsDirectory));
  }

  Socket openSocket(String hostAndPort) throws IOException {
    InetSocketAddress address = Addresses.parse(hostAndPort);
    Socket socket =
        context.getSocketFactory().createSocket(address.getAddress(), address.getPort());
    socket.setSoTimeout(20_000);
    return socket;
  }

  /** Verifies the server's host name, as browsers and Prometheus do. */
  HttpClient createHttpClient() {
    return HttpClient.newBuilder().sslContext(context).build();
  }

  HttpResponse<String> fetchPage(String address, String path)
      throws IOException, InterruptedException {
    return createHttpClient()
        .send(
            HttpRequest.newBuilder(URI.create("https://" + address + path)).build(),
            HttpResponse.BodyHandlers.ofString());
  }
}
