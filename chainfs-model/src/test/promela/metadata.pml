/* The log entries of a writer and of the standby's management. */

inline issue_replica(node_index, new_record) {
  last_replica_id++;
  new_id = last_replica_id;
  replicas[new_id].node = node_index;
  replicas[new_id].record = new_record
}

inline release_replica(released_id) {
  if
  :: released_id == 0
  :: released_id != 0 && REDUCED
      && (!READER || replicas[released_id].record == UNCOMMITTED
          || replicas[released_id].record == STANDBY) ->
    replicas[released_id].record = DELETED;
    erase_replica(released_id);
    replicas[released_id].rolled_back = 0
  :: else -> replicas[released_id].record = RELEASED
  fi
}

#define has_demoted_replica (replicas[replicas[standby_id].demoted_id].record == DEMOTED)

inline release_demoted_replica() {
  r = (has_demoted_replica -> replicas[standby_id].demoted_id : 0);
  release_replica(r)
}

inline clear_standby() {
  release_demoted_replica();
  standby_id = 0
}

inline drop_successor() {
  release_replica(successor_id);
  successor_id = 0
}

inline drop_standby() {
  drop_successor();
  release_replica(standby_id);
  clear_standby()
}

#define has_valid_member(node_index) (replicas[get_member(node_index)].record == VALID)
#define is_committed_member(id) (get_member(replicas[id].node) == id)

/* Blocks.dropUncommittedReplicas */
inline drop_uncommitted_replicas() {
  pending_stamp = 0;
  for_nodes(n) { acks[n] = (writer_uses_acks -> acks[n] : 0) }
  for_replicas(r) {
    if
    :: is_referenced(r) && r != standby_id && r != successor_id && !is_committed_member(r) ->
      release_replica(r)
    :: else
    fi
  }
}

#define can_hold_standby(node_index) \
  (holds_lease && get_member(node_index) == 0 \
   && (pending_stamp == 0 || attempts[pending_stamp].member_ids[node_index] == 0))

inline set_successor(node_index) {
  SUCCESSORS && standby_count < MAX_STANDBYS && can_hold_standby(node_index)
      && (standby_id == 0 || replicas[standby_id].node != node_index) ->
  standby_count++;
  drop_successor();
  issue_replica(node_index, STANDBY);
  successor_id = new_id;
  replicas[new_id].followed = 1
}

inline adopt_successor() {
  successor_id != 0 && can_hold_standby(replicas[successor_id].node) ->
  id = successor_id;
  successor_id = 0;
  drop_standby();
  standby_id = id
}

inline set_standby(node_index) {
  standby_count < MAX_STANDBYS && can_hold_standby(node_index) ->
  standby_count++;
  drop_standby();
  issue_replica(node_index, STANDBY);
  standby_id = new_id;
  replicas[new_id].followed = 1
}

/* Sets new_id to the standby if it is on the node, and to a new replica otherwise. */
inline promote_or_issue(node_index) {
  if
  :: successor_id != 0 && replicas[successor_id].node == node_index
      && BUG != ALLOCATION_KEEPS_SUCCESSOR -> drop_successor()
  :: else
  fi;
  if
  :: standby_id != 0 && replicas[standby_id].node == node_index ->
    new_id = standby_id;
    replicas[new_id].record = UNCOMMITTED;
    clear_standby()
  :: else -> issue_replica(node_index, UNCOMMITTED)
  fi
}

inline demote_member(id) {
  if
  :: BUG == DEMOTION_KEEPS_ID ->
    new_id = id;
    replicas[id].record = STANDBY
  :: else ->
    issue_replica(replicas[id].node, STANDBY);
    replicas[new_id].demoted_id = id;
    replicas[id].record = (BUG == DEMOTION_BEFORE_COMMIT -> VALID : DEMOTED)
  fi;
  standby_id = new_id;
  replicas[new_id].followed = 1
}

/*
 * WriterCommands.allocatePipeline, for all nodes but one. The request may be delayed, and the
 * writer need not use the result. Nodes 0 to 2 are symmetric until the first allocation.
 */
inline allocate_pipeline(omitted_node) {
  holds_lease && allocation_count < MAX_ALLOCATIONS
      && (allocation_count > 0 || omitted_node >= 2) ->
  allocation_count++;
  last_stamp++;
  attempts[last_stamp].committed_stamp = committed_stamp;
  /* A promoted member stays if the next pipeline includes its node. */
  id = 0;
  for_replicas(r) {
    id = (replicas[r].record == UNCOMMITTED && replicas[r].followed
          && replicas[r].node != omitted_node -> r : id)
  }
  replicas[id].record = DELETED;
  drop_uncommitted_replicas();
  for_nodes(n) {
    if
    :: n == omitted_node -> new_id = 0
    :: n != omitted_node && has_valid_member(n) ->
      new_id = get_member(n);
      attempts[last_stamp].survivor_mask = attempts[last_stamp].survivor_mask | (1 << n)
    :: n != omitted_node && id != 0 && replicas[id].node == n ->
      new_id = id;
      replicas[id].record = UNCOMMITTED
    :: else -> promote_or_issue(n)
    fi;
    attempts[last_stamp].member_ids[n] = new_id
  }
  pending_stamp = last_stamp;
  if
  :: BUG == DEMOTION_BEFORE_COMMIT && has_valid_member(omitted_node) && standby_id == 0 ->
    id = get_member(omitted_node);
    demote_member(id)
  :: else
  fi
}

inline drop_pending_pipeline() {
  pending_stamp != 0 -> drop_uncommitted_replicas()
}

#define is_usable(stamp_index, node_index) \
  (replicas[attempts[stamp_index].member_ids[node_index]].record != INVALID)
#define has_usable_members(stamp_index) \
  (is_usable(stamp_index, 0) && is_usable(stamp_index, 1) \
   && is_usable(stamp_index, 2) && is_usable(stamp_index, 3))

/* Blocks.commitReplicas */
inline commit_replicas(stamp_index) {
  committed_stamp = stamp_index;
  attempts[stamp_index].committed = 1;
  drop_uncommitted_replicas();
  for_nodes(n) {
    replicas[get_member(n)].record = (get_member(n) == 0 -> DELETED : VALID)
  }
}

inline seal_block(final_length) {
  sealed = 1;
  committed_length = final_length;
  if
  :: BUG != SEAL_KEEPS_STANDBY -> drop_standby()
  :: else
  fi
}
