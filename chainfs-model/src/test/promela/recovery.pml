/* Lease recovery: FenceCollector, LengthRule, BlockRecoveryPlan and RecoveryCommands. */

/* The evidence of a leader or a reader about the members of one pipeline. */
typedef Evidence {
  byte lengths[NODE_COUNT]; /* length + 1, or 0 without an answer */
  unsigned certain_mask : 4;
  unsigned lost_mask : 4
}

inline clear_evidence(evidence) {
  for_nodes(n) { evidence.lengths[n] = 0 }
  evidence.certain_mask = 0;
  evidence.lost_mask = 0
}

/* ReplicaTable.isLost */
#define is_lost(id) (!is_trusted(id, committed_stamp) || replicas[id].length < committed_length)

#define is_accounted_for(evidence, node_index) \
  (!has_valid_member(node_index) || evidence.lengths[node_index] != 0 \
   || (evidence.lost_mask & (1 << node_index)))
#define get_longest(evidence) \
  max(max(evidence.lengths[0], evidence.lengths[1]), max(evidence.lengths[2], evidence.lengths[3]))
#define is_above_certain(evidence, node_index, byte_count) \
  ((evidence.certain_mask & (1 << node_index)) && byte_count + 1 >= evidence.lengths[node_index])

/* LengthRule.decide: whether no flush can have returned beyond byte_count. */
#define covers_flushes(evidence, byte_count) \
  (is_above_certain(evidence, 0, byte_count) || is_above_certain(evidence, 1, byte_count) \
   || is_above_certain(evidence, 2, byte_count) || is_above_certain(evidence, 3, byte_count) \
   || (get_longest(evidence) != 0 && byte_count + 1 >= get_longest(evidence) \
       && (BUG == TIMEOUT_DECIDES_LENGTH \
           || (is_accounted_for(evidence, 0) && is_accounted_for(evidence, 1) \
               && is_accounted_for(evidence, 2) && is_accounted_for(evidence, 3)))))

Evidence fence;
unsigned complete_mask : 4; /* the nodes that have reported the decided length */

#define is_fencing (recovery_stamp != 0 && !length_decided)
#define decided_length attempts[recovery_stamp].end_length

/* RecoveryCommands.startAttempt. A later attempt follows a failure or an election. */
inline start_recovery() {
  !sealed && recovery_count < MAX_RECOVERIES ->
  recovery_count++;
  drop_uncommitted_replicas();
  if
  :: BUG != STANDBY_GIVES_LENGTH && BUG != STANDBY_IS_COUNTED -> drop_standby()
  :: else
  fi;
  last_stamp++;
  recovery_stamp = last_stamp;
  attempts[last_stamp].recovery = 1;
  length_decided = 0;
  complete_mask = 0;
  clear_evidence(fence)
}

#define get_fence_target(node_index) \
  (BUG == STANDBY_GIVES_LENGTH && standby_id != 0 && replicas[standby_id].node == node_index \
   -> standby_id : get_member(node_index))

#define can_fence(id, stamp_index) \
  (replicas[id].disk == PRESENT && replicas[id].stamp <= stamp_index \
   && (!is_lost(id) || id == standby_id || BUG == FENCE_ACCEPTS_STALE_REPLICA))

/* CommandService.fenceReplica. A later answer replaces an earlier one. */
inline fence_replica(stamp_index, node_index) {
  attempts[stamp_index].recovery && !sealed
      && can_fence(get_fence_target(node_index), stamp_index) ->
  id = get_fence_target(node_index);
  check(P6_stale_replicas, replicas[id].stamp >= committed_stamp);
  if
  :: replicas[id].stamp < stamp_index && BUG != FENCE_KEEPS_STREAM -> cancel_appender(id)
  :: else
  fi;
  replicas[id].stamp = (id == standby_id -> 0 : stamp_index);
  if
  :: stamp_index == recovery_stamp && is_fencing ->
    fence.lengths[node_index] = replicas[id].length + 1;
    fence.certain_mask =
        (fence.certain_mask & ~(1 << node_index))
        | ((replicas[id].certain || id == standby_id) << node_index)
  :: else
  fi
}

/* FenceCollector.checkLoss */
inline check_loss(node_index) {
  is_fencing && has_valid_member(node_index) && fence.lengths[node_index] == 0
      && is_lost(get_member(node_index)) ->
  fence.lost_mask = fence.lost_mask | (1 << node_index)
}

#define is_safe_length(byte_count) \
  (is_fencing && byte_count < get_longest(fence) && covers_flushes(fence, byte_count))

/* An unfenced member's node is excluded. */
#define can_hold_block(node_index, omitted_node) \
  (node_index == omitted_node || fence.lengths[node_index] != 0 || !has_valid_member(node_index))

/* BlockRecoveryPlan and AddRecoveryTargets, for all nodes but one. */
inline plan_recovery(byte_count, omitted_node) {
  is_safe_length(byte_count) && can_hold_block(0, omitted_node) && can_hold_block(1, omitted_node)
      && can_hold_block(2, omitted_node) && can_hold_block(3, omitted_node) ->
  length_decided = 1;
  decided_length = byte_count;
  complete_mask = 1 << omitted_node;
  for_nodes(n) {
    if
    :: n == omitted_node
    :: n != omitted_node && fence.lengths[n] != 0 ->
      attempts[recovery_stamp].member_ids[n] = get_member(n);
      complete_mask = complete_mask | ((fence.lengths[n] > byte_count) << n)
    :: else ->
      promote_or_issue(n);
      attempts[recovery_stamp].member_ids[n] = new_id;
      complete_mask = complete_mask | ((BUG == STANDBY_IS_COUNTED && replicas[new_id].followed) << n)
    fi
  }
  attempts[recovery_stamp].undelivered_mask = 15 & ~complete_mask;
  clear_evidence(fence)
}

/* CommandService.copyReplica */
inline start_copy(stamp_index, node_index) {
  is_undelivered(stamp_index, node_index) && attempts[stamp_index].recovery
      && can_create(get_target(stamp_index, node_index))
      && replicas[get_target(stamp_index, node_index)].stamp <= stamp_index ->
  deliver_request(stamp_index, node_index);
  replace_appender(id, stamp_index)
}

inline finish_copy(id) {
  has_attempt(id) && get_attempt(id).recovery
      && replicas[id].length >= get_attempt(id).end_length ->
  replicas[id].stamp = replicas[id].appender;
  replicas[id].appender = NO_APPENDER;
  complete_mask = complete_mask | ((replicas[id].stamp == recovery_stamp) << replicas[id].node)
}

inline finish_recovery() {
  length_decided && !sealed && complete_mask == 15 && has_usable_members(recovery_stamp) ->
  commit_replicas(recovery_stamp);
  seal_block(decided_length)
}
