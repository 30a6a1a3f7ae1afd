package io.chainfs.cli.support;

import io.chainfs.config.ConfigurationException;
import io.chainfs.config.TerminalText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an expected error as one line. Any other exception is a bug and keeps its stack trace. */
public final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
  /** The message of these exceptions is only a path. */
  private static final Map<Class<?>, String> REASONS =
      Map.of(
          NoSuchFileException.class, "no such file or directory",
          AccessDeniedException.class, "permission denied",
          FileAlreadyExistsException.class, "already exists",
          NotDirectoryException.class, "not a directory",
          DirectoryNotEmptyException.class, "directory not empty",
          FileSystemLoopException.class, "symbolic link cycle");

  @Override
  public int handleParseException(ParameterException error, String[] arguments) throws IOException {
    CommandLine command = error.getCommandLine();
    String hint = "see '" + command.getCommandSpec().qualifiedName() + " --help'";
    if (error instanceof UnmatchedArgumentException unmatched
        && !unmatched.getSuggestions().isEmpty()) {
      hint = "did you mean '" + unmatched.getSuggestions().get(0) + "'?";
    }
    printError(command, error.getMessage() + "; " + hint);
    printJsonError(command, error);
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(Exception error, CommandLine command, ParseResult result)
      throws Exception {
    Throwable cause = error instanceof UncheckedIOException ? error.getCause() : error;
    if (!(cause instanceof IOException || cause instanceof ConfigurationException)) {
      throw error;
    }
    printError(command, cause);
    printJsonError(command, cause);
    return cause instanceof ConfigurationException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  public static void printError(CommandLine command, Throwable error) {
    // A reader such as head has closed standard output on purpose.
    if (!"Broken pipe".equals(error.getMessage())) {
      printError(command, describeError(error));
    }
  }

  private static void printError(CommandLine command, String message) {
    findOutputOptions(command).ifPresent(output -> output.recordError(message));
    command.getOut().flush();
    command.getErr().println("chainfs: " + TerminalText.escape(message));
  }

  /** With {@code --json}, a command that fails before its report prints the error as its object. */
  private static void printJsonError(CommandLine command, Throwable error) throws IOException {
    OptionSpec option = command.getCommandSpec().findOption("--json");
    if (option != null
        && Boolean.TRUE.equals(option.getValue())
        && findOutputOptions(command).filter(OutputOptions::hasPrintedObject).isEmpty()) {
      command.getOut().println(Json.format(Map.of("error", describeError(error))));
    }
  }

  private static Optional<OutputOptions> findOutputOptions(CommandLine command) {
    return command.getMixins().values().stream()
        .filter(OutputOptions.class::isInstance)
        .map(OutputOptions.class::cast)
        .findFirst();
  }

  public static String describeError(Throwable error) {
    String type = error.getClass().getSimpleName();
    if (error instanceof FileSystemException fileError && fileError.getReason() == null) {
      return error.getMessage() + ": " + REASONS.getOrDefault(error.getClass(), type);
    }
    return Objects.requireNonNullElse(error.getMessage(), type);
  }
}
