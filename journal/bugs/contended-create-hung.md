# A contended `O_CREAT` hung a login machine and a job

**Found by.** An independent test of the file client, by a model.

**How it showed.** A login machine and two jobs kept opening one name with `fopen(name, "w+")` and removing it. The login machine hung in `open` with the folder locked, and the jobs hung in `close` and in truncations.

**Cause.** An `open` that loses the race to make a name [opens the winner's file](contended-create-gave-estale.md). It chose its answer first, which keeps the kernel's size from falling until that answer is sent.
On a login machine it then claimed the file for mapping, and so learnt that a job had shortened it. It waited for the size to fall, and so for itself. The jobs waited for its claim to follow the file.

**Fix.** The answer is chosen last, after everything that asks another machine. No other request asks one between choosing a size and sending it.

**Not chosen.** Leaving the lost race to the kernel, which would unlock the folder first. It retries only once, so lock files would give `ESTALE` again. The folder's lock closes no circle by itself:
a mapping follows its file, and a lease is given back, without it.

**Tests.** `a_login_machine_opens_a_shrinking_file_whose_name_it_has_lost_the_race_to_make`, and the script that found it, in `a_login_machine_and_jobs_can_keep_creating_and_removing_one_name`.

**Cost.** None.
