/* LengthResolution, LengthQuery and LengthService. A reader keeps its locations for any time. */

unsigned reader_stamp : 3; /* of the located pipeline, or 0 between opens */
unsigned reader_member_mask : 4;
unsigned reader_minimum_length : 2;
unsigned reader_answer_mask : 4; /* the uncertain members that have answered */
unsigned reader_longest_length : 2;
unsigned reader_flushed_length : 2; /* ghost: flushed_length before the open */
unsigned reader_previous_length : 2; /* ghost: the result of the previous open */

inline locate_block() {
  reader_stamp == 0 && !sealed ->
  reader_stamp = committed_stamp;
  reader_minimum_length = max(committed_length, recorded_length);
  reader_flushed_length = flushed_length;
  for_nodes(n) { reader_member_mask = reader_member_mask | (has_valid_member(n) << n) }
}

inline end_open() {
  reader_stamp = 0;
  reader_member_mask = 0;
  reader_minimum_length = 0;
  reader_answer_mask = 0;
  reader_longest_length = 0;
  reader_flushed_length = 0
}

/* LengthQuery.publishLength. LengthService.checkBlockEnd refuses bytes beyond a seal. */
inline publish_length(byte_count, replicated) {
  longest = max(byte_count, reader_minimum_length);
  if
  :: !replicated && byte_count > reader_minimum_length && sealed && byte_count > committed_length
  :: else ->
    if
    :: !replicated && byte_count > reader_minimum_length && !sealed ->
      recorded_length = max(recorded_length, byte_count)
    :: else
    fi;
    check(P2_visibility, longest >= reader_flushed_length);
    check(P2_monotonic_length, longest >= reader_previous_length || recovery_stamp != 0);
    check(P3_single_writer, !sealed || longest <= max(committed_length, recorded_length));
    reader_previous_length = (recovery_stamp == 0 -> longest : 0)
  fi;
  end_open()
}

#define get_located(node_index) \
  (BUG == STANDBY_IS_READ && standby_id != 0 && replicas[standby_id].node == node_index \
   -> standby_id : attempts[reader_stamp].member_ids[node_index])

/* ReadService.getLength and LengthQuery.checkAnswer */
inline query_length(node_index) {
  reader_stamp != 0
      && (get_located(node_index) == standby_id && BUG == STANDBY_IS_READ
          -> replicas[standby_id].disk == PRESENT
          : (reader_member_mask & (1 << node_index))
            && is_trusted(get_located(node_index), reader_stamp)) ->
  id = get_located(node_index);
  s = replicas[id].visible_length;
  if
  :: replicas[id].certain || id == standby_id ->
    count = reader_stamp == writer_stamp && replicas[id].stamp == writer_stamp && is_acked(s);
    publish_length(s, count)
  :: else ->
    reader_answer_mask = reader_answer_mask | (1 << node_index);
    reader_longest_length = max(reader_longest_length, s)
  fi
}

hidden byte confirmation_failed;

/* LengthResolution.handleFailedRound, and the leader's ConfirmLength. */
inline accept_uncertain_length() {
  reader_answer_mask != 0 ->
  s = reader_longest_length;
  confirmation_failed = sealed;
  count = 0;
  for_nodes(n) {
    id = get_member(n);
    if
    :: has_valid_member(n) && !is_lost(id) ->
      count++;
      confirmation_failed = confirmation_failed || replicas[id].visible_length > s
    :: else
    fi
  }
  confirmation_failed = confirmation_failed || count == 0;
  for_nodes(n) {
    id = get_member(n);
    confirmation_failed = confirmation_failed
        && !(!sealed && has_valid_member(n) && !is_lost(id) && replicas[id].certain
             && replicas[id].visible_length <= s)
  }
  if
  :: reader_answer_mask == reader_member_mask || !confirmation_failed
      || BUG == TIMEOUT_DECIDES_LENGTH ->
    publish_length(s, false)
  :: else -> end_open()
  fi
}
