# The rebuild's own bugs, in the joined tree

**Decision.** Each bug that was known of `0d372f4` was looked up in the joined code and its tests. Four were still there, and are now mended.
Two of those are mended by one means: an interpreter stands in where native code cannot run.

| Bug | Now | Test |
|---|---|---|
| An old map deletes replicas | Only a vouched map that is as new gives a copy up | `only_a_vouched_map_as_new_as_a_copy_gives_it_up` |
| A node deletes its data on one word | [It is set aside](../the-data-directory.md#set-aside) | `a_replica_that_has_moved_is_set_aside_whole`, `a_retired_node_keeps_all_its_data_and_nothing_deletes_that` |
| Four or five voters lose commits to two forgetful disks | A start hears all | `a_directory_of_four_or_five_loses_nothing_to_two_forgetful_disks`, `two_old_disks_of_four_wait_for_the_only_voter_that_has_the_commits` |
| `replace` runs two machines as one node | It makes a new node | `a_paused_directory_replica_is_replaced_while_a_restarted_one_waits_for_it` |
| A folder of format 12 is taken for an empty one | It is refused | `a_folder_of_format_12_or_with_an_unknown_stamp_is_refused_and_names_the_restore` |
| The archive has the only copy | [Local copies stay](../repair-and-room.md#the-archive) | The restore's tests that use `crash_with_segments` |
| After a demotion, one death stops the group | Controllers demote nobody | `a_demoted_member_stands_in_for_one_of_two_voters_that_is_gone` |
| Every bulletin has every settled mark | They come in pages | `pages_stay_small_and_bring_every_mark_in_turn` |
| A send, or `status`, aborts a node that lacks a name | `Placement::name` takes any id | `a_send_outlasts_the_move_of_its_controller_to_a_node_that_joined_after_it_began` |
| Old records are audited by new rules | [The rules are frozen](../frozen-rules-and-cold-starts.md) | `processes/frozen.rs` |
| The directory's replica opens under an unsaved map | It waits | `a_node_that_cannot_save_the_map_opens_no_replica_of_the_directory` |
| A member gets another's object leased | It takes many readers | `one_member_cannot_get_anothers_object_leased_by_reading_it_but_many_can` |
| A controller that is splitting is `unreachable` | It is `overloaded` | [Since changed again](../bugs/split-is-called-overload.md) |
| Compiled programs are never dropped | Four replaced ones are kept | `a_replaced_version_is_dropped_and_can_be_brought_back` |
| The archive's folder is open, its uploads lack checksums, and it needs CA certificates | [All mended](../repair-and-room.md#the-archive) | `a_folder_of_history_is_closed_to_other_users`, `uploads_bear_a_checksum_and_plain_http_needs_no_authorities` |
| **A survey and one stuck replica stop a node's pings** | Surveys have a task of their own | `a_survey_that_waits_for_a_stuck_replica_holds_up_no_other_task` |
| **`audit --replica` fails if that replica moves** | It goes on with the successor | `an_audit_of_one_replica_goes_on_with_its_successor_if_it_moves` |
| **Deep recursion gets no verdict** | That program is interpreted | `the_engines_own_overflow_is_no_verdict_and_leaves_the_machine_working` |
| **Without executable memory, nodes are ready and run nothing** | All programs are interpreted, and the log says why | `nodes_that_may_make_no_memory_executable_run_programs_and_say_why_they_are_slow` |

## The interpreter
Cranelift keeps values alive across a call that the meter does not count, so the native stack can run out before the counted one. Such a send got 504 for ever.
Under systemd's `MemoryDenyWriteExecute` nothing compiled at all. The released tree interpreted everything, and had neither fault.

| Option | |
|---|---|
| Call the native overflow `stack_overflow` | It depends on the compiler and the processor, so an audit could disagree |
| A larger native stack | A frame grows with its function, and there can be 4,096 frames |
| Count a frame by its function's size | Large, ordinary functions would lose most of their depth |
| Refuse to start without executable memory | A service file that worked would stop working |
| **Interpret the metered module** | The tests already held Wasmi to the same verdicts, fuel and continuations, and the binary already had it for the frozen rules |

After its first native overflow, a program is interpreted on that thread, and in each new instance on that node, until a restart. Only a contrived function gets there.
A run that overflows after a hop is lost, and is launched again. How much slower the interpreter is was not measured.

## What is left
Nothing. The faults that the released tree had too, from a full log pipe to a proxy that speaks only HTTP/1, are [mended](../ordinary-surroundings.md).
