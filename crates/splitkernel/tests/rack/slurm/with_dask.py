import os

from dask.distributed import Client
from dask_jobqueue import SLURMCluster

if __name__ == "__main__":
    loopback = {"host": "127.0.0.1", "dashboard_address": None}
    options = {"cores": 1, "memory": "1GB", "log_directory": os.path.abspath("logs"), "scheduler_options": loopback}
    with SLURMCluster(n_workers=2, **options) as cluster, Client(cluster) as client:
        client.wait_for_workers(2)
        total = client.submit(sum, client.map(lambda x: x * x, range(100))).result()
        print(total, sorted(client.run(lambda: os.environ["SLURM_JOB_ID"]).values()))
