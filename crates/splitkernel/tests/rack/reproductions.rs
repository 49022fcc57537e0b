//! Runs scripts from `tests/reproductions`. Each starts a rack, and prints `held` or `BROKEN` for one promise.

use std::path::Path;
use std::process::Command;

use sk_testkit::{binary, finish};

fn assert_holds(script: &str) {
    assert_holds_with(script, &[]);
}

pub fn assert_holds_with(script: &str, environment: &[(&str, &str)]) {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/reproductions/{script}.py"));
    let mut python = Command::new("/usr/bin/python3");
    python.arg("-B").arg(script).env("SPLITKERNEL", binary()).envs(environment.iter().copied());
    let outcome = finish(&mut python);
    assert!(outcome.status.success(), "{outcome:?}");
}

#[test]
fn every_documented_dependency_is_accepted() {
    assert_holds("documented_dependencies_are_refused");
}

#[test]
fn down_spares_a_suspended_job_though_the_settings_cannot_be_read() {
    assert_holds("down_destroys_a_suspended_job_after_a_typo");
}

#[test]
fn a_script_can_fork_within_its_limit_on_processes_after_a_checkpoint_or_a_move() {
    for order in ["checkpoint", "move"] {
        assert_holds_with("checkpoint_makes_a_fork_kill_a_job_within_its_ulimit", &[("ORDER", order)]);
    }
}

#[test]
fn a_script_with_an_unlimited_stack_can_limit_its_addresses_after_a_checkpoint_or_a_move() {
    for order in ["checkpoint", "move"] {
        assert_holds_with("checkpoint_makes_an_unlimited_stack_fill_a_later_ulimit", &[("ORDER", order)]);
    }
}

#[test]
fn the_dashboard_shows_how_a_requeued_task_ended() {
    assert_holds("dashboard_misses_a_requeued_task");
}

#[test]
fn an_arrays_failed_task_can_be_requeued() {
    assert_holds("ended_job_cannot_be_requeued");
}

#[test]
fn an_urgent_job_gets_the_lock_file_of_the_job_that_made_way() {
    assert_holds("urgent_job_waits_for_ever_for_its_victims_lock_file");
}

#[test]
fn a_nested_step_on_another_node_gets_a_number_of_its_own() {
    assert_holds("nested_step_on_another_node_erases_an_earlier_steps_output");
}

#[test]
fn tasks_on_all_nodes_have_the_scripts_home() {
    assert_holds("tasks_on_other_nodes_lose_the_scripts_home");
}

#[test]
fn a_login_machine_and_jobs_can_keep_creating_and_removing_one_name() {
    assert_holds("contended_create_hangs_a_login_machine_and_a_job");
}

#[test]
fn a_step_starts_under_a_umask_that_forbids_writing() {
    assert_holds("strict_umask_fails_every_step");
}

#[test]
fn a_moved_job_over_its_quota_starts_a_step() {
    assert_holds("moved_job_over_its_quota_cannot_start_a_step");
}

#[test]
fn fallocate_returns_although_another_node_truncates_during_its_check_for_room() {
    assert_holds("fallocate_hangs_if_another_node_truncates_during_its_check");
}

#[test]
fn a_job_of_many_writers_outlives_a_paused_storage_node() {
    assert_holds("paused_storage_node_kills_a_job_of_many_writers");
}

#[test]
fn fallocate_counts_three_copies_in_tmp_and_all_bytes_beyond_a_files_end() {
    assert_holds("fallocate_misjudges_the_free_room");
}

#[test]
fn a_nodes_death_changes_the_time_of_no_file_that_it_had_not_leased() {
    assert_holds("death_of_another_node_changes_a_files_time");
}

#[test]
fn a_removal_in_tmp_that_waits_for_a_quota_keeps_no_file_from_being_freed() {
    assert_holds("unlink_in_tmp_at_a_quota_stops_all_reclaiming");
}

#[test]
fn a_refused_write_is_not_read_on_its_node() {
    assert_holds("refused_write_is_read_on_its_node");
}

#[test]
fn a_nested_step_with_the_scripts_variables_gets_a_number_of_its_own() {
    assert_holds("step_with_the_scripts_variables_erases_an_earlier_steps_output");
}

#[test]
fn a_step_starts_once_roots_job_has_dropped_its_rights() {
    assert_holds("srun_fails_once_roots_job_drops_its_rights");
}

#[test]
fn workers_locked_mappings_stay_within_their_jobs_cache() {
    assert_holds("workers_locked_mappings_exceed_the_cache");
}

