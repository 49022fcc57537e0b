use std::ops::Range;

use super::*;

const OURS: GroupId = GroupId(1);
const THEIRS: GroupId = GroupId(2);

fn nodes(members: Range<MemberId>) -> Addresses {
    members.map(|member| (member, String::new())).collect()
}

fn disk(group: GroupId, term: u64, voters: Range<MemberId>) -> Answer {
    let vote = Vote::new(term, voters.start);
    let last_log = Some(LogId::new(vote.leader_id, 9));
    let is_native = group == OURS;
    Answer { group: Some(group), is_native, vote: Some(vote), last_log, voters: nodes(voters), ..empty() }
}

fn empty() -> Answer {
    Answer::default()
}

/// The first nodes of a rack of that size have answered.
fn census_at(me: MemberId, size: MemberId, answers: &[Answer]) -> Census {
    let mut census = Census::new(nodes(0..size), me, empty());
    (0..).zip(answers).for_each(|(member, answer)| census.record(member, answer.clone()));
    census.set_roster(Some(Addresses::new()));
    census
}

fn verdict(census: &Census) -> Result<Verdict, Obstacle> {
    census.verdict(&Overrides::default(), 0)
}

fn joined(census: &Census, excused: &[MemberId]) -> (GroupId, u64) {
    match census.verdict(&Overrides { excused: excused.iter().copied().collect(), accepts_loss: false }, 0) {
        Ok(Verdict::Join { group, vote: Some(vote), .. }) => (group, vote.leader_id.term),
        other => panic!("{other:?}"),
    }
}

fn waits_for(members: Range<MemberId>) -> Result<Verdict, Obstacle> {
    Err(Obstacle::Unheard(members.collect()))
}

#[test]
fn an_override_makes_a_voter_begin_an_era_but_not_a_spare() {
    let answers = [disk(OURS, 5, 0..3), disk(OURS, 5, 0..3)];
    for (me, term) in [(1, era::TERMS_PER_ERA), (3, 5)] {
        assert_eq!(joined(&census_at(me, 3, &answers), &[2]), (OURS, term));
    }
}

#[test]
fn former_members_wait_for_the_nodes_that_may_have_replaced_them() {
    let outdated = || disk(OURS, 5, 0..3);
    for former in [[outdated(), empty(), empty()], [outdated(), outdated(), empty()]] {
        assert_eq!(verdict(&census_at(0, 6, &former)), waits_for(3..6));
    }
    assert_eq!(verdict(&census_at(0, 3, &[disk(OURS, 5, 0..1)])), waits_for(1..3));
}

#[test]
fn members_that_agree_need_no_spare_and_one_lost_disk_needs_all_spares_but_one() {
    let current = || disk(OURS, 5, 0..3);
    assert_eq!(joined(&census_at(0, 6, &[current(), current(), current()]), &[]), (OURS, 5));
    assert_eq!(joined(&census_at(0, 4, &[current(), current(), empty()]), &[]), (OURS, 5));
}

#[test]
fn nodes_with_an_old_rack_file_wait_for_those_that_only_the_managers_know() {
    for first in [empty(), disk(OURS, 5, 0..3)] {
        let mut census = census_at(0, 3, &[first, empty(), empty()]);
        census.set_roster(None);
        assert_eq!(verdict(&census), Err(Obstacle::NoRoster));
        census.set_roster(Some(nodes(0..6)));
        assert_eq!(verdict(&census), waits_for(3..6));
    }
}

#[test]
fn one_foreign_disk_is_outvoted_however_new_its_log() {
    let answers = [disk(THEIRS, 99, 0..5), disk(OURS, 5, 0..3), disk(OURS, 5, 0..3)];
    assert_eq!(verdict(&census_at(0, 3, &answers)), Ok(Verdict::Foreign));
    assert_eq!(joined(&census_at(1, 3, &answers), &[]), (OURS, 5));
    let tie = census_at(1, 3, &[answers[0].clone(), answers[1].clone(), empty()]);
    assert_eq!(verdict(&tie), Err(Obstacle::Rivals(vec![[1].into(), [0].into()])));
}

#[test]
fn no_group_is_founded_while_a_spare_remembers_another() {
    let spare = Answer { group: Some(OURS), is_native: true, ..empty() };
    let census = census_at(0, 4, &[empty(), empty(), empty(), spare]);
    assert_eq!(verdict(&census), Err(Obstacle::LogLost([3].into())));
}

#[test]
fn most_disks_do_not_outvote_one_with_the_racks_credentials() {
    let earlier = Answer { is_native: true, ..disk(GroupId(0), 99, 0..3) };
    for foreign in [disk(THEIRS, 99, 0..3), earlier] {
        let answers = [disk(OURS, 5, 0..3), foreign.clone(), foreign];
        for me in 0..3 {
            assert!(matches!(verdict(&census_at(me, 3, &answers)), Err(Obstacle::Rivals(_))));
        }
    }
}

#[test]
fn members_that_never_had_the_racks_credentials_wait_for_every_spare() {
    let census = census_at(0, 4, &[0, 1, 2].map(|_| disk(THEIRS, 5, 0..3)));
    assert_eq!(verdict(&census), waits_for(3..4));
    assert_eq!(joined(&census, &[3]), (THEIRS, 5));
}

