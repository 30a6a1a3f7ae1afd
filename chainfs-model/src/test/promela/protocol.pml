/*
 * One open block on four nodes: writes, chain changes, the standby, lease recovery and readers.
 * journal/protocol-model.md has the bounds and the abstractions.
 *
 * A message has no queue. Its handler is a step that is enabled from the time of sending, so every
 * delay, reordering and loss occurs.
 */
#include "bugs.pml"
#include "state.pml"
#include "node.pml"
#include "metadata.pml"
#include "faults.pml"
#include "recovery.pml"
#include "writer.pml"
#include "reader.pml"
#include "invariants.pml"

/* `./pan -r -S` prints the steps of a counter-example. */
#define step(call) :: d_step { call; printf(#call); printf("\n") }
#define each_node(f) step(f(0)) step(f(1)) step(f(2)) step(f(3))

inline start_first_pipeline() {
  last_stamp = 1;
  committed_stamp = 1;
  writer_stamp = 1;
  writer_committed = 1;
  attempts[1].committed = 1;
  for (n : 0 .. 2) {
    issue_replica(n, VALID);
    attempts[1].member_ids[n] = new_id;
    replace_appender(new_id, 1);
    replicas[new_id].stamp = 1;
    replicas[new_id].certain = 1;
    replicas[new_id].witness_length = 1;
    replicas[new_id].next_ack = 1;
    acks[n] = 1
  }
}

#define length_steps(i) \
  step(commit_pipeline(i)) step(plan_recovery(i, 0)) step(plan_recovery(i, 1)) \
  step(plan_recovery(i, 2)) step(plan_recovery(i, 3))
#define replica_steps(i) \
  step(append_byte(i)) step(send_ack(i)) step(follow_replica(i)) step(append_batch(i)) \
  step(finish_copy(i)) step(delete_replica(i))
#define node_steps(i, j) step(open_stream(i, j)) step(fence_replica(i, j)) step(start_copy(i, j))
#define stamp_steps(i) \
  step(change_chain(i)) node_steps(i, 0) node_steps(i, 1) node_steps(i, 2) node_steps(i, 3)

/* A reduced search without a reader ends at the seal, so the sealing steps check the result. */
active proctype cluster() provided (!(REDUCED && !READER && sealed)) {
  byte fault_node, fault_kind, fault_id;
  d_step { start_first_pipeline(); skip };
end:
  do
  step(check_invariants())
  step(send_byte())
  step(count_acks())
  step(close_file(); check_invariants())
  each_node(allocate_pipeline)
  step(drop_pending_pipeline())
  each_node(set_standby)
#if SUCCESSORS
  each_node(set_successor)
  step(adopt_successor())
  step(successor_id != 0 -> drop_successor())
#endif
  step(standby_id != 0 -> drop_standby())
  step(has_demoted_replica && replicas[standby_id].disk == PRESENT -> release_demoted_replica())
  step(start_recovery())
  each_node(check_loss)
  step(finish_recovery(); check_invariants())
  step(lose_power())
  :: atomic { restart_node() }
#if READER
  step(locate_block())
  each_node(query_length)
  step(accept_uncertain_length())
#endif
  length_steps(0) length_steps(1)
#if MAX_LENGTH > 1
  length_steps(2)
#endif
  replica_steps(1) replica_steps(2) replica_steps(3) replica_steps(4) replica_steps(5)
  replica_steps(6) replica_steps(7) replica_steps(8)
#if ID_COUNT > 9
  replica_steps(9) replica_steps(10)
#endif
#if ID_COUNT > 11
  replica_steps(11) replica_steps(12) replica_steps(13)
#endif
#if STAMP_COUNT > 2
  stamp_steps(2)
#endif
#if STAMP_COUNT > 3
  stamp_steps(3)
#endif
#if STAMP_COUNT > 4
  stamp_steps(4)
#endif
#if STAMP_COUNT > 5
  stamp_steps(5)
#endif
#if STAMP_COUNT > 6
  stamp_steps(6)
#endif
  od
}
