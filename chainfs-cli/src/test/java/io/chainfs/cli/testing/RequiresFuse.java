package io.chainfs.cli.testing;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Skips tests on a machine without FUSE, or without the Python that makes the system calls. */
public final class RequiresFuse implements ExecutionCondition {
  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    for (String program : List.of("fusermount3", "python3")) {
      if (Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
          .noneMatch(directory -> Files.isExecutable(Path.of(directory, program)))) {
        return ConditionEvaluationResult.disabled(program + " is not on PATH");
      }
    }
    try {
      new RandomAccessFile("/dev/fuse", "r").close();
      return ConditionEvaluationResult.enabled("FUSE is available");
    } catch (IOException e) {
      return ConditionEvaluationResult.disabled("FUSE is unavailable: " + e.getMessage());
    }
  }
}
