package io.chainfs.cli.certs;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Reads and atomically replaces PEM files. */
final class PemFiles {
  private PemFiles() {}

  static <T> T readObject(Path file, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new IOException("%s has no PEM-encoded %s".formatted(file, type.getSimpleName()));
      }
      return type.cast(content);
    } catch (DecoderException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  static void writeKey(Path file, PrivateKey key) throws IOException {
    writeObject(file, new PemObject("PRIVATE KEY", key.getEncoded()), "rw-------");
  }

  static void writeCertificate(Path file, X509CertificateHolder certificate) throws IOException {
    writeObject(file, new PemObject("CERTIFICATE", certificate.getEncoded()), "rw-r--r--");
  }

  static void writeRevocationList(Path file, X509CRLHolder list) throws IOException {
    writeObject(file, new PemObject("X509 CRL", list.getEncoded()), "rw-r--r--");
  }

  private static void writeObject(Path file, PemObject object, String permissions)
      throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(object);
    }
    // A temporary file has mode 0600 from its creation.
    Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), null, null);
    try {
      Files.writeString(temporaryFile, text.toString(), StandardOpenOption.SYNC);
      Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
