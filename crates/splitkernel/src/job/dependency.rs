//! `--dependency`, written as `sbatch` takes it.

use std::str::FromStr;

use anyhow::{Error, Result, bail, ensure};
use sk_protocol::job::{Condition, Dependency, JobState, Milestone};

use super::Queue;
use super::syntax::JobName;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Dependencies {
    conditions: Vec<(Milestone, JobName)>,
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
            ensure!(!ids.contains('+'), "a delay after another job's start is not supported");
            let jobs = || ids.split(':').map(JobName::from_str).collect::<Result<Vec<_>>>();
            let must = match kind {
                "" if ids == "singleton" && !all.rest.any => {
                    all.rest.singleton = true;
                    continue;
                }
                "aftercorr" => {
                    let is_alone = !all.rest.any && !ids.contains(':') && all.rest.corresponding.is_none();
                    ensure!(is_alone, "aftercorr takes one array, and no `?`");
                    let array = jobs()?[0];
                    ensure!(array.array_index.is_none(), "aftercorr takes a whole array, and not one task");
                    all.rest.corresponding = Some(array.id);
                    continue;
                }
                "after" => Milestone::Start,
                "afterany" | "" => Milestone::End,
                "afterok" => Milestone::Succeed,
                "afternotok" => Milestone::Fail,
                _ => bail!("write after, afterany, afterok, afternotok or aftercorr with :ID, or singleton"),
            };
            all.conditions.extend(jobs()?.into_iter().map(|job| (must, job)));
        }
        Ok(all)
    }
}

impl Dependencies {
    pub async fn resolve(&self, queue: &Queue) -> Result<Dependency> {
        let mut dependency = Dependency { refuse_if_hopeless: true, ..self.rest.clone() };
        let (mut is_any_met, mut unmet) = (false, None);
        for &(must, name) in &self.conditions {
            let task_only = name.array_index.is_some();
            let Some(has_failed) = has_failed_if_forgotten(queue, name).await? else {
                let job = if task_only { queue.find(name).await?[0].attempt.job } else { name.id };
                dependency.conditions.push(Condition { job, task_only, must });
                continue;
            };
            match (must, has_failed) {
                (Milestone::Succeed, true) | (Milestone::Fail, false) => unmet = Some((name, must)),
                _ => is_any_met = true,
            }
        }
        if dependency.any && is_any_met {
            dependency.conditions.clear();
        } else if let Some((name, must)) =
            unmet.filter(|_| !dependency.any || dependency.conditions.is_empty())
        {
            bail!("job {name} did not {must}, so this job could never start");
        }
        Ok(dependency)
    }
}

/// `None` if the managers remember the job, and so can judge it themselves.
async fn has_failed_if_forgotten(queue: &Queue, name: JobName) -> Result<Option<bool>> {
    if queue.while_rack_is_up(queue.manager.job(name.id)).await?.is_ok() {
        return Ok(None);
    }
    let tasks = queue.find_or_recall(name).await?;
    let have_ended = tasks.iter().all(|task| task.state.has_ended());
    Ok(have_ended.then(|| tasks.iter().any(|task| task.state != JobState::Completed)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dependencies_read_as_under_slurm() {
        let all: Dependencies = "afterok:1:2,afterany:5_3,singleton,7".parse().unwrap();
        let conditions: Vec<_> = all.conditions.iter().map(|(must, job)| format!("{job} {must}")).collect();
        assert_eq!(conditions, ["1 succeed", "2 succeed", "5_3 end", "7 end"]);
        assert!(all.rest.singleton && !all.rest.any);
        assert!("afterok:1:3?afternotok:2".parse::<Dependencies>().unwrap().rest.any);
        for text in
            ["afterok:", "afterok:x", "before:1", "after:1+5", "aftercorr:1_2", "afterok:1?afterok:2,after:3"]
        {
            assert!(text.parse::<Dependencies>().is_err(), "{text}");
        }
    }
}
