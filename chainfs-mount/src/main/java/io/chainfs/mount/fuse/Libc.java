package io.chainfs.mount.fuse;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.nio.file.Path;

/** The system calls that Java lacks, for 64-bit Linux. */
final class Libc {
  static final int O_RDWR = 2;
  static final int O_CLOEXEC = 0x80000;
  static final int O_PATH = 0x200000;
  static final int LOCK_EX = 2;
  static final int LOCK_NB = 4;

  static {
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private Libc() {}

  /** Returns a link that leads to the descriptor's file even if a mount hides it. */
  static Path getDescriptorPath(int descriptor) {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  static native int close(int descriptor);

  static native int open(String path, int flags) throws LastErrorException;

  static native int flock(int descriptor, int operation);

  static native long read(int descriptor, Pointer buffer, long size) throws LastErrorException;

  static native long write(int descriptor, Pointer buffer, long size) throws LastErrorException;

  static native long write(int descriptor, byte[] buffer, long size) throws LastErrorException;

  static native long writev(int descriptor, long[] vectors, int count) throws LastErrorException;

  static native int getuid();

  static native int getgid();
}
