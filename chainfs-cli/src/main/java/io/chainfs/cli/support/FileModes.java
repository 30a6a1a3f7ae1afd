package io.chainfs.cli.support;

/** The modes of the files and directories that commands create. */
public final class FileModes {
  private static final String PERMISSION_LETTERS = "rwxrwxrwx";
  private static final int UMASK = readUmask();

  public static final int DEFAULT_FILE_MODE = applyUmask(0644);
  public static final int DEFAULT_DIRECTORY_MODE = applyUmask(0755);

  private FileModes() {}

  public static int applyUmask(int mode) {
    return mode & ~UMASK;
  }

  /**
   * Returns the mode for a copy that has another group than its original. A user can then be in
   * either class, so both get only the access that they have in common.
   */
  public static int restrictForOtherGroup(int mode) {
    int commonBits = mode & (mode >> 3) & 0007;
    return (mode & ~0077) | (commonBits << 3) | commonBits;
  }

  /** Formats the lower nine bits, as in {@code rwxr-x---}. */
  public static String formatPermissions(int mode) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < PERMISSION_LETTERS.length(); index++) {
      text.append((mode & (0400 >> index)) == 0 ? '-' : PERMISSION_LETTERS.charAt(index));
    }
    return text.toString();
  }

  /** Java cannot query the umask, so bin/chainfs passes it. */
  private static int readUmask() {
    return Integer.parseInt(System.getProperty("chainfs.umask", "022"), 8);
  }
}
