//! Programs never notice: Linux's promises about memory and processes hold with a cache of 16 MiB.
//!
//! Each test runs the function of the same name in `workloads/semantics`.

use std::path::PathBuf;
use std::process::Command;

use sk_testkit::procfs::{self, Signal};
use sk_testkit::{Finished, Rack, Running, finish, start, wait_until};
use tempfile::TempDir;

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/semantics");
const OPTIONS: &str = "-c 2 --mem 1G --cache 16M";
/// These cannot get to their checks at fifty freezes a second, so their freezes become ever rarer.
const NEEDING_RESPITE: [&str; 4] = [
    // Each thaw uses the page that they wait to see evicted.
    "evicted_robust_mutexes_report_their_owners_death",
    "a_futex_wakes_after_its_word_is_evicted",
    "a_robust_mutex_reports_an_owner_that_was_killed_in_a_supervised_call",
    // Each freeze waits for all their faults, which leaves them little time to run.
    "children_start_while_their_parent_always_has_a_fault_waiting",
];

/// Compiles `main.c` with one more file.
pub fn build(file: &str) -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    let program = folder.path().join(file);
    let source = format!("{file}.c");
    let mut arguments = vec!["-O1", "-pthread", "main.c", &source];
    arguments.extend((file == "segments").then_some("-static"));
    let compiled =
        sk_testkit::compile_once(SOURCES.as_ref(), &arguments, env!("CARGO_TARGET_TMPDIR").as_ref());
    std::fs::copy(compiled, &program).unwrap();
    (folder, program)
}

fn holds(file: &str, promise: &str) {
    let (_folder, program) = build(file);
    if file != "rack" {
        // So that a failure on the rack is not the test's fault.
        finish(Command::new(&program).arg(promise)).succeeded();
    }
    let rack = Rack::up("");
    rack.run(options_for(file), &[&rack.install(program), promise]).succeeded();
}

fn holds_while_freezing(file: &str, promise: &str) {
    let rack = Rack::up("--compute 1");
    crate::freezing::run_while_freezing(
        &rack,
        options_for(file),
        &[&rack.install(build(file).1), promise],
        NEEDING_RESPITE.contains(&promise),
    )
    .succeeded();
}

fn holds_while_moving(file: &str, promise: &str) {
    let rack = Rack::up("--compute 2");
    crate::repeated_moves::run_while_moving(&rack, options_for(file), &rack.install(build(file).1), promise);
}

fn options_for(file: &str) -> &'static str {
    if file == "progress" { "-c 1 --mem 1G --cache 16M" } else { OPTIONS }
}

