//! How the long day's jobs are drawn from its programs.
//!
//! Requests are twice the peak in the median, as in Google's cluster traces (Reiss et al., "Heterogeneity and Dynamicity of
//! Clouds at Scale", SoCC 2012). The other figures here are guesses.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use sk_protocol::size::MIB;

use super::programs::Program;
use crate::day::catalogue::Kind;

const HABITS: usize = 24;
const NEW_SHARE: f64 = 0.3;
/// Requests over peaks, which the habits have in turn.
const REQUEST_FACTORS: [f64; 8] = [1.1, 1.4, 1.6, 1.9, 2.1, 2.5, 3.2, 5.0];
/// Nobody asks for less, and sampling can miss the peaks of the briefest programs.
const LEAST_SPARE_BYTES: u64 = 96 * MIB;

/// A command that somebody runs again and again: up to three stages, each a program that is repeated for so many seconds.
pub struct Habit<'a> {
    stages: Vec<(&'a Program, f64)>,
    request_bytes: u64,
}

impl Habit<'_> {
    pub fn peak_bytes(&self) -> u64 {
        self.stages.iter().map(|(program, _)| peak_of(program)).max().unwrap_or(0)
    }

    fn seconds(&self) -> f64 {
        self.stages.iter().map(|(_, seconds)| seconds).sum()
    }

    /// One run, on the larger or the smaller inputs. Each stage lasts about the share `length` of its usual time.
    fn run(&self, label: usize, input: usize, length: f64) -> Kind {
        let stage = |&(program, seconds): &(&Program, f64)| {
            let once = &program[input].once;
            once.repeated((seconds * length / once.seconds).round().max(1.0) as usize)
        };
        let byte_seconds: f64 =
            self.stages.iter().map(|(it, seconds)| it[0].mean_bytes as f64 * seconds).sum();
        Kind {
            memory_bytes: self.request_bytes,
            // Digits would not tell kinds apart.
            label: label.to_string().bytes().map(|digit| char::from(digit - b'0' + b'a')).collect(),
            expected_bytes: (byte_seconds / self.seconds()) as u64,
            ..self.stages.iter().map(stage).reduce(Kind::followed_by).expect("it has a stage")
        }
    }
}

fn peak_of(program: &Program) -> u64 {
    program[0].peak_bytes.max(program[1].peak_bytes)
}

fn cpus_of(program: &Program) -> usize {
    program[0].once.cpus
}

/// Twice the peak, for each second of a core.
pub fn demand_a_core(habits: &[Habit]) -> f64 {
    let sum = |of: fn(&Habit) -> f64| habits.iter().map(|habit| of(habit) * habit.seconds()).sum::<f64>();
    2.0 * sum(|habit| habit.peak_bytes() as f64) / sum(|habit| cpus_of(habit.stages[0].0) as f64)
}

/// Habits whose demand is about `bytes_a_core`, with stages of one to three times `stage_seconds`. Programs that would take
/// over five sevenths of a machine are left out.
///
/// Their largest stages are evenly spaced quantiles, since so few random draws would say more about the seed than about the tail.
pub fn habits(
    programs: &[Program],
    bytes_a_core: f64,
    machine_bytes: u64,
    stage_seconds: f64,
    seed: u64,
) -> Vec<Habit<'_>> {
    let a_core = |program: &Program| peak_of(program) / cpus_of(program) as u64;
    let mut programs = Vec::from_iter(programs.iter().filter(|it| peak_of(it) <= machine_bytes / 7 * 5));
    programs.sort_by_key(|program| a_core(program));
    // A program is the largest stage as often as its peak for each core, to the power of `tilt`.
    let day = |tilt: f64| {
        let (mut random, weight) =
            (StdRng::seed_from_u64(seed), |it: &Program| (a_core(it) as f64).powf(tilt));
        let total: f64 = programs.iter().map(|program| weight(program)).sum();
        let habit = |rank: usize| {
            let mut left = (rank as f64 + 0.5) / HABITS as f64 * total;
            let is_reached = |program: &&&Program| {
                left -= weight(program);
                left <= 0.0
            };
            let largest = *programs.iter().find(is_reached)?;
            let (peak, cpus) = (peak_of(largest), cpus_of(largest));
            let others =
                Vec::from_iter(programs.iter().filter(|it| cpus_of(it) == cpus && peak_of(it) <= peak));
            let mut stages = vec![largest];
            stages.extend((0..rank % 3).filter_map(|_| others.choose(&mut random).map(|it| **it)));
            stages.shuffle(&mut random);
            let request = (peak as f64 * REQUEST_FACTORS[rank * 5 % REQUEST_FACTORS.len()]) as u64;
            Some(Habit {
                stages: stages
                    .into_iter()
                    .map(|it| (it, stage_seconds * random.random_range(1.0..3.0)))
                    .collect(),
                request_bytes: request.max(peak + LEAST_SPARE_BYTES).next_multiple_of(MIB).min(machine_bytes),
            })
        };
        Vec::from_iter((0..HABITS).filter_map(habit))
    };
    let error = |habits: &Vec<Habit>| (demand_a_core(habits) - bytes_a_core).abs() as u64;
    (-100..200).map(|step| day(f64::from(step) / 50.0)).min_by_key(error).expect("there are tilts")
}

/// A brief run of each habit, from which the rack learns it.
pub fn rehearsal(habits: &[Habit]) -> Vec<Kind> {
    habits.iter().enumerate().map(|(label, habit)| habit.run(label, 0, 0.0)).collect()
}

/// Rounds in which each habit comes once. Some runs pass for new kinds, which a server takes to use a third of their requests.
pub fn queue(habits: &[Habit], count: usize, seed: u64) -> Vec<Kind> {
    let (mut random, mut order, mut jobs) =
        (StdRng::seed_from_u64(seed), Vec::from_iter(0..habits.len()), Vec::new());
    while jobs.len() < count {
        order.shuffle(&mut random);
        for &index in &order {
            let is_new = random.random_bool(NEW_SHARE);
            let label = if is_new { habits.len() + jobs.len() } else { index };
            let job = habits[index].run(label, random.random_range(0..2), 1.0);
            let expected_bytes = if is_new { job.memory_bytes / 3 } else { job.expected_bytes };
            jobs.push(Kind { expected_bytes, ..job });
        }
    }
    jobs
}
