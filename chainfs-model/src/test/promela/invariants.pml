/* The properties that must hold in every state. writer.pml and reader.pml check their results. */

inline check_invariants() {
  for_nodes(n) {
    id = get_member(n);
    check(P1_durability,
          id == 0 || replicas[id].rolled_back
              || (is_trusted(id, committed_stamp) && replicas[id].length >= flushed_length
                  && replicas[id].length >= committed_length))
  }
  /* The leader may decide at any time, and a flush may return after that. */
  check(P1_durability, flushed_length == 0 || !is_safe_length(flushed_length - 1));
  check(P1_durability, !length_decided || decided_length >= flushed_length);

  /* Any reader, however old its locations are, may ask any member of a pipeline. */
  for (s : 1 .. last_stamp) {
    for_nodes(n) {
      id = attempts[s].member_ids[n];
      if
      :: id != 0 && attempts[s].committed && !attempts[s].recovery ->
        check(P2_visibility,
              !is_trusted(id, s) || (!replicas[id].certain && replicas[id].rolled_back)
                  || replicas[id].visible_length >= attempts[s].flushed_length);
        check(P6_stale_replicas, is_committed_member(id) || !is_referenced(id))
      :: else
      fi
    }
  }

  for_replicas(r) {
    check(P4_prefix, !replicas[r].corrupt && replicas[r].length <= written_length);
    check(standby_invariant,
          (replicas[r].record == STANDBY) == (r == standby_id || r == successor_id));
    check(standby_invariant,
          replicas[r].record != STANDBY
              || (!sealed && replicas[r].stamp == 0 && !replicas[r].certain
                  && !has_valid_member(replicas[r].node)));
    /* No replica is left behind. The quarantine takes those that an old disk brings back. */
    check(standby_invariant,
          replicas[r].record != DELETED || replicas[r].disk == GONE || replicas[r].rolled_back);
    check(standby_invariant, replicas[r].record != DEMOTED || r == replicas[standby_id].demoted_id)
  }
}
