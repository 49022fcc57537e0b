import pathlib
import time

import submitit


def place():
    job = submitit.JobEnvironment()
    return job.global_rank, job.node


class Counter:
    """Waits to be interrupted, and then goes on from its checkpoint."""

    def __call__(self, count):
        if count == 0:
            pathlib.Path("counting").touch()
            time.sleep(1000)
        return f"resumed at {count}"

    def checkpoint(self, count):
        return submitit.helpers.DelayedSubmission(self, 41)


def executor(**parameters):
    made = submitit.AutoExecutor(folder="logs")
    assert made.cluster == "slurm"
    made.update_parameters(timeout_min=60, mem_gb=0.5, **parameters)
    return made


print([job.result() for job in executor(slurm_array_parallelism=2).map_array(lambda x: x * x, range(3))])
print(executor(nodes=2).submit(place).results())

job = executor().submit(Counter(), 0)
while not pathlib.Path("counting").exists():
    time.sleep(0.1)
job._interrupt(timeout=True)
print(job.result())

job = executor(slurm_dependency=f"afternotok:{job.job_id}").submit(place)
job.cancel()
# Its dependency may have cancelled it first, and then no user is named.
print(job.get_info(mode="force")["State"].removesuffix(" by 0"))
