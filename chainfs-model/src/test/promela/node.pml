/* A storage node. Receiving a byte and syncing it are one step. */

/* ActiveReplica.cancelAppender */
inline cancel_appender(id) {
  replicas[id].appender = NO_APPENDER;
  replicas[id].next_ack = 0;
  replicas[id].follow_offset = 0
}

inline erase_replica(id) {
  cancel_appender(id);
  replicas[id].certain = 0;
  replicas[id].disk = GONE;
  replicas[id].stamp = 0;
  replicas[id].length = 0;
  replicas[id].visible_length = 0;
  replicas[id].witness_length = 0
}

/* ReplicaTable.getOrCreate */
#define can_create(id) (replicas[id].disk != GONE)

/* ReplicaTable.supersede */
inline replace_appender(id, new_appender) {
  cancel_appender(id);
  replicas[id].disk = PRESENT;
  replicas[id].appender = new_appender
}

#define has_attempt(id) (replicas[id].appender != NO_APPENDER && replicas[id].appender != FOLLOWER)
#define get_attempt(id) attempts[replicas[id].appender]

#define has_stream(id) (has_attempt(id) && !get_attempt(id).recovery)

#define skips_prefix(id) \
  ((BUG == UNCONFIRMED_CONTINUATION && !replicas[id].followed) \
   || (BUG == PROMOTION_SKIPS_COPY && replicas[id].followed))

/* An earlier stream of the writer has the same bytes, so a member acks those that it holds. */
#define can_ack(id) \
  (has_stream(id) && replicas[id].next_ack <= get_attempt(id).end_length \
   && (replicas[id].next_ack <= replicas[id].length \
       || (skips_prefix(id) && replicas[id].next_ack == get_attempt(id).start_length)))

/*
 * StreamAppender.syncPrefix and ChainStream.updateAckedLength. Members ack independently, which
 * includes fan-out and every order of a chain.
 */
inline record_ack(id) {
  replicas[id].visible_length = max(replicas[id].visible_length, replicas[id].next_ack);
  if
  :: replicas[id].certain || replicas[id].visible_length >= get_attempt(id).resend_length
      || BUG == CERTAIN_BEFORE_RESEND ->
    replicas[id].certain = 1;
    replicas[id].witness_length = replicas[id].visible_length + 1
  :: else
  fi;
  replicas[id].next_ack++;
  if
  :: replicas[id].appender == writer_stamp && is_referenced(id) ->
    acks[replicas[id].node] = (writer_uses_acks -> replicas[id].next_ack : 0);
    replicas[id].rolled_back = replicas[id].rolled_back && recovery_stamp != 0
  :: else
  fi
}

inline send_ack(id) {
  can_ack(id) -> record_ack(id)
}

inline send_eager_acks(id) {
  do
  :: REDUCED && can_ack(id) -> record_ack(id)
  :: else -> break
  od
}

#define get_target(stamp_index, node_index) attempts[stamp_index].member_ids[node_index]
#define is_undelivered(stamp_index, node_index) \
  (attempts[stamp_index].undelivered_mask & (1 << node_index))

/* A connection delivers a request at most once. A refused one is the same as a lost one. */
inline deliver_request(stamp_index, node_index) {
  attempts[stamp_index].undelivered_mask =
      attempts[stamp_index].undelivered_mask & ~(1 << node_index);
  id = get_target(stamp_index, node_index)
}

/* StreamService.prepareReplica */
inline open_stream(stamp_index, node_index) {
  is_undelivered(stamp_index, node_index) && !attempts[stamp_index].recovery
      && replicas[get_target(stamp_index, node_index)].stamp < stamp_index
      && (attempts[stamp_index].survivor_mask & (1 << node_index)
          -> is_trusted(get_target(stamp_index, node_index), attempts[stamp_index].committed_stamp)
          : can_create(get_target(stamp_index, node_index))) ->
  deliver_request(stamp_index, node_index);
  s = replicas[id].follow_offset;
  replace_appender(id, stamp_index);
  replicas[id].follow_offset = (BUG == FOLLOWER_SURVIVES_PROMOTION -> s : 0);
  replicas[id].next_ack = attempts[stamp_index].start_length;
  replicas[id].stamp = stamp_index;
  send_eager_acks(id)
}

/*
 * A packet, or a range of a copy. A copy obtains any byte that was sent, whatever has happened to
 * its sources since they answered.
 */
inline append_byte(id) {
  has_attempt(id) && replicas[id].length < get_attempt(id).end_length ->
  replicas[id].length++;
  send_eager_acks(id)
}

#define can_demote(id) \
  (replicas[id].disk != PRESENT && replicas[replicas[id].demoted_id].disk == PRESENT)

/* FollowReplica, at any time and any number of times. */
inline follow_replica(id) {
  replicas[id].followed && replicas[id].appender != FOLLOWER
      && (can_create(id)
          || (can_demote(id)
              && (replicas[id].record != DELETED || BUG == DEMOTION_IGNORES_TOMBSTONE)))
      && (replicas[id].stamp == 0 || BUG == DELAYED_FOLLOW_RESETS_STAMP) ->
  r = replicas[id].demoted_id;
  replicas[id].stamp = 0;
  if
  :: can_demote(id) ->
    replicas[id].length = replicas[r].length;
    replicas[id].stamp = (BUG == DEMOTION_KEEPS_STAMP -> replicas[r].stamp : 0);
    erase_replica(r)
  :: else
  fi;
  replace_appender(id, FOLLOWER);
  replicas[id].follow_offset = replicas[id].length + 1
}

/* The response to a follower's read. */
inline append_batch(id) {
  replicas[id].follow_offset != 0 && replicas[id].follow_offset <= written_length ->
  replicas[id].corrupt = replicas[id].follow_offset != replicas[id].length + 1;
  replicas[id].length++;
  replicas[id].follow_offset = (replicas[id].appender == FOLLOWER -> replicas[id].length + 1 : 0)
}

inline delete_replica(id) {
  replicas[id].record == RELEASED && !REDUCED ->
  replicas[id].record = DELETED;
  erase_replica(id);
  replicas[id].rolled_back = 0
}