#[test]
fn a_resume_keeps_an_execute_only_program_unreadable() {
    assert_holds("resume_makes_an_execute_only_program_readable");
}

#[test]
fn a_step_beyond_its_jobs_nodes_waits_for_one_that_is_drained() {
    assert_holds("step_beyond_its_job_fails_while_a_node_restarts");
}

#[test]
fn a_step_never_runs_in_two_images() {
    assert_holds("step_on_another_node_gets_a_replaced_image");
}

#[test]
fn a_restarted_memory_node_keeps_its_spill_room() {
    assert_holds("rolling_restart_shrinks_the_spill_room");
}

#[test]
fn files_leave_an_added_memory_node_its_spill_room() {
    assert_holds("files_take_an_added_memory_nodes_spill_room");
}

#[test]
fn a_rack_that_is_started_again_on_a_fuller_disk_leaves_files_room() {
    assert_holds("restarted_rack_leaves_files_no_room");
}

#[test]
fn a_step_runs_though_a_file_was_removed_from_its_image() {
    assert_holds("removing_a_stray_file_from_an_image_fails_its_steps");
}

#[test]
fn another_users_lost_write_shuts_no_database() {
    assert_holds("neighbours_lost_write_shuts_a_database");
}

#[test]
fn a_strangers_sync_hides_no_loss_in_a_databases_log() {
    assert_holds("strangers_sync_hides_the_loss_in_a_log");
}

#[test]
fn srun_needs_no_quota() {
    assert_holds("sruns_own_file_kills_a_job_over_its_quota");
}

#[test]
fn a_step_goes_on_when_only_one_task_reads_its_input() {
    assert_holds("step_hangs_when_only_one_task_reads_its_input");
}

#[test]
fn a_move_keeps_the_room_that_was_allocated_in_dev_shm() {
    assert_holds("move_forgets_room_that_was_allocated_in_dev_shm");
}

#[test]
fn a_checkpoint_leaves_locked_shared_memory_on_its_node() {
    assert_holds("checkpoint_evicts_locked_shared_memory");
}

#[test]
fn a_job_knows_when_its_time_is_up() {
    assert_holds("slurms_variables_for_time_and_tasks_are_unset");
}

#[test]
fn three_machines_can_write_and_truncate_one_file_at_once() {
    assert_holds("racing_truncations_hang_three_machines");
}

#[test]
fn munmap_on_a_login_machine_saves_its_stores_beside_another_mapper() {
    assert_holds("munmap_beside_another_mapper_saves_nothing");
}

#[test]
fn a_rack_comes_up_though_its_launcher_ignores_sigchld() {
    assert_holds("up_fails_if_sigchld_is_ignored");
}

#[test]
fn a_backup_works_after_an_interrupted_one() {
    assert_holds("interrupted_backup_stops_all_later_backups");
}

#[test]
fn emptying_tmp_makes_no_step_take_an_earlier_number() {
    assert_holds("emptying_tmp_makes_steps_erase_each_others_output");
}

#[test]
fn a_node_rejoins_after_the_storage_nodes_are_replaced() {
    assert_holds("paused_node_never_rejoins_after_storage_nodes_are_replaced");
}

#[test]
fn a_fenced_node_rejoins_after_all_managers_have_moved() {
    assert_holds("paused_node_never_rejoins_after_the_managers_have_moved");
}

#[test]
fn managers_with_old_disks_trust_no_node_that_missed_a_revocation() {
    assert_holds("stale_peer_lets_a_revoked_user_in");
}

#[test]
fn a_user_at_a_quota_can_overwrite_a_fragmented_file_that_a_snapshot_shows() {
    assert_holds("snapshot_hangs_the_writes_of_a_user_over_a_quota");
}

#[test]
fn a_long_write_that_extends_a_file_returns_though_another_node_changes_it() {
    assert_holds("extending_write_waits_for_a_probe");
}

#[test]
fn a_revoked_users_job_revives_no_task() {
    assert_holds("cancelled_task_revives_another_after_scancel");
}

#[test]
fn requeuehold_leaves_a_hold_of_roots() {
    assert_holds("requeuehold_takes_over_roots_hold");
}

#[test]
fn a_steps_files_in_tmp_on_another_node_are_there_for_the_next() {
    assert_holds("tmp_on_another_node_is_lost_between_steps");
}

#[test]
fn steps_on_another_node_share_their_jobs_mem() {
    assert_holds("steps_on_another_node_together_exceed_the_jobs_mem");
}

