# `down` lost suspended jobs if it could not read `rack.toml`

**Found by.** An independent test of the operator's commands, by a model.

**How it showed.** With a typo in `rack.toml`, `down` succeeded without `--force`, and a suspended job was `NODE_FAIL` after the next `up`.

**Cause.** `down` asked the managers for suspended jobs only if it could connect, since a broken rack must be able to stop too.

**Fix.** While a manager and a memory node run, `down` asks for `--force` if it cannot read the settings or its credential. It finds those nodes by their processes' records.

**Test.** `down_spares_a_suspended_job_though_the_settings_cannot_be_read`, whose script lost the job before.

**What remains.** If the managers do not answer, `down` still goes ahead. `down_spares_a_suspended_job_though_most_managers_are_down` is expected to fail.
Asking for `--force` there too would break each script that stops a rack without a quorum, and was not tried.

**Cost.** Stopping a running rack whose settings are broken takes `--force`.
