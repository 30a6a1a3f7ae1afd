package io.chainfs.bench.support;

import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the errors of a run and keeps the first messages. Thread-safe. */
public final class ErrorLog implements Serializable {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = LoggerFactory.getLogger(ErrorLog.class);
  private static final int MAX_MESSAGE_COUNT = 10;

  private final List<String> messages = new ArrayList<>();
  private long count;

  public synchronized void addError(String message) {
    count++;
    if (messages.size() < MAX_MESSAGE_COUNT) {
      messages.add(message);
    }
  }

  public void addError(String operation, Throwable error) {
    LOG.debug("{} failed", operation, error);
    addError(operation + ": " + error);
  }

  public synchronized void addAll(ErrorLog other) {
    List<String> otherMessages = other.getMessages();
    otherMessages.forEach(this::addError);
    count += other.getCount() - otherMessages.size();
  }

  /** Runs {@code task} and records its failure. Returns true if it succeeded. */
  public boolean runTask(String operation, Tasks.Task task) {
    try {
      task.run();
      return true;
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      addError(operation, error);
    } catch (Throwable error) {
      addError(operation, error);
    }
    return false;
  }

  public synchronized void throwFirstError() throws IOException {
    if (count > 0) {
      throw new IOException(messages.get(0));
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getMessages() {
    return List.copyOf(messages);
  }
}