#[test]
fn the_loss_of_most_disks_begins_an_era_but_an_outdated_answer_in_a_new_rack_does_not() {
    for (second, term) in [(empty(), era::TERMS_PER_ERA), (disk(OURS, 5, 0..3), 5)] {
        let mut census = census_at(2, 3, &[disk(OURS, 5, 0..3), empty()]);
        assert_eq!(verdict(&census), Err(Obstacle::Doubt));
        census.repeat();
        census.record(0, disk(OURS, 5, 0..3));
        assert_eq!(verdict(&census), waits_for(1..2));
        census.record(1, second);
        assert_eq!(joined(&census, &[]), (OURS, term));
    }
}

#[test]
fn no_majority_decides_between_two_groups_that_both_seem_to_be_the_racks() {
    for (few, many) in [(OURS, THEIRS), (THEIRS, OURS)] {
        let answers = [few, many, many].map(|group| Answer { is_native: true, ..disk(group, 5, 0..3) });
        for me in 0..3 {
            assert!(matches!(verdict(&census_at(me, 3, &answers)), Err(Obstacle::Rivals(_))));
        }
    }
}

fn position(group: GroupId, term: u64, index: u64) -> Option<LogMark> {
    Some(LogMark { group, term, index, nonce: 0 })
}

/// Three members have answered after some of three witnesses had.
fn witnessed(answers: &[Answer], positions: &[Option<LogMark>]) -> Census {
    let mut census = census_at(0, 3, answers);
    census.expect_witnesses(3);
    (0..).zip(positions).for_each(|(witness, &position)| census.record_testimony(witness, position));
    census.repeat();
    (0..).zip(answers).for_each(|(member, answer)| census.record(member, answer.clone()));
    census
}

#[test]
fn a_group_without_a_leader_waits_for_most_witnesses_and_one_with_a_leader_for_none() {
    let mut answers = [0, 1, 2].map(|_| disk(OURS, 5, 0..3));
    assert_eq!(verdict(&witnessed(&answers, &[position(OURS, 5, 9)])), Err(Obstacle::NoWitnesses));
    assert_eq!(joined(&witnessed(&answers, &[position(OURS, 5, 9), None]), &[]), (OURS, 5));
    answers[1].confirmed_leader = true;
    assert_eq!(joined(&witnessed(&answers, &[]), &[]), (OURS, 5));
}

#[test]
fn a_group_that_is_behind_one_witness_waits_for_the_operator_and_then_begins_a_later_era() {
    let answers = [0, 1, 2].map(|_| disk(OURS, 5, 0..3));
    let accepted = Overrides { accepts_loss: true, ..Overrides::default() };
    for lost in [position(OURS, 5, 10), position(OURS, 7 * era::TERMS_PER_ERA, 3), position(THEIRS, 1, 1)] {
        let census = witnessed(&answers, &[None, lost]);
        assert_eq!(verdict(&census), Err(Obstacle::Behind));
        let Ok(Verdict::Join { vote: Some(vote), .. }) = census.verdict(&accepted, 0) else { panic!() };
        assert!(era::of(vote.leader_id.term) > era::of(lost.unwrap().term));
    }
    let emptied = witnessed(&[empty(), empty(), empty()], &[None, position(OURS, 5, 9)]);
    assert_eq!(verdict(&emptied), Err(Obstacle::Behind));
    assert_eq!(emptied.verdict(&accepted, 0), Ok(Verdict::Found));
}

#[test]
fn an_answer_from_before_a_testimony_does_not_show_a_group_to_be_behind() {
    let mut census = witnessed(&[0, 1, 2].map(|_| disk(OURS, 5, 0..3)), &[None, None]);
    census.record_testimony(2, position(OURS, 5, 10));
    assert_eq!(verdict(&census), Err(Obstacle::Doubt));
}

#[test]
fn a_copy_takes_the_originals_disks_only_as_they_were_when_it_was_made() {
    let originals = |term| Answer { is_native: false, has_originals_id: true, ..disk(OURS, term, 0..3) };
    let copied_at = census_at(0, 3, &[originals(4), originals(5), originals(5)]).copied_at();
    let own = || Answer { copied_at, ..disk(OURS, 7, 0..3) };
    assert_eq!(joined(&census_at(2, 3, &[own(), own(), originals(5)]), &[]), (OURS, 7));
    for term in [6, 7, 8] {
        let answers = [originals(term), own(), own()];
        assert_eq!(verdict(&census_at(0, 3, &answers)), Ok(Verdict::Foreign));
        assert_eq!(joined(&census_at(1, 3, &answers), &[]), (OURS, 7));
    }
}

#[test]
fn the_first_census_of_64_nodes_costs_a_spare_a_few_questions_a_second_and_delays_no_founder() {
    let configured: Addresses = (0..64).map(|member| (member, String::new())).collect();
    let mut spare = Census::new(configured.clone(), 30, Answer::default());
    let mut questions = 0;
    for member in (0..64).filter(|&member| member != 30) {
        let mut at = spare.pause_before_asking(member, true, Duration::ZERO);
        spare.record(member, Answer::default());
        while at < Duration::from_secs(10) {
            questions += 1;
            at += spare.pause_before_asking(member, false, at);
        }
    }
    assert!(questions < 300, "{questions}");
    let founder = Census::new(configured, 0, Answer::default());
    assert!((1..64).all(|member| founder.pause_before_asking(member, true, Duration::ZERO).is_zero()));
}
