package io.chainfs.mount.fuse;

/** Error numbers of Linux on x86-64 and AArch64. */
public enum Errno {
  EPERM(1),
  ENOENT(2),
  EINTR(4),
  EIO(5),
  EBADF(9),
  EACCES(13),
  EFAULT(14),
  EBUSY(16),
  EEXIST(17),
  ENODEV(19),
  ENOTDIR(20),
  EISDIR(21),
  EINVAL(22),
  ENOTTY(25),
  ENOSPC(28),
  ENAMETOOLONG(36),
  ENOSYS(38),
  ENOTEMPTY(39),
  EILSEQ(84),
  EOPNOTSUPP(95),
  ECONNABORTED(103),
  ENOTCONN(107),
  ESTALE(116),
  EDQUOT(122);

  private final int number;

  Errno(int number) {
    this.number = number;
  }

  public int getNumber() {
    return number;
  }
}
