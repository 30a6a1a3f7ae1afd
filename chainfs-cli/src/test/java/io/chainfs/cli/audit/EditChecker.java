package io.chainfs.cli.audit;

import io.chainfs.cli.audit.Violation.Check;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Checks that each read of an {@link EditedFile} returned a version that existed during it. */
final class EditChecker {
  /** The content after an edit. During an append, a prefix of at least minLength is visible. */
  @SuppressWarnings("ArrayRecordComponent") // Versions are never compared.
  private record Version(Call edit, int minLength, byte[] bytes) {
    boolean explainsRead(Call read) {
      if (read.isBefore(edit)
          || read.length() > bytes.length
          || read.length()
              < (edit.isSuccessful() && edit.isBefore(read) ? bytes.length : minLength)) {
        return false;
      }
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, 0, (int) read.length());
      return (int) checksum.getValue() == Integer.parseInt(read.detail());
    }
  }

  private EditChecker() {}

  static List<Violation> findViolations(List<Call> calls) {
    List<Version> versions = replayEdits(calls);
    List<Violation> violations = new ArrayList<>();
    for (Call call : calls) {
      if (call.hasFailed() && !isFailedByTruncation(call, versions)) {
        violations.add(
            new Violation(Check.NO_UNEXPECTED_ERROR, call, "no truncation explains the error"));
      } else if (call.operation() == Operation.READ_VERSION
          && call.isSuccessful()
          && !matchesVersion(call, versions)) {
        violations.add(
            new Violation(Check.READER_SEES_ONE_VERSION, call, "no current version has this CRC"));
      }
    }
    return violations;
  }

  private static List<Version> replayEdits(List<Call> calls) {
    List<Version> versions = new ArrayList<>();
    byte[] bytes = new byte[0];
    for (Call call : calls) {
      if (call.operation() != Operation.READ_VERSION) {
        int keptLength = (int) Math.min(bytes.length, call.length());
        bytes = Arrays.copyOf(bytes, (int) call.length());
        if (call.operation() == Operation.EXTEND) {
          byte[] addedBytes =
              new Content(Long.parseLong(call.detail()))
                  .generateBytes(0, keptLength, bytes.length - keptLength);
          System.arraycopy(addedBytes, 0, bytes, keptLength, addedBytes.length);
        }
        versions.add(new Version(call, keptLength, bytes));
      }
    }
    return versions;
  }

  private static boolean matchesVersion(Call read, List<Version> versions) {
    for (int index = versions.size() - 1; index >= 0; index--) {
      Version version = versions.get(index);
      if (version.explainsRead(read)) {
        return true;
      }
      if (version.edit.isSuccessful() && version.edit.isBefore(read)) {
        break;
      }
    }
    return false;
  }

  private static boolean isFailedByTruncation(Call call, List<Version> versions) {
    return call.operation() == Operation.READ_VERSION
        && call.outcome().equals("FILE_TRUNCATED")
        && versions.stream()
            .map(Version::edit)
            .filter(edit -> edit.operation() == Operation.TRUNCATE)
            .anyMatch(edit -> !edit.isBefore(call) && !call.isBefore(edit));
  }
}
