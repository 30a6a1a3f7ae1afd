/*
 * Faults that change a node's state. A dead, frozen or partitioned process needs no step and no
 * budget, because no message has to arrive.
 */

/*
 * A restart that loses no byte only ends streams and makes answers uncertain, which enables no step
 * of a writer or a recovery.
 */
#define omits_lossless_faults (REDUCED && !READER)

/* ActiveReplica's constructor, LengthWitness.isComplete and ReplicaTable.recordRegistration. */
inline restart_replica(id, keeps_witness) {
  cancel_appender(id);
  replicas[id].witness_length = (keeps_witness -> replicas[id].witness_length : 0);
  replicas[id].visible_length = replicas[id].length;
  replicas[id].certain =
      replicas[id].witness_length != 0 && replicas[id].length + 1 >= replicas[id].witness_length;
  replicas[id].disk = (replicas[id].disk == PRESENT -> PRESENT : GONE)
}

inline lose_power() {
  fault_count < MAX_FAULTS && !omits_lossless_faults ->
  fault_count++;
  for_replicas(r) { restart_replica(r, false) }
}

/* The registration has found an old disk. NodeCommands.invalidateRolledBackReplica */
inline invalidate_replica(id) {
  replicas[id].rolled_back = is_referenced(id);
  erase_replica(id);
  if
  :: replicas[id].record == VALID -> replicas[id].record = INVALID
  :: replicas[id].record == UNCOMMITTED -> replicas[id].record = INVALID
  :: replicas[id].record == STANDBY && id == successor_id -> drop_successor()
  :: replicas[id].record == STANDBY && id != successor_id -> drop_standby()
  :: else
  fi
}

/* The disk has silently returned to an earlier state, which may precede a deletion or demotion. */
inline roll_back_replica(id) {
  if
  :: replicas[id].disk == PRESENT ->
    replicas[id].rolled_back = 1;
    if
    :: replicas[id].length > 0 -> replicas[id].length--
    :: replicas[id].stamp > 0 -> replicas[id].stamp--
    :: erase_replica(id)
    fi;
    do
    :: replicas[id].length > 0 -> replicas[id].length--
    :: replicas[id].stamp > 0 -> replicas[id].stamp--
    :: break
    od
  :: READER && !is_referenced(id) && replicas[id].disk == GONE ->
    replicas[id].disk = PRESENT;
    replicas[id].stamp = committed_stamp - 1;
    replicas[id].rolled_back = 1
  :: replicas[id].disk != PRESENT || !omits_lossless_faults || !is_referenced(id)
  fi
}

#define REBOOT 0
#define KILL 1
#define REBOOT_ON_OLD_DISK 2
#define KILL_ON_OLD_DISK 3
#define DETECTED_OLD_DISK 4

inline restart_node() {
  fault_count < MAX_FAULTS ->
  select (fault_node : 0 .. 3);
  /* Nodes 0 and 1 are symmetric until the first fault. */
  fault_node = (fault_count == 0 && fault_node == 1 -> 0 : fault_node);
  fault_count++;
  fault_kind = (omits_lossless_faults -> KILL_ON_OLD_DISK : REBOOT);
  do
  :: fault_kind < DETECTED_OLD_DISK -> fault_kind++
  :: break
  od;
  printf("restart_node(node=%d, kind=%d)\n", fault_node, fault_kind);
  for_replicas(fault_id) {
    if
    :: replicas[fault_id].node == fault_node ->
      if
      :: fault_kind == DETECTED_OLD_DISK -> d_step { invalidate_replica(fault_id); skip }
      :: fault_kind == REBOOT_ON_OLD_DISK || fault_kind == KILL_ON_OLD_DISK ->
        roll_back_replica(fault_id)
      :: else
      fi;
      restart_replica(fault_id, (fault_kind == KILL || fault_kind == KILL_ON_OLD_DISK))
    :: else
    fi
  }
  fault_node = 0;
  fault_kind = 0;
  fault_id = 0
}
