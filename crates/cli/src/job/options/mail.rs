//! `--mail-type` and `--mail-user`

use anyhow::{Result, bail};
use sk_protocol::config::RackConfig;
use sk_protocol::job::Mail;

use crate::output;

/// Slurm's other kinds, which are not about a job's end.
const IGNORED: [&str; 7] =
    ["BEGIN", "REQUEUE", "INVALID_DEPEND", "STAGE_OUT", "TIME_LIMIT_50", "TIME_LIMIT_80", "TIME_LIMIT_90"];

#[derive(clap::Args)]
pub struct MailOptions {
    /// Ask for mail at the job's END, if it should FAIL or reach its TIME_LIMIT, and for all ARRAY_TASKS
    #[arg(long, value_name = "KIND[,…]")]
    mail_type: Option<String>,
    /// Where that mail goes [default: to you]
    #[arg(long, value_name = "ADDRESS")]
    mail_user: Option<String>,
}

impl MailOptions {
    pub fn asked_for(&self, config: &RackConfig) -> Result<Option<Box<Mail>>> {
        if config.jobs.on_end.is_none() {
            let given = [("mail-type", &self.mail_type), ("mail-user", &self.mail_user)];
            for (name, _) in given.iter().filter(|(_, value)| value.is_some()) {
                output::notice(format_args!("warning: --{name} is ignored: the operator has set up no mail"));
            }
            return Ok(None);
        }
        let (mut mail, kinds) = (Mail::default(), self.mail_type.as_deref().unwrap_or("").to_uppercase());
        for kind in kinds.split(',').map(str::trim).filter(|kind| !kind.is_empty()) {
            match kind {
                "NONE" => return Ok(None),
                "END" | "ALL" => mail.on_end = true,
                "FAIL" => mail.on_failure = true,
                "TIME_LIMIT" => mail.on_timeout = true,
                "ARRAY_TASKS" => mail.for_each_task = true,
                _ if IGNORED.contains(&kind) => output::notice(format_args!(
                    "warning: --mail-type={kind} is ignored: mail is sent only at a job's end"
                )),
                _ => bail!(
                    "--mail-type={kind} is unknown; write END, FAIL, TIME_LIMIT, ALL, ARRAY_TASKS or NONE"
                ),
            }
        }
        if !(mail.on_end || mail.on_failure || mail.on_timeout) {
            return Ok(None);
        }
        let own_name = || crate::users::name_of(rustix::process::getuid().as_raw());
        let written = self.mail_user.clone().filter(|it| !it.trim().is_empty()).unwrap_or_else(own_name);
        mail.recipients = written.split(',').map(str::trim).collect::<Vec<_>>().join(",");
        Ok(Some(mail.into()))
    }
}
