/* Planted bugs. -DBUG=NAME selects one. */
#define NONE 0
#define UNCONFIRMED_CONTINUATION 1 /* A new member starts at the acked length, without a copy. */
#define TIMEOUT_DECIDES_LENGTH 2 /* Uncertain answers decide without the other members. */
#define FENCE_ACCEPTS_STALE_REPLICA 3 /* A fence raises the stamp before it is checked. */
#define ACK_COUNTS_BEFORE_COMMIT 4
#define COMMIT_IGNORES_LEASE_EPOCH 5
#define FENCE_KEEPS_STREAM 6
#define TWO_ACKS_SUFFICE 7
#define COMMIT_BEFORE_RESEND 8
#define CERTAIN_BEFORE_RESEND 9
#define PROMOTION_SKIPS_COPY 10 /* A promoted standby acks the start length as it is. */
#define STANDBY_GIVES_LENGTH 11 /* Lease recovery fences the standby like a member. */
#define STANDBY_IS_READ 12 /* A reader asks the standby. */
#define STANDBY_IS_COUNTED 13 /* Lease recovery keeps the standby without a copy. */
#define FOLLOWER_SURVIVES_PROMOTION 14
#define DEMOTION_KEEPS_ID 15
#define DEMOTION_BEFORE_COMMIT 16
#define DEMOTION_KEEPS_STAMP 17
#define DELAYED_FOLLOW_RESETS_STAMP 18
#define DEMOTION_IGNORES_TOMBSTONE 19
#define SEAL_KEEPS_STANDBY 20
#define ALLOCATION_KEEPS_SUCCESSOR 21 /* A new member shares its node with the successor. */

#ifndef BUG
#define BUG NONE
#endif

/* These are variables, so that the verifier's message names the violated one. */
hidden byte P1_durability = 1, P2_visibility = 2, P2_monotonic_length = 3, P3_single_writer = 4;
hidden byte P4_prefix = 5, P5_three_copies = 6, P6_stale_replicas = 7, standby_invariant = 8;

/* -DONLY_PROPERTY=NAME shows that a planted bug violates that property, whatever fails earlier. */
#ifdef ONLY_PROPERTY
#define check(property, condition) assert(property != ONLY_PROPERTY || (condition))
#else
#define check(property, condition) assert(property == 0 || (condition))
#endif