#[test]
fn tasks_on_another_node_keep_to_their_jobs_cache() {
    assert_holds("tasks_on_another_node_ignore_the_jobs_cache");
}

#[test]
fn overlapping_steps_start_though_all_memory_is_reserved() {
    assert_holds("overlapping_steps_hang_when_memory_is_reserved");
}

#[test]
fn a_step_on_its_jobs_own_nodes_needs_no_manager() {
    assert_holds("step_on_its_jobs_own_nodes_waits_for_the_managers");
}

#[test]
fn a_nested_step_outlasts_its_jobs_suspension() {
    assert_holds("suspension_fails_a_nested_step_on_another_node");
}

#[test]
fn tasks_on_all_nodes_have_a_tmpdir_that_exists() {
    assert_holds("tasks_on_other_nodes_get_a_tmpdir_that_is_not_there");
}

#[test]
fn an_urgent_job_starts_beside_idle_ones_that_have_lent_their_cpus() {
    assert_holds("urgent_job_never_starts_beside_two_idle_ones");
}

#[test]
fn wait_follows_a_task_that_is_requeued_after_its_end() {
    assert_holds("wait_misses_a_task_that_is_requeued_after_its_end");
}

#[test]
fn the_managers_can_be_moved_one_by_one() {
    assert_holds("moving_the_managers_one_by_one_stops_the_rack");
}

#[test]
fn making_a_copy_harms_no_running_original() {
    assert_holds("copying_a_rack_by_the_manual_destroys_the_originals_credentials");
}

#[test]
fn new_jobs_see_changes_beside_a_mount_point() {
    assert_holds("jobs_see_old_files_beside_a_mount_point");
}

#[test]
fn bad_input_is_refused_and_a_hangup_ends_a_mount_cleanly() {
    assert_holds("commands_accept_what_cannot_work");
}

#[test]
fn sacct_works_in_a_job_after_the_storage_nodes_are_replaced() {
    assert_holds("sacct_in_a_job_fails_after_storage_nodes_are_replaced");
}

#[test]
fn a_snapshot_has_the_writes_that_were_waiting_for_buffers() {
    assert_holds("snapshot_lacks_a_write_that_waited_for_a_buffer");
}

#[test]
fn scattered_stores_are_saved_while_another_node_keeps_saving_other_bytes_of_their_page() {
    assert_holds("snapshot_and_msync_starve_beside_a_writer");
}

#[test]
fn a_buffer_can_grow_after_a_part_of_it_was_mapped_anew() {
    assert_holds("mremap_fails_after_a_part_was_mapped_anew");
}

#[test]
fn a_moved_job_never_runs_the_new_bytes_of_its_program() {
    assert_holds("moved_job_runs_the_new_bytes_of_its_program");
}

#[test]
fn a_suspended_job_outlives_a_change_to_a_program_that_it_only_reads() {
    assert_holds("suspended_job_dies_when_a_program_that_it_only_reads_changes");
}

#[test]
fn a_checkpoint_does_not_kill_a_job_of_detached_workers() {
    assert_holds("checkpoint_kills_a_job_of_detached_workers");
}

#[test]
fn a_job_whose_timer_signals_one_thread_is_moved_and_resumed() {
    assert_holds("job_with_a_timer_thread_cannot_be_resumed");
}

#[test]
fn a_job_in_a_step_gets_its_checkpoints() {
    assert_holds("job_in_an_srun_step_gets_no_checkpoint");
}

#[test]
fn a_job_begins_again_if_its_locks_folder_was_set_aside() {
    assert_holds("resumed_job_shares_a_lock_whose_folder_was_set_aside");
}

#[test]
fn a_job_begins_again_if_its_task_was_put_back_and_claimed_again() {
    assert_holds("resumed_job_keeps_a_task_that_another_has_claimed");
}

#[test]
fn a_revoked_users_job_submits_nothing_from_a_step() {
    assert_holds("revoked_users_job_submits_from_a_step");
}

#[test]
fn a_held_task_stops_no_throttled_array_that_follows_another() {
    assert_holds("held_task_stops_a_throttled_array_with_aftercorr");
}

#[test]
fn a_move_keeps_each_process_in_its_own_mount_of_a_folder() {
    assert_holds("move_gives_a_folder_its_other_path");
}

#[test]
fn no_commit_goes_behind_a_hole_in_a_databases_log() {
    assert_holds("kept_index_outruns_a_databases_log");
}

#[test]
fn a_move_keeps_a_job_in_the_old_folder_of_its_image() {
    assert_holds("move_switches_a_job_to_a_new_folder_of_its_image");
}

