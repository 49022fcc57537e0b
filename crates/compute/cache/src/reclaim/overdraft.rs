//! Decides whether a job that holds more than its reservation is to be killed.
//!
//! A job frees private memory by calls that we follow. But the kernel tells us of a shared object's end only after the call
//! that ended it has returned. So a job that would fit without its shared objects gets no more pages until such news is in.

/// The pages that a job surely has.
#[derive(Clone, Copy)]
pub struct Holdings {
    pub private: u64,
    pub shared: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Fits,
    /// It is too large, unless it has freed shared objects. `is_new` says that it fitted at the last look.
    InDoubt {
        is_new: bool,
    },
    Outgrown,
}

#[derive(Default)]
pub struct Overdraft {
    /// Present while the job is in doubt. Private memory that it frees only then does not excuse it.
    most_private: Option<u64>,
}

impl Overdraft {
    pub fn judge(&mut self, Holdings { private, shared }: Holdings, allowed: u64) -> Verdict {
        let earlier = self.most_private.take();
        let private = private.max(earlier.unwrap_or(0));
        if private + shared <= allowed {
            Verdict::Fits
        } else if private > allowed {
            Verdict::Outgrown
        } else {
            self.most_private = Some(private);
            Verdict::InDoubt { is_new: earlier.is_none() }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_end_of_shared_objects_excuses_a_job_that_was_too_large() {
        let mut overdraft = Overdraft::default();
        let mut judge = |private, shared| overdraft.judge(Holdings { private, shared }, 100);
        assert_eq!(judge(60, 60), Verdict::InDoubt { is_new: true });
        assert_eq!(judge(0, 60), Verdict::InDoubt { is_new: false });
        assert_eq!(judge(0, 40), Verdict::Fits);
        assert_eq!(judge(0, 100), Verdict::Fits);
        assert_eq!(judge(101, 0), Verdict::Outgrown);
    }
}
