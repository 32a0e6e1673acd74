/* The restart rule of the replicated log, for spin. docs/internals/membership.md explains the rule.
 *
 * Property: an acknowledged entry is in every later history.
 *
 * A generation is one Raft group, reduced to a leader that appends an entry once the previous one is committed. The
 * entries of all generations form a tree, and a log is the number of its last entry. Crashes, pauses and partitions need
 * no state: a server may stop syncing for any time, and a restart sees any subset of the machines while every earlier
 * generation keeps running. The promises of one restart are a single step, and each voter installs its result
 * separately. A restart from another log than the newest one present does not count the newer ones, so it equals a
 * restart without those machines.
 *
 * Options for -D:
 *   MACHINE_COUNT, VOTER_COUNT   the machines, at most 6, and how many of them are the first voters
 *   MAX_ENTRY_COUNT              of all generations, with the first entry of each, at most 7
 *   MAX_FAULT_COUNT              of disk faults in one history
 *   LOST_DISKS, CORRUPT_LOGS     kinds of disk faults
 *   MAX_BACKUP_COUNT             how many of the faults may be a restored backup, which is known to be a copy
 *   MAX_FAILED_VOTER_COUNT       adds the fault of an undetectable rollback to a snapshot, and allows a restart only if at
 *                                most this many voters of the acknowledged or a later entry are absent or faulty
 *   RULE_OF_0_1                  counts the disks as release 0.1 did
 *   FIND_RESTART                 reports a restart that acknowledges an entry although MAX_FAULT_COUNT logs are lost
 */

#define MAX_GENERATION_COUNT 3
#define MIN_VOTER_COUNT 3
#define NO_GENERATION MAX_GENERATION_COUNT

#define INTACT 0
#define EMPTY 1
#define CORRUPT 2
#define BACKUP 3
#define SNAPSHOT 4

typedef Machine {
  byte last_entry;
  byte voter_entries;      /* The set of entries whose configuration has this machine as a voter. */
  byte synced_generations; /* The set of generations whose head it has reported as synced. */
  byte served_generation;  /* By its current incarnation. */
  byte disk
}

Machine machines[6];

/* By entry. Entry 0 stands for an empty log. */
byte ancestors[MAX_ENTRY_COUNT + 1]; /* A set of entries, with the entry itself. */
byte generation_of[MAX_ENTRY_COUNT + 1];
byte entry_count;

byte head[MAX_GENERATION_COUNT];
byte generation_count;
byte fault_count;
byte backup_count;
byte acknowledged_entry;
bool has_restarted_after_faults;

/* Temporaries of one step. */
hidden byte cursor, pass, entry, has_quorum, swapped;

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define COUNT(P) (P(0) + P(1) + P(2) + P(3) + P(4) + P(5))
#define IS_NEWER(left, right) \
  (generation_of[left] > generation_of[right] || (generation_of[left] == generation_of[right] && left > right))

/* Predicates on a machine, for the generation `group`. */
#define IS_VOTER(m) CONTAINS(machines[m].voter_entries, head[group])
#define IS_SYNCED_VOTER(m) (IS_VOTER(m) && CONTAINS(machines[m].synced_generations, group))
#define IS_SERVING_VOTER(m) (IS_VOTER(m) && machines[m].served_generation == group)
#define CAN_APPEND (entry_count < MAX_ENTRY_COUNT && 2 * COUNT(IS_SYNCED_VOTER) > COUNT(IS_VOTER))

/* Predicates on a machine, for a restart from `entry` with the machines of the set `present`. */
#define WAS_VOTER(m) CONTAINS(machines[m].voter_entries, entry)
#define IS_PRESENT_VOTER(m) (WAS_VOTER(m) && CONTAINS(present, m))
#define HAS_VOTER_DISK(m) (IS_PRESENT_VOTER(m) && machines[m].disk != EMPTY)
#define HAS_ORIGINAL_LOG(m) (IS_PRESENT_VOTER(m) && (machines[m].disk == INTACT || machines[m].disk == SNAPSHOT))
#define HAS_COPIED_LOG(m) (IS_PRESENT_VOTER(m) && machines[m].disk == BACKUP)
#define HAS_INTACT_LOG(m) (HAS_ORIGINAL_LOG(m) || HAS_COPIED_LOG(m))
#define IS_FAILED_VOTER(m) \
  ((machines[m].voter_entries >> acknowledged_entry) != 0 && (!CONTAINS(present, m) || machines[m].disk != INTACT))

