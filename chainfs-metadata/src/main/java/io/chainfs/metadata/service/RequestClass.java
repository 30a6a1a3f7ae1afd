package io.chainfs.metadata.service;

/** Selects a bounded queue. Classes are served in this order, each with its own quota. */
public enum RequestClass {
  /** Registrations, sequence records and damage reports. */
  MEMBERSHIP,
  /** Pipeline allocation and commit, and lease recovery. */
  RECOVERY,
  /** Namespace operations of constant cost. */
  NAMESPACE,
  /** Listings and recursive deletes. */
  BULK,
  /** Repair, inventory, deletion queues and reclamation. */
  BACKGROUND
}