#[test]
fn a_move_keeps_a_job_in_the_old_folder_of_a_mount() {
    assert_holds("move_switches_a_job_to_a_new_folder_of_its_mounts");
}

#[test]
fn a_large_epoll_set_freezes_no_job_for_long() {
    assert_holds("checkpoint_freezes_a_job_with_a_large_epoll_set");
}

#[test]
fn sbatch_wait_goes_by_the_last_attempt_of_each_task() {
    assert_holds("sbatch_wait_fails_for_a_task_that_was_run_again");
}

#[test]
fn a_suspension_cuts_off_no_reader_of_an_output_fifo() {
    assert_holds("suspension_ends_the_output_that_goes_to_a_fifo");
}

#[test]
fn a_suspended_array_leaves_its_users_quota_to_a_running_job() {
    assert_holds("suspended_jobs_use_up_their_users_quota");
}

#[test]
fn a_job_that_is_cancelled_as_it_begins_again_keeps_others_lines() {
    assert_holds("cancelling_a_requeued_job_empties_a_shared_file");
}

#[test]
fn a_resume_keeps_output_that_another_machine_has_synced() {
    assert_holds("resume_cuts_output_that_another_machine_synced");
}

#[test]
fn a_suspension_on_a_full_rack_harms_no_job() {
    assert_holds("suspension_on_a_full_rack_kills_a_job");
}

#[test]
fn an_arriving_job_leaves_its_neighbours_program_its_name() {
    assert_holds("arriving_job_makes_a_neighbours_program_look_deleted");
}

#[test]
fn a_move_keeps_the_names_of_hard_links() {
    assert_holds("move_gives_a_program_the_name_of_its_hard_link");
}

#[test]
fn a_resume_repeats_no_line_of_a_task_that_emptied_its_file() {
    assert_holds("resume_repeats_the_line_of_a_task_that_emptied_its_file");
}

#[test]
fn a_moved_job_can_fork_at_its_hard_ulimit() {
    assert_holds("moved_job_dies_at_a_fork_near_its_ulimit");
}

#[test]
fn a_move_keeps_the_scripts_time() {
    assert_holds("move_makes_the_script_newer_than_its_results");
}

#[test]
fn a_write_that_a_resume_has_undone_leaves_no_new_ctime() {
    assert_holds("resume_fails_tar_for_a_write_that_was_undone");
}

#[test]
fn a_suspension_that_is_called_off_hides_no_socket() {
    assert_holds("called_off_suspension_hides_a_socket_in_tmp");
}

#[test]
fn undoing_a_touch_of_its_program_ends_no_suspended_job() {
    assert_holds("undoing_a_touch_kills_other_jobs");
}

#[test]
fn a_move_repeats_no_listing_in_shared_memory() {
    assert_holds("move_repeats_a_listing_in_dev_shm");
}

#[test]
fn a_job_keeps_to_its_listed_nodes_when_one_is_added() {
    assert_holds("listed_nodes_are_ignored_once_a_node_is_added");
}

#[test]
fn an_exclusive_job_has_all_of_its_larger_node() {
    assert_holds("exclusive_job_shares_its_larger_node");
}

#[test]
fn a_hold_outlasts_the_continuation_of_a_stopped_srun() {
    assert_holds("resumed_srun_releases_a_hold");
}

#[test]
fn a_signal_thread_gets_no_sigchld_that_linux_drops() {
    assert_holds("sigwait_gets_a_sigchld_that_linux_drops");
}

mod known_issues {
    #[test]
    fn overlapping_steps_outside_their_jobs_nodes_do_not_wait_for_each_other() {
        sk_testkit::must_fail_with("waits for other jobs", || {
            super::assert_holds("overlapping_steps_outside_their_job_hang")
        });
    }

    #[test]
    fn a_paged_script_can_fork_within_its_limit_on_processes() {
        sk_testkit::must_fail_with("could not be paged", || {
            super::assert_holds_with(
                "checkpoint_makes_a_fork_kill_a_job_within_its_ulimit",
                &[("ORDER", "inspect --flush")],
            )
        });
    }

    #[test]
    fn a_paged_script_with_an_unlimited_stack_can_limit_its_addresses() {
        sk_testkit::must_fail_with("could not be paged", || {
            super::assert_holds_with(
                "checkpoint_makes_an_unlimited_stack_fill_a_later_ulimit",
                &[("ORDER", "inspect --flush")],
            )
        });
    }
}
