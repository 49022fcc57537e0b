//! The shares and limits that the operator has given to users and accounts.

use sk_protocol::sharing::{Allowance, Holder, Setting};

use super::stored::Allowances;

static USUAL: Allowance = Allowance::USUAL;

impl Allowances {
    pub fn of(&self, holder: &Holder) -> &Allowance {
        let own = match holder {
            Holder::Account(name) => self.accounts.get(name),
            Holder::User(uid) => self.users.get(uid),
        };
        own.unwrap_or(&USUAL)
    }

    pub fn holders(&self) -> impl Iterator<Item = Holder> {
        self.accounts.keys().cloned().map(Holder::Account).chain(self.users.keys().copied().map(Holder::User))
    }

    pub(super) fn change(&mut self, holder: Holder, settings: Option<Vec<Setting>>) {
        let allowance = match (holder, &settings) {
            (Holder::Account(name), None) => return drop(self.accounts.remove(&name)),
            (Holder::User(uid), None) => return drop(self.users.remove(&uid)),
            (Holder::Account(name), _) => self.accounts.entry(name).or_insert(Allowance::USUAL),
            (Holder::User(uid), _) => self.users.entry(uid).or_insert(Allowance::USUAL),
        };
        for setting in settings.into_iter().flatten() {
            match setting {
                Setting::Shares(shares) => allowance.shares = shares,
                Setting::CpusMax(most) => allowance.cpus_max = most,
                Setting::MemoryMax(most) => allowance.memory_max = most,
                Setting::JobsMax(most) => allowance.jobs_max = most,
                Setting::Members(members) => allowance.members = members,
                Setting::Privileged(is_privileged) => allowance.is_privileged = is_privileged,
            }
        }
    }
}
