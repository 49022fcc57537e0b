# `down` loses suspended jobs if it cannot read `rack.toml`

**Found by.** An independent test of the operator's commands, by a model.

**How it showed.** With a typo in `rack.toml`, `down` succeeded without `--force`, and a suspended job was `NODE_FAIL` after the next `up`.

**Cause.** `down` asks the managers for suspended jobs only if it can connect, since a broken rack must be able to stop too.

**Open.** No fix was tried. It could ask for `--force` if the file cannot be read while nodes run.

**Test.** `down_spares_a_suspended_job_though_the_settings_cannot_be_read` is expected to fail.