#ifdef RULE_OF_0_1
/* A corrupt log counted by its disk id, and up to 2 empty disks counted by their names. */
#define IS_SUCCESSOR IS_PRESENT_VOTER
#define HAS_QUORUM \
  ((COUNT(HAS_VOTER_DISK) >= 3 && 2 * COUNT(HAS_VOTER_DISK) > COUNT(WAS_VOTER)) || \
   (entry != 0 && COUNT(IS_PRESENT_VOTER) == COUNT(WAS_VOTER) && COUNT(HAS_VOTER_DISK) + 2 >= COUNT(WAS_VOTER)))
#else
#define IS_SUCCESSOR HAS_INTACT_LOG
#define HAS_QUORUM \
  (2 * COUNT(HAS_ORIGINAL_LOG) > COUNT(WAS_VOTER) || 2 * COUNT(HAS_COPIED_LOG) > COUNT(WAS_VOTER) || \
   (entry != 0 && COUNT(HAS_INTACT_LOG) == COUNT(WAS_VOTER)))
#endif

inline append_entry(generation, parent) {
  entry_count++;
  ancestors[entry_count] = ancestors[parent] | BIT(entry_count);
  generation_of[entry_count] = generation;
  for (cursor : 0 .. MACHINE_COUNT - 1) {
    machines[cursor].voter_entries =
        machines[cursor].voter_entries | CONTAINS(machines[cursor].voter_entries, parent) << entry_count;
    machines[cursor].synced_generations = machines[cursor].synced_generations & ~BIT(generation)
  }
  head[generation] = entry_count
}

inline write_log(last, state, generation) {
  machines[machine].last_entry = last;
  machines[machine].disk = state;
  machines[machine].served_generation = generation
}

/* A disk fault that leaves any prefix of the log. */
#define CAN_SHORTEN_LOG (group == 0 && fault_count < MAX_FAULT_COUNT && machines[machine].last_entry != 0)
inline shorten_log(fault) {
  select (prefix : 0 .. machines[machine].last_entry - 1);
  prefix = (CONTAINS(ancestors[machines[machine].last_entry], prefix) -> prefix : 0);
  d_step { write_log(prefix, fault, NO_GENERATION); fault_count++; backup_count = backup_count + (fault == BACKUP) }
}

/* An entry is acknowledged once all of its voters have synced it. */
inline sync_head() {
  write_log(head[group], INTACT, group);
  machines[machine].synced_generations = machines[machine].synced_generations | BIT(group);
  if
  :: COUNT(IS_SYNCED_VOTER) == COUNT(IS_VOTER) && !CONTAINS(ancestors[acknowledged_entry], head[group]) ->
    assert(CONTAINS(ancestors[head[group]], acknowledged_entry));
    acknowledged_entry = head[group];
    assert(!(has_restarted_after_faults && group > 0))
  :: else
  fi
}

/* Removes `machine` from the voters, or adds a new incarnation of it. */
inline change_voter() {
  append_entry(group, head[group]);
  machines[machine].voter_entries = machines[machine].voter_entries ^ BIT(entry_count);
  machines[machine].served_generation = (IS_VOTER(machine) -> group : NO_GENERATION)
}

inline restart_log() {
  entry = 0;
  for (cursor : 0 .. MACHINE_COUNT - 1) {
    if
    :: CONTAINS(present, cursor) && IS_NEWER(machines[cursor].last_entry, entry) -> entry = machines[cursor].last_entry
    :: else
    fi
  }
  has_quorum = HAS_QUORUM;
#ifdef MAX_FAILED_VOTER_COUNT
  has_quorum = has_quorum && COUNT(IS_FAILED_VOTER) <= MAX_FAILED_VOTER_COUNT;
#endif
  if
  :: has_quorum ->
    assert(CONTAINS(ancestors[entry], acknowledged_entry));
    for (cursor : 0 .. MACHINE_COUNT - 1) {
      if
      :: IS_SUCCESSOR(cursor) -> machines[cursor].served_generation = generation_count
      :: else
      fi
    }
    append_entry(generation_count, entry);
    generation_count++;
#ifdef FIND_RESTART
    has_restarted_after_faults = COUNT(IS_PRESENT_VOTER) - COUNT(HAS_INTACT_LOG) == MAX_FAULT_COUNT
#endif
  :: else
  fi
}

