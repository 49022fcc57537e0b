//! `--dependency`, written as `sbatch` takes it.

use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use sk_protocol::job::{Condition, Dependency, JobInfo, JobState, Milestone, Timestamp};

use super::syntax::JobName;
use super::{Lookup, Queue};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Dependencies {
    /// Each with its delay in minutes.
    conditions: Vec<(Milestone, JobName, u32)>,
    /// All but the conditions, whose array tasks have yet to be looked up.
    rest: Dependency,
}

impl FromStr for Dependencies {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut all = Self::default();
        all.rest.any = text.contains('?');
        ensure!(
            !(all.rest.any && text.contains(',')),
            "join conditions with `,` for all or `?` for any, not both"
        );
        for condition in text.split([',', '?']).filter(|condition| !condition.is_empty()) {
            let (kind, ids) = condition.split_once(':').unwrap_or(("", condition));
            let must = match kind {
                "" if ids == "singleton" => {
                    all.rest.singleton = true;
                    continue;
                }
                "aftercorr" => {
                    for array in ids.split(':').map(JobName::from_str) {
                        let JobName { id, array_index } = array?;
                        ensure!(array_index.is_none(), "aftercorr takes a whole array, and not one task");
                        all.rest.also_corresponding.extend(all.rest.corresponding.replace(id));
                    }
                    continue;
                }
                "after" => Milestone::Start,
                "afterany" | "" => Milestone::End,
                "afterok" => Milestone::Succeed,
                "afternotok" => Milestone::Fail,
                _ => bail!("write after, afterany, afterok, afternotok or aftercorr with :ID, or singleton"),
            };
            for id in ids.split(':') {
                let (job, delay) = id.split_once('+').unwrap_or((id, "0"));
                let minutes = delay.parse().ok().filter(|&minutes| minutes == 0 || must == Milestone::Start);
                all.conditions.push((
                    must,
                    job.parse()?,
                    minutes.context("write a delay as after:ID+MINUTES")?,
                ));
            }
        }
        all.rest.any_of_every_kind = all.rest.any && (all.rest.singleton || all.rest.corresponding.is_some());
        Ok(all)
    }
}

impl Dependencies {
    pub async fn resolve(&self, queue: &Queue) -> Result<Dependency> {
        let mut dependency = Dependency { refuse_if_hopeless: true, ..self.rest.clone() };
        let (mut is_any_met, mut unmet) = (false, None);
        let mut lookup = Lookup::new(queue);
        for &(must, name, delay_minutes) in &self.conditions {
            let task_only = name.array_index.is_some();
            let Some(tasks) = tasks_if_forgotten(&mut lookup, name).await? else {
                let job = if task_only { lookup.find(name).await?[0].attempt.job } else { name.id };
                dependency.conditions.push(Condition { job, task_only, must, delay_minutes });
                continue;
            };
            let started =
                tasks.iter().filter_map(|task| task.started.or(task.ended)).max().unwrap_or_default();
            ensure!(
                delay_minutes == 0 || started.0 + u64::from(delay_minutes) * 60_000 <= Timestamp::now().0,
                "job {name} has left the queue, so the delay cannot count from its start; use --begin"
            );
            let has_failed = tasks.iter().any(|task| task.state != JobState::Completed);
            match (must, has_failed) {
                (Milestone::Succeed, true) | (Milestone::Fail, false) => unmet = Some((name, must)),
                _ => is_any_met = true,
            }
        }
        let (mut remembered, mut partly_failed) = (Vec::new(), None);
        for id in self.rest.corresponding_arrays() {
            let name = JobName { id, array_index: None };
            let Some(tasks) = tasks_if_forgotten(&mut lookup, name).await? else {
                remembered.push(id);
                continue;
            };
            match tasks.iter().filter(|task| task.state != JobState::Completed).count() {
                0 => is_any_met = true,
                failed if failed == tasks.len() => unmet = Some((name, Milestone::Succeed)),
                _ => partly_failed = Some(name),
            }
        }
        dependency.corresponding = remembered.first().copied();
        dependency.also_corresponding = remembered.into_iter().skip(1).collect();
        dependency.any_of_every_kind &= dependency.singleton || dependency.corresponding.is_some();
        if dependency.any && is_any_met {
            dependency = Dependency::default();
        } else if let Some(name) = partly_failed {
            bail!(
                "array {name} has left the queue, and some of its tasks did not succeed; submit only the indexes that \
                 `sacct -X -j {name} -s CD` lists, without aftercorr"
            );
        } else if let Some((name, must)) = unmet.filter(|_| {
            !dependency.any || (dependency.conditions.is_empty() && !dependency.any_of_every_kind)
        }) {
            bail!("job {name} did not {must}, so this job could never start");
        }
        Ok(dependency)
    }
}

/// `None` if the managers remember the job, and so can judge it themselves.
async fn tasks_if_forgotten(lookup: &mut Lookup<'_>, name: JobName) -> Result<Option<Vec<JobInfo>>> {
    if lookup.is_remembered(name.id).await? {
        return Ok(None);
    }
    let tasks = lookup.find_or_recall(name).await?;
    Ok(tasks.iter().all(|task| task.state.has_ended()).then_some(tasks))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dependencies_read_as_under_slurm() {
        let all: Dependencies = "afterok:1:2,afterany:5_3,singleton,7".parse().unwrap();
        let conditions: Vec<_> =
            all.conditions.iter().map(|(must, job, _)| format!("{job} {must}")).collect();
        assert_eq!(conditions, ["1 succeed", "2 succeed", "5_3 end", "7 end"]);
        assert!(all.rest.singleton && !all.rest.any);
        assert!("afterok:1:3?afternotok:2".parse::<Dependencies>().unwrap().rest.any);
        for text in [
            "afterok:",
            "afterok:x",
            "before:1",
            "afterok:1+5",
            "after:1+x",
            "aftercorr:1_2",
            "afterok:1?afterok:2,after:3",
        ] {
            assert!(text.parse::<Dependencies>().is_err(), "{text}");
        }
    }
}
