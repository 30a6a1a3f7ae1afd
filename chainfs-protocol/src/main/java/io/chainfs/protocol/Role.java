package io.chainfs.protocol;

/** The privilege that a certificate grants. */
public enum Role {
  USER,
  ADMIN,
  /** A storage node or a metadata member. */
  NODE;

  /** Each role includes the privileges of the roles declared before it. */
  public boolean includes(Role requiredRole) {
    return compareTo(requiredRole) >= 0;
  }
}
