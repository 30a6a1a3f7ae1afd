/* Bounds. ProtocolModelTest sets them for each search. */
#ifndef MAX_LENGTH
#define MAX_LENGTH 1 /* bytes that the writer sends; at most 2 */
#endif
#ifndef MAX_ALLOCATIONS
#define MAX_ALLOCATIONS 1 /* pipelines after the first; at most 3 */
#endif
#ifndef MAX_RECOVERIES
#define MAX_RECOVERIES 1 /* attempts of lease recovery; at most 2 */
#endif
#ifndef MAX_STANDBYS
#define MAX_STANDBYS 1 /* SetStandby entries; demotions are not limited */
#endif
#ifndef SUCCESSORS
#define SUCCESSORS 0 /* whether a SetStandby entry may name a successor */
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif
#ifndef READER
#define READER 0 /* whether a reader runs, one message at a time */
#endif
/*
 * Whether to omit steps that only add interleavings: a member acks whatever it can at once, a
 * released replica is deleted at once unless a reader may ask it, and the writer stops once a
 * recovery has decided.
 */
#ifndef REDUCED
#define REDUCED 1
#endif

#define NODE_COUNT 4
#define STAMP_COUNT (2 + MAX_ALLOCATIONS + MAX_RECOVERIES)
/* One more than the highest replica ID. An ID of 0 means none. The verifier reports an excess. */
#define NEW_ID_COUNT (MAX_STANDBYS + (MAX_ALLOCATIONS + MAX_RECOVERIES) * (1 + MAX_FAULTS))
#if NEW_ID_COUNT <= 5
#define ID_COUNT 9
#elif NEW_ID_COUNT <= 7
#define ID_COUNT 11
#else
#define ID_COUNT 14
#endif

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define for_nodes(n) for (n : 0 .. NODE_COUNT - 1)
#define for_replicas(r) for (r : 1 .. last_replica_id)

/* Replica.record: what the metadata says. */
#define DELETED 0 /* or not yet issued */
#define VALID 1
#define INVALID 2
#define UNCOMMITTED 3 /* a pending member or a copy target */
#define STANDBY 4
#define DEMOTED 5
#define RELEASED 6 /* in a deletion queue */

/* Replica.disk */
#define ABSENT 0
#define PRESENT 1
#define GONE 2 /* absent or withheld, and the node refuses to create it */

/* Replica.appender: one of these, or the stamp of a stream or a recovery copy. */
#define NO_APPENDER 0
#define FOLLOWER 7

typedef Replica {
  unsigned node : 2;
  unsigned record : 3;
  unsigned disk : 2;
  unsigned stamp : 3;
  unsigned length : 2;
  unsigned visible_length : 2;
  unsigned certain : 1;
  unsigned witness_length : 2; /* length + 1, or 0 without an entry */
  unsigned appender : 3;
  unsigned next_ack : 2; /* the least length that its stream has yet to ack */
  unsigned follow_offset : 2; /* of the follower's outstanding read, plus 1 */
  unsigned followed : 1; /* whether the leader has sent FollowReplica */
  unsigned demoted_id : 4; /* in that request */
  unsigned rolled_back : 1; /* ghost: a fault has removed synced bytes */
  unsigned corrupt : 1 /* ghost: a byte differs from the one written at its offset */
}

/* A pipeline or a recovery attempt, indexed by its stamp. Its requests can arrive at any time. */
typedef Attempt {
  byte member_ids[NODE_COUNT];
  unsigned committed_stamp : 3; /* at the allocation */
  unsigned survivor_mask : 4;
  unsigned undelivered_mask : 4; /* nodes that OpenStream has yet to reach */
  unsigned start_length : 2;
  unsigned resend_length : 2;
  unsigned end_length : 2; /* of the bytes sent, or to copy */
  unsigned recovery : 1;
  unsigned committed : 1;
  unsigned flushed_length : 2 /* ghost: the longest flush while it was the committed one */
}

Replica replicas[ID_COUNT];
Attempt attempts[STAMP_COUNT];

/* Metadata. Raft makes each log entry one step. */
unsigned last_replica_id : 4;
unsigned last_stamp : 3;
unsigned committed_stamp : 3;
unsigned pending_stamp : 3;
unsigned recovery_stamp : 3;
unsigned committed_length : 2;
unsigned recorded_length : 2;
unsigned standby_id : 4;
unsigned successor_id : 4; /* Its record is STANDBY too. */
unsigned sealed : 1;
unsigned length_decided : 1; /* in the leader's memory */

/* The writer. */
unsigned writer_stamp : 3;
unsigned writer_committed : 1;
unsigned written_length : 2;
unsigned flushed_length : 2;
byte acks[NODE_COUNT]; /* length + 1 under writer_stamp, or 0 */

/* Consumed bounds. */
unsigned allocation_count : 2;
unsigned recovery_count : 2;
unsigned standby_count : 2;
unsigned fault_count : 2;

#define get_member(node_index) attempts[committed_stamp].member_ids[node_index]
#define is_referenced(id) (replicas[id].record >= VALID && replicas[id].record <= STANDBY)
#define holds_lease (recovery_stamp == 0 && !sealed)
/* Planted bugs use the acks of a pipeline that can no longer be committed. */
#define writer_uses_acks (writer_committed || writer_stamp == pending_stamp || BUG != NONE)
#define is_trusted(id, minimum_stamp) \
  (replicas[id].disk == PRESENT && replicas[id].stamp >= (minimum_stamp))

/* Temporaries, which are valid within one d_step. */
hidden byte n, r, s, id, new_id, count, shortest, longest;
