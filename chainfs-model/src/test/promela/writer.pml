/* BlockWriter. It may leave a chain at any time, so every timeout and wrong suspicion occurs. */

#define writer_runs (recovery_stamp == 0 -> !sealed : !(REDUCED && length_decided))
#define has_ack(node_index, ack_length) \
  (attempts[writer_stamp].member_ids[node_index] != 0 && acks[node_index] > ack_length)
#define is_acked(ack_length) \
  (has_ack(0, ack_length) + has_ack(1, ack_length) + has_ack(2, ack_length) \
   + has_ack(3, ack_length) >= (BUG == TWO_ACKS_SUFFICE -> 2 : 3))

inline send_byte() {
  written_length < MAX_LENGTH && writer_runs ->
  written_length++;
  attempts[writer_stamp].end_length = written_length
}

/* Also a flush without new bytes, which waits for the commit of a new chain. */
inline return_flush(byte_count) {
  check(P3_single_writer, byte_count == 0 || !is_safe_length(byte_count - 1));
  flushed_length = byte_count;
  attempts[committed_stamp].flushed_length = byte_count;
  count = 0;
  for_nodes(n) {
    r = attempts[writer_stamp].member_ids[n];
    count = count + (r != 0 && (replicas[r].length >= byte_count || replicas[r].rolled_back
                                || !is_referenced(r)))
  }
  check(P5_three_copies, count == 3)
}

/* BlockWriter.countAcks */
inline count_acks() {
  (writer_committed || BUG == ACK_COUNTS_BEFORE_COMMIT) && is_acked(flushed_length + 1) ->
  s = flushed_length + 1;
  return_flush(s)
}

/* BlockWriter.leaveChain and openStream */
inline change_chain(stamp_index) {
  stamp_index > writer_stamp && stamp_index <= last_stamp && !attempts[stamp_index].recovery
      && writer_runs ->
  writer_stamp = stamp_index;
  writer_committed = 0;
  attempts[stamp_index].resend_length =
      (BUG == COMMIT_BEFORE_RESEND -> flushed_length : written_length);
  attempts[stamp_index].start_length = flushed_length;
  attempts[stamp_index].end_length = written_length;
  for_nodes(n) {
    acks[n] = 0;
    attempts[stamp_index].undelivered_mask =
        attempts[stamp_index].undelivered_mask | ((attempts[stamp_index].member_ids[n] != 0) << n)
  }
}

/* WriterCommands.commitWrite. The writer takes no other step until it has the response. */
inline commit_pipeline(byte_count) {
  !writer_committed && byte_count >= attempts[writer_stamp].resend_length && is_acked(byte_count)
      && (writer_stamp == pending_stamp
          || (BUG == COMMIT_IGNORES_LEASE_EPOCH && recovery_stamp != 0 && !sealed))
      && has_usable_members(writer_stamp) ->
  id = 0;
  count = 0;
  for_nodes(n) {
    r = attempts[writer_stamp].member_ids[n];
    id = (r == 0 && has_valid_member(n) -> get_member(n) : id);
    count = count + (replicas[r].record == UNCOMMITTED && replicas[r].followed)
  }
  if
  :: id != 0 && count > 0 && standby_id == 0 -> demote_member(id)
  :: else
  fi;
  writer_committed = 1;
  commit_replicas(writer_stamp);
  committed_length = byte_count;
  return_flush(byte_count)
}

inline close_file() {
  holds_lease && writer_committed && flushed_length == MAX_LENGTH ->
  drop_uncommitted_replicas();
  seal_block(flushed_length)
}