/// Each also holds while its job is frozen again and again.
macro_rules! promises {
    ($($file:ident: [$($promise:ident),* $(,)?]),* $(,)?) => {
        $($(#[test] fn $promise() { holds(stringify!($file), stringify!($promise)) })*)*

        mod moved {
            $($(#[test] fn $promise() { super::holds_while_moving(stringify!($file), stringify!($promise)) })*)*
        }
        mod frozen {
            $($(#[test] fn $promise() { super::holds_while_freezing(stringify!($file), stringify!($promise)) })*)*
        }
    };
}

promises! {
    mappings: [
        heap_mappings_and_stacks_are_all_paged,
        no_small_change_passes_for_no_change,
        the_main_stack_grows_to_its_limit_and_no_further,
        the_break_moves_as_far_as_asked_and_allowed,
        replaced_and_unmapped_pages_never_come_back,
        threads_may_replace_the_same_pages_at_once,
        mremap_carries_evicted_pages_along,
        advice_drops_exactly_what_it_names,
        protected_pages_and_generated_code_survive_eviction,
        a_large_private_file_mapping_is_paged_and_leaves_its_file_alone,
        a_private_mapping_ends_where_its_file_does,
        a_file_mapping_that_is_made_writable_later_is_paged,
        a_file_mapping_that_is_made_writable_bit_by_bit_is_paged,
        a_file_mapping_is_paged_with_its_advice_and_its_key,
        a_file_mapping_that_was_locked_is_paged_once_unlocked,
        locked_pages_stay_local_until_unlocked,
    ],
    shared: [
        shared_memory_is_shared_with_children,
        a_sealed_memfd_is_paged_and_cannot_be_changed,
        each_seal_forbids_only_what_it_names,
        a_system_v_segment_is_paged_and_lasts_as_long_as_on_linux,
        removed_segments_give_their_memory_back,
        shared_memory_is_paged_during_direct_io,
        a_little_shared_memory_that_was_evicted_does_not_hold_up_a_remote_write,
        a_write_is_seen_although_its_page_was_evicted_and_read_meanwhile,
        shared_memory_is_paged_between_calls_that_pin_it,
        a_program_is_executed_over_a_private_mapping_of_a_dirty_shared_file,
        shared_memory_is_paged_during_one_long_remote_write,
        small_shared_mappings_are_paged_however_many_processes_have_them,
    ],
    crossings: [
        a_remote_write_is_kept_while_its_file_grows,
        a_remote_write_stops_where_a_stored_file_could_lose_it,
        a_futex_call_succeeds_though_its_shared_page_is_dropped_meanwhile,
        a_direct_write_is_kept_beside_stores_to_its_page,
        a_write_that_skips_the_cache_is_not_undone_by_stores_beside_it,
        a_write_and_a_remote_write_to_one_page_both_end,
        only_the_first_write_to_a_page_that_was_evicted_has_it_dropped,
        a_write_does_not_wait_for_a_page_that_it_has_locked_itself,
        a_write_that_was_seen_is_kept_though_its_thread_is_killed,
        a_file_holds_still_once_the_kernel_has_killed_its_writer,
        a_write_that_was_seen_is_kept_whichever_call_kills_its_thread,
        a_file_holds_still_once_the_kernel_has_killed_its_submitter,
        a_word_holds_still_once_a_write_and_a_store_to_it_have_ended,
        sealing_ends_though_a_write_waits_for_memory_that_is_being_changed,
    ],
    writers: [
        a_store_over_a_write_that_has_yet_to_return_is_kept,
        a_write_that_was_seen_is_kept_though_a_timer_kills_its_thread,
        no_earlier_store_comes_back_after_a_hole,
        removing_goes_through_every_mapping_and_gap_until_one_refuses,
        writes_of_any_length_stay_near_the_cache,
        seals_and_limits_go_by_the_size_that_the_last_write_left,
    ],
    segments: [
        large_bss_and_data_are_paged,
    ],
    kernel_access: [
        evicted_robust_mutexes_report_their_owners_death,
        a_futex_wakes_after_its_word_is_evicted,
        system_calls_read_and_write_evicted_buffers,
        direct_io_loses_nothing_while_its_buffers_are_evicted,
        a_thread_can_be_joined_after_its_tid_word_is_evicted,
        the_kernel_changes_futex_words_that_are_evicted,
        robust_mutexes_report_their_owners_death_on_shared_and_protected_pages,
        proc_shows_the_command_line_however_long_it_has_lain_unused,
        reading_a_process_that_exits_meanwhile_ends,
        timers_deliver_signals_on_an_evicted_stack,
    ],
    processes: [
        a_fork_is_a_snapshot_even_while_threads_write,
        a_child_gets_what_advice_allows_and_keeps_it_when_its_parent_is_gone,
        vfork_spawn_and_exec_from_any_thread_work,
        a_vfork_child_outlives_a_parent_that_is_killed_while_it_maps_memory,
        a_process_killed_at_any_moment_harms_no_other,
        a_kill_for_thread_minus_one_kills_nobody,
        a_program_sees_no_extra_child_thread_signal_or_descriptor,
        tight_limits_do_not_keep_a_process_from_forking_or_growing,
        a_process_has_let_go_of_its_files_when_its_parent_hears_of_its_exit,
        a_process_has_let_go_of_its_old_mappings_when_its_new_program_runs,
        raising_the_stack_limit_while_the_cache_is_full_does_not_hang,
        a_process_may_grow_under_a_seccomp_filter_of_its_own,
        a_child_that_makes_no_call_is_paged_all_the_same,
        busy_processes_keep_neither_older_nor_younger_ones_waiting,
        stop_and_continue_work_on_a_paging_process,
    ],
    signal_waits: [
        a_childs_end_that_its_creator_ignores_reaches_no_waiter,
        a_signal_that_the_first_thread_ignores_reaches_no_thread_that_polls_for_it,
        a_signal_that_the_first_thread_ignores_reaches_none_of_many_threads_that_poll_for_it,
        a_thread_that_polls_for_the_ends_of_its_children_misses_none,
    ],
    interruptions: [
        ignored_signals_neither_end_nor_prolong_a_wait,
        a_handled_signal_still_interrupts,
        ignored_signals_do_not_cut_a_write_short,
        ignored_signals_do_not_cut_other_transfers_short,
        ignored_signals_cut_no_positioned_or_copying_transfer_short,
        ignored_signals_do_not_keep_a_socket_from_timing_out,
        ignored_signals_lose_no_descriptor_that_is_being_received,
        ignored_signals_do_not_hide_that_a_connection_was_reset,
        ignored_signals_raise_no_sigpipe_in_a_write_that_has_begun,
        ignored_signals_cut_no_tcp_message_short_that_has_room_for_control,
        ignored_signals_cut_no_local_message_short_that_has_room_for_control,
        an_interrupted_local_message_ends_where_it_would_have_and_keeps_its_header,
        a_local_message_is_carried_on_while_another_thread_forks,
        ignored_signals_cost_no_bytes_that_came_before_a_reset,
        ignored_signals_cost_no_count_of_bytes_when_a_waiting_write_is_reset,
        a_tcp_transfer_among_ignored_signals_ends_when_it_would_have,
        ignored_signals_cut_no_write_short_beside_another_thread,
        a_childs_end_cuts_no_call_short_beside_another_thread,
        a_child_that_stops_and_continues_cuts_no_call_short_beside_another_thread,
        an_ignored_timer_that_has_fired_before_cuts_no_call_short_beside_another_thread,
        a_signal_that_gets_a_handler_during_a_receive_ends_it_and_the_mask_is_as_before,
        a_thread_that_waits_for_an_ignored_signal_gets_it_beside_another_thread,
        an_awaited_signal_goes_to_its_waiter_whatever_pauses_the_process,
        ignored_signals_cut_no_local_message_short_that_names_its_sender,
        ignored_signals_cut_no_batch_of_messages_short,
        ignored_signals_cost_no_count_of_bytes_that_were_sent_before_a_reset,
        ignored_signals_cost_no_count_of_bytes_when_a_waiting_sendfile_is_reset,
        an_ignored_timers_first_signal_cuts_no_call_short_beside_another_thread,
    ],
    signals: [
        no_thread_runs_on_once_a_fatal_signal_has_been_sent,
        a_fatal_signal_from_the_kernel_comes_before_a_later_exit,
        a_fatal_signal_for_a_thread_that_cannot_take_it_yet_comes_before_a_later_exit,
        a_signal_that_its_sender_ignores_is_gone_when_kill_returns,
        a_fatal_signal_still_waits_while_it_is_blocked_or_its_process_is_stopped,
        a_harmless_signal_for_one_thread_wakes_no_other,
        a_child_can_be_collected_as_soon_as_its_pidfd_says_so,
    ],
    filters: [
        a_call_that_a_programs_own_filter_sends_to_a_tracer_is_refused,
        a_programs_own_filter_may_give_a_tracer_any_data,
        the_other_actions_of_a_programs_own_filter_hold_for_supervised_calls,
    ],
    agents: [
        a_robust_mutex_reports_an_owner_that_was_killed_in_a_supervised_call,
        a_subreaper_waits_for_its_descendants_and_for_nobody_else,
        a_group_may_be_stopped_while_its_members_get_their_agents,
        a_process_that_is_killed_as_it_gets_its_agent_leaves_no_memory_behind,
        a_process_is_paged_however_many_sharers_of_its_memory_were_killed_in_that,
        a_robust_mutex_reports_an_owner_that_a_timer_kills_as_it_is_resumed,
        a_crash_ends_though_another_thread_is_in_a_supervised_call,
        a_job_outlives_a_spawner_that_a_timer_kills_while_it_maps_memory,
        a_process_outlives_sharers_that_timers_kill_while_they_replace_its_memory,
        a_process_outlives_sharers_that_timers_kill_while_they_move_its_pages,
    ],
    endings: [
        a_job_outlives_processes_that_end_in_any_way_during_any_call,
        a_crash_ends_though_its_threads_punch_holes_and_write_remotely,
        a_process_that_is_terminated_as_it_executes_a_program_dies,
    ],
    rarities: [
        forks_and_mappings_get_done_under_a_fast_timer,
        a_mapping_that_grows_down_is_paged_and_can_be_replaced,
        shared_memory_can_be_aliased_moved_and_punched,
        hints_change_no_byte,
        priority_inheritance_works_while_forks_protect_its_word,
        clone_shares_or_copies_memory_whatever_else_it_shares,
        a_private_view_of_shared_memory_keeps_its_own_stores,
        a_file_can_be_written_and_read_through_its_own_private_mapping,
        a_file_mapping_is_paged_as_it_is_moved_and_grown,
        a_process_that_hardens_itself_is_paged_all_the_same,
        a_reservation_made_of_pieces_moves_as_one,
        moving_two_mappings_at_once_spares_what_lies_under_the_hole_between_them,
    ],
    mishaps: [
        a_file_that_is_mapped_again_in_place_never_shows_zeros,
        a_segment_that_is_attached_again_in_place_never_shows_zeros,
        every_view_of_a_segment_shows_its_data,
        a_discard_that_stops_halfway_revives_nothing,
        a_discard_that_stops_halfway_destroys_nothing_beyond,
        advice_about_forks_that_stops_halfway_holds_up_to_there,
        a_lock_that_stops_halfway_holds_up_to_there,
        a_locked_mapping_can_grow_and_stays_locked,
        what_a_stack_has_grown_into_can_be_moved_and_replaced_untouched,
        a_small_process_that_has_all_the_mappings_it_may_goes_on,
        calls_that_meet_the_limit_on_mappings_lose_nothing,
        a_child_that_has_all_the_mappings_it_may_is_paged_after_a_remote_write,
        a_remote_write_is_kept_whatever_the_protection_of_its_target,
        a_remote_write_is_kept_though_its_target_is_moved_or_made_read_only_meanwhile,
        a_remote_write_is_kept_though_its_target_outgrows_the_cache_meanwhile,
        a_memfd_can_be_sealed_where_a_writable_mapping_once_was,
        another_process_reads_no_wrong_byte_while_a_file_mapping_becomes_paged,
        a_file_mapping_moves_as_one_after_a_part_of_it_has_failed_to_grow,
        a_memfd_needs_a_name_that_can_be_read_and_is_short,
    ],
    pieces: [
        a_hole_stays_empty_though_its_old_pages_are_written_back_meanwhile,
        detaching_takes_the_pieces_of_one_attachment_and_no_others,
        a_segment_is_attached_as_long_as_any_piece_is_mapped,
        a_stack_grows_into_a_segment_the_moment_that_it_is_detached,
        a_stack_shares_its_limit_with_the_same_neighbours_as_on_linux,
    ],
    progress: [
        children_start_while_their_parent_always_has_a_fault_waiting,
        children_start_while_their_parents_threads_keep_missing,
        children_read_all_they_inherit_while_their_parents_threads_keep_storing_to_it,
        forks_threads_and_layout_calls_end_while_other_threads_keep_missing,
        a_private_mapping_of_a_memfd_is_filled_without_waiting_for_itself,
    ],
    rack: [
        a_kill_cuts_a_core_file_short,
        a_core_file_is_created_in_a_folder_that_is_being_listed_into_changing_memory,
        a_core_file_is_written_while_another_process_keeps_the_cache_in_a_call,
        a_core_file_is_written_while_it_is_also_being_written_from_changing_memory,
        mappings_and_forks_may_exceed_the_nodes_ram,
        populating_and_locking_everything_stay_within_the_cache,
        small_processes_are_paged_once_they_crowd_the_cache,
        small_file_mappings_are_paged_once_they_crowd_the_cache,
        a_program_that_lies_about_its_command_line_is_paged_all_the_same,
        sysinfo_shows_the_reservation,
        signals_to_everyone_spare_the_agents,
        a_program_cannot_choose_cpus_outside_its_job,
        no_call_changes_memory_unseen,
        a_wait_for_a_robust_mutex_ends_though_the_news_of_its_owners_death_is_lost,
        no_thread_gets_a_direct_file_by_guessing_its_descriptor,
        a_pipe_can_be_made_direct_but_no_file_that_takes_its_place,
        a_segment_may_exceed_the_nodes_ram,
    ],
}

/// Starts the job, and returns once it says that it waits for signals. The id is the job's.
pub fn start_waiting(rack: &Rack, options: &str, file: &str, name: &str) -> (Running, String) {
    let script = format!("echo $SPLITKERNEL_JOB_ID; exec {} {name}", rack.install(build(file).1));
    let mut job = rack.spawn(&format!("{OPTIONS} {options}"), &["sh", "-c", &script]);
    let id = job.read_line();
    assert_eq!(job.read_line(), "waiting");
    (job, id)
}

pub fn scancel(rack: &Rack, signal: &str, id: &str) -> Finished {
    rack.cli(&format!("scancel --full --signal {signal} {id}"))
}

#[test]
fn no_thread_runs_on_once_its_job_is_cancelled_or_out_of_time() {
    let rack = Rack::up("");
    let (mut job, id) = start_waiting(&rack, "", "signals", "report_whether_a_thread_outlives_sigterm");
    rack.cli(&format!("cancel {id}")).succeeded();
    assert_eq!(job.read_line(), "died");
    job.finish();
    let (mut job, _) = start_waiting(&rack, "-t 0:03", "signals", "report_whether_a_thread_outlives_sigterm");
    assert_eq!(job.read_line(), "died");
}

#[test]
fn ignored_signals_from_outside_the_job_cut_no_call_short_beside_another_thread() {
    let rack = Rack::up("");
    let (mut job, id) = start_waiting(&rack, "", "interruptions", "stay_undisturbed_by_others");
    scancel(&rack, "USR1", &id).succeeded();
    // These are refused once the job has ended.
    while job.is_running() {
        scancel(&rack, "USR1", &id);
    }
    job.finish().succeeded();
}

#[test]
fn a_process_outlives_sharers_that_are_killed_twice_while_they_replace_its_memory() {
    holds("agents", "a_process_outlives_sharers_that_are_killed_twice_while_they_replace_its_memory");
}

#[test]
fn mixed_writers_of_shared_memory_lose_no_byte() {
    let rack = Rack::up("");
    let program = rack.install(build("writers").1);
    for seed in ["1", "2", "3"] {
        rack.run(OPTIONS, &[&program, "mixed_writers_of_shared_memory_lose_no_byte", seed]).succeeded();
    }
}

#[test]
fn dropped_privileges_do_not_come_back_through_the_agent() {
    let rack = Rack::up("");
    let program = rack.install(build("agents").1);
    let mut job = rack.spawn(OPTIONS, &[&program, "dropped_privileges_do_not_come_back_through_the_agent"]);
    assert_eq!(job.read_line(), "refused");
}

#[test]
fn a_set_gid_folder_in_dev_shm_passes_its_group_on() {
    let script =
        "cd /dev/shm; mkdir a; chgrp 77 a; chmod 2775 a; mkdir a/b; touch a/b/c; stat -c %g a/b a/b/c";
    assert_eq!(Rack::up("").shell("", script), "77\n77\n");
}

#[test]
fn a_folder_in_dev_shm_has_a_link_for_each_folder_in_it() {
    let script = "cd /dev/shm; mkdir -p a/b a/c a/d e; touch a/f; rmdir a/c; mv a/d e; stat -c %h . a a/b e; rm -r a e; stat -c %h .";
    assert_eq!(Rack::up("").shell("", script), "4\n3\n2\n3\n2\n");
}

#[test]
fn locked_pages_may_exceed_the_cache_and_are_reported() {
    let rack = Rack::up("");
    let (job, report) = rack.run_with_report(OPTIONS, &["/usr/sbin/memtester", "6M", "1"]);
    assert!(job.succeeded().contains("locked"));
    assert!(report["peak_unpaged_bytes"].as_u64().unwrap() >= 5 << 20, "{report}");
}

fn stays_within_its_cache(program: &str) {
    let rack = Rack::up("");
    let (job, report) = rack.run_with_report(OPTIONS, &[&rack.install(build("rack").1), program]);
    job.succeeded();
    assert!(report["peak_cache_bytes"].as_u64().unwrap() <= 16 << 20, "{report}");
}

#[test]
fn room_is_made_before_a_library_is_loaded_into_a_full_cache() {
    stays_within_its_cache("load_libraries_into_a_full_cache");
}

#[test]
fn a_parent_cannot_outgrow_the_cache_by_copying_what_it_has_just_shared() {
    stays_within_its_cache("fork_while_a_thread_stores_to_a_full_cache");
}

#[test]
fn one_fork_after_another_does_not_keep_eviction_from_running() {
    stays_within_its_cache("fork_without_pause_while_a_thread_grows");
}

#[test]
fn shared_memory_waits_for_room_however_many_processes_fill_it() {
    stays_within_its_cache("fill_shared_memory_from_many_processes_when_the_cache_is_full");
}

#[test]
fn stores_to_a_mapped_file_are_published_when_the_job_ends() {
    let rack = Rack::up("");
    std::fs::write(rack.files().join("mapped"), [0; 4096]).unwrap();
    rack.run(OPTIONS, &[&rack.install(build("processes").1), "lock_and_map_a_file", "/rack/mapped"])
        .succeeded();
    assert!(std::fs::read(rack.files().join("mapped")).unwrap().starts_with(b"stored"));
}

/// A job that reads evicted pages for ever, its process, and its agent.
fn start_reader(rack: &Rack) -> (Running, u32, u32) {
    let mut job = rack.spawn(OPTIONS, &[&rack.install(build("rack").1), "read_until_killed"]);
    assert_eq!(job.read_line(), "reading");
    let named = |name: &str| {
        let is_named = |pid: &u32| {
            std::fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it.trim() == name)
        };
        procfs::descendants(rack.pid("compute-0")).into_iter().find(is_named).unwrap()
    };
    (job, named("rack"), named("sk-agent"))
}

#[test]
fn a_job_whose_agent_is_killed_is_killed_with_a_reason() {
    let rack = Rack::up("--compute 1");
    let (job, _, agent) = start_reader(&rack);
    procfs::signal(agent, Signal::KILL);
    let job = job.finish();
    job.refusal();
    assert_eq!(job.stdout, "");
}

/// The program itself dies with its tracer, but a moment after the last descriptor closes. To see into that
/// moment, a process that is not killed waits for one of the same evicted pages.
fn no_evicted_page_turns_into_zeros(kill: impl Fn(&Rack, u32)) {
    let rack = Rack::up("--compute 1");
    let (job, program, agent) = start_reader(&rack);
    let shim = procfs::shims(rack.pid("compute-0"))[0];
    procfs::signal(shim, Signal::STOP);
    let (_folder, binary) = build("rack");
    let mut outsider =
        start(Command::new(binary).arg("read_from_outside").env("READER", program.to_string()));
    let place = format!("/proc/{}/wchan", outsider.pid());
    let is_waiting = || std::fs::read_to_string(&place).is_ok_and(|place| place == "handle_userfault");
    wait_until("the outsider waits for a page", is_waiting);

    procfs::signal(agent, Signal::KILL);
    kill(&rack, shim);
    wait_until("the program is dead", || !procfs::is_alive(program));
    let job = job.finish();
    assert!(!job.status.success() && job.stdout.is_empty(), "{job:?}");
    std::thread::sleep(std::time::Duration::from_millis(500));
    assert!(outsider.is_running() && is_waiting(), "{:?}", outsider.finish());
}

#[test]
fn killing_the_monitor_and_the_agents_never_turns_an_evicted_page_into_zeros() {
    no_evicted_page_turns_into_zeros(|rack, _| rack.kill("compute-0"));
}

#[test]
fn killing_the_shim_and_the_agents_never_turns_an_evicted_page_into_zeros() {
    no_evicted_page_turns_into_zeros(|_, shim| procfs::signal(shim, Signal::KILL));
}

#[test]
fn a_job_that_has_locked_more_than_its_cache_can_still_page() {
    let program = "
import ctypes, mmap
paged, locked = bytearray(b'p') * (48 << 20), mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE)
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(locked)))
assert paged.count(b'p') == len(paged) and ctypes.CDLL(None).mlock(start, len(locked)) == 0
assert all(paged.count(b'p') == len(paged) for _ in range(3))";
    let rack = Rack::up("");
    for cache in ["8M", "12M"] {
        rack.run(&format!("-c 2 --cache {cache}"), &["/usr/bin/python3", "-c", program]).succeeded();
    }
}

/// It is not run with freezes or moves, under which it can run out of time on a busy machine.
#[test]
fn children_read_all_they_inherit_while_their_parent_always_has_a_fault_waiting() {
    holds("progress", "children_read_all_they_inherit_while_their_parent_always_has_a_fault_waiting");
}

/// It is not run with freezes or moves, under which it can run out of time on a busy machine.
#[test]
fn reading_about_the_machine_loses_nothing_while_the_buffer_is_evicted() {
    holds("rack", "reading_about_the_machine_loses_nothing_while_the_buffer_is_evicted");
}

#[test]
fn an_ignored_timer_from_before_an_execve_cuts_no_call_short() {
    holds("interruptions", "an_ignored_timer_from_before_an_execve_cuts_no_call_short");
}

#[test]
fn under_a_filter_a_reset_costs_no_bytes_that_came_before() {
    holds("interruptions", "under_a_filter_a_reset_costs_no_bytes_that_came_before");
}

mod known_issues {
    use sk_testkit::must_fail_with;

    use super::*;

    #[test]
    fn an_ignored_sigio_cuts_no_call_short_beside_another_thread() {
        must_fail_with("!is_cut_short does not hold", || {
            holds("interruptions", "an_ignored_sigio_cuts_no_call_short_beside_another_thread")
        });
    }

    #[test]
    fn an_ignored_signal_prolongs_no_timeout_of_a_socket() {
        must_fail_with("began < 1.7 does not hold", || {
            holds("interruptions", "an_ignored_signal_prolongs_no_timeout_of_a_socket")
        });
    }

    #[test]
    fn sigcont_cuts_no_local_message_short_that_names_its_sender() {
        must_fail_with("msg_controllen > 0 does not hold", || {
            holds("interruptions", "sigcont_cuts_no_local_message_short_that_names_its_sender")
        });
    }

    #[test]
    fn under_a_filter_that_forbids_poll_a_reset_costs_no_bytes_that_came_before() {
        must_fail_with("MSG_WAITALL) == 1 does not hold", || {
            holds("interruptions", "under_a_filter_that_forbids_poll_a_reset_costs_no_bytes_that_came_before")
        });
    }

    #[test]
    fn a_process_outlives_sharers_that_are_killed_twice_while_they_move_its_pages() {
        must_fail_with("changed memory that another shares", || {
            holds("agents", "a_process_outlives_sharers_that_are_killed_twice_while_they_move_its_pages")
        });
    }

    #[test]
    fn a_fatal_signal_ends_a_process_that_waits_in_vfork() {
        must_fail_with("1, 3000) == 1 does not hold", || {
            holds("signals", "a_fatal_signal_ends_a_process_that_waits_in_vfork")
        });
    }
}
