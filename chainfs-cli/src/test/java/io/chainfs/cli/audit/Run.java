package io.chainfs.cli.audit;

/** A maximal range of file offsets whose bytes equal the {@link Content} of one writer. */
record Run(int writerId, long start, long end) {
  static Run parseRun(String text) {
    String[] fields = text.split(":", 3);
    return new Run(
        Integer.parseInt(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
  }

  @Override
  public String toString() {
    return writerId + ":" + start + ":" + end;
  }
}