#define SORT_KEY(m) \
  (machines[m].voter_entries << 12 | machines[m].last_entry << 8 | machines[m].synced_generations << 5 | \
   machines[m].served_generation << 3 | machines[m].disk)
#define SWAP(field) \
  swapped = machines[cursor].field; \
  machines[cursor].field = machines[cursor - 1].field; \
  machines[cursor - 1].field = swapped

/* The machines are interchangeable, so states that differ only in their order are searched once. */
inline sort_machines() {
  for (pass : 1 .. MACHINE_COUNT - 1) {
    for (cursor : 1 .. MACHINE_COUNT - pass) {
      if
      :: SORT_KEY(cursor - 1) < SORT_KEY(cursor) ->
        SWAP(last_entry); SWAP(voter_entries); SWAP(synced_generations); SWAP(served_generation); SWAP(disk)
      :: else
      fi
    }
  }
}

/* A `skip` stands where spin would otherwise jump into a d_step. */
init {
  byte machine, group, present, prefix;

  d_step {
    ancestors[0] = BIT(0);
    append_entry(0, 0);
    generation_count = 1;
    acknowledged_entry = 1;
    for (machine : 0 .. MACHINE_COUNT - 1) {
      write_log(1, INTACT, (machine < VOTER_COUNT -> 0 : NO_GENERATION));
      machines[machine].voter_entries = (machine < VOTER_COUNT -> BIT(1) : 0);
      machines[machine].synced_generations = (machine < VOTER_COUNT -> BIT(0) : 0)
    }
    machine = 0
  }
  do
  :: atomic {
    select (machine : 0 .. MACHINE_COUNT - 1);
    select (group : 0 .. generation_count - 1);
    if
    /* The leader commits steps. */
    :: machine == 0 && CAN_APPEND -> d_step { append_entry(group, head[group]) }
    :: CAN_APPEND && (COUNT(IS_VOTER) > MIN_VOTER_COUNT || !IS_VOTER(machine)) -> d_step { change_voter() }
    :: machines[machine].served_generation == group && !IS_SYNCED_VOTER(machine) -> d_step { sync_head() }
    /* A machine joins a running generation without a vote, and saves the acknowledged state. */
    :: head[group] == acknowledged_entry && COUNT(IS_SERVING_VOTER) == COUNT(IS_VOTER) && !IS_VOTER(machine) ->
      d_step { write_log(acknowledged_entry, INTACT, NO_GENERATION) }
#ifdef LOST_DISKS
    :: group == 0 && fault_count < MAX_FAULT_COUNT -> d_step { write_log(0, EMPTY, NO_GENERATION); fault_count++ }
#endif
#ifdef CORRUPT_LOGS
    :: CAN_SHORTEN_LOG -> shorten_log(CORRUPT)
#endif
#ifdef MAX_BACKUP_COUNT
    :: CAN_SHORTEN_LOG && backup_count < MAX_BACKUP_COUNT -> shorten_log(BACKUP)
#endif
#ifdef MAX_FAILED_VOTER_COUNT
    :: CAN_SHORTEN_LOG -> shorten_log(SNAPSHOT)
#endif
    :: machine == 0 && group == 0 && entry_count < MAX_ENTRY_COUNT && generation_count < MAX_GENERATION_COUNT ->
      select (present : 1 .. BIT(MACHINE_COUNT) - 1);
      skip;
      d_step { restart_log() }
    :: else
    fi;
    skip;
    d_step { sort_machines(); machine = 0; group = 0; present = 0; prefix = 0 }
  }
  od
}
