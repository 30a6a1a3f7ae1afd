package io.chainfs.gateway.s3;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;

/**
 * Recognizes a virtual-hosted request, whose path has no bucket. Served as path-style, its key's
 * first component would select another bucket.
 *
 * @param configuredNames the endpoint's names besides localhost and those of its certificate
 */
record HostNames(List<String> configuredNames) {
  private static final Integer DNS_NAME_TYPE = 2;

  void checkPathStyle(Request request) throws S3Exception {
    String host = normalizeName(Request.getServerName(request));
    Set<String> names = new HashSet<>(Set.of("localhost"));
    configuredNames.forEach(name -> names.add(normalizeName(name)));
    addCertificateNames(request, names);
    if (!names.contains(host) && names.stream().anyMatch(name -> host.endsWith("." + name))) {
      throw S3Error.INVALID_REQUEST.createException(
          "Host=%s is a subdomain of the gateway, which has no virtual-hosted addressing; configure the client for path-style addressing, or pass this name as --s3-name"
              .formatted(host));
    }
  }

  private static void addCertificateNames(Request request, Set<String> names) throws S3Exception {
    EndPoint.SslSessionData tls =
        request.getConnectionMetaData().getConnection().getEndPoint().getSslSessionData();
    if (tls == null) {
      return;
    }
    X509Certificate certificate = (X509Certificate) tls.sslSession().getLocalCertificates()[0];
    try {
      Collection<List<?>> entries = certificate.getSubjectAlternativeNames();
      for (List<?> entry : Objects.requireNonNullElse(entries, List.<List<?>>of())) {
        if (DNS_NAME_TYPE.equals(entry.get(0))) {
          names.add(normalizeName((String) entry.get(1)));
        }
      }
    } catch (CertificateParsingException e) {
      throw S3Error.INTERNAL_ERROR.createException("the gateway's certificate is invalid: " + e);
    }
  }

  private static String normalizeName(String name) {
    return (name.endsWith(".") ? name.substring(0, name.length() - 1) : name)
        .toLowerCase(Locale.ROOT);
  }
}
