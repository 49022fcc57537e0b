# Starts a scratch PostgreSQL server, runs the script $1 on it, and removes it again.
set -eu
PATH=/usr/lib/postgresql/15/bin:$PATH
data=$(mktemp -d)

# The server refuses to run as root.
as_owner=
if [ "$(id -u)" = 0 ]; then
    chown nobody "$data"
    as_owner="setpriv --reuid=nobody --regid=nogroup --clear-groups"
fi
server() { (cd "$data" && $as_owner "$@" >/dev/null); }
trap 'server pg_ctl stop --pgdata=. --mode=immediate; wait; rm -r "$data"' EXIT

server initdb --pgdata=. --username=batch --auth=trust --no-sync
# Not by `pg_ctl start`, whose server would leave the process tree that the job's peak is measured over.
server postgres -D . -k "$data" -c listen_addresses= -c fsync=off -c autovacuum=off -c log_min_messages=fatal \
    -c shared_buffers=512MB -c work_mem=128MB -c maintenance_work_mem=256MB \
    -c max_parallel_workers_per_gather=3 -c max_parallel_maintenance_workers=3 &
until pg_isready --quiet --host="$data" --username=batch --dbname=postgres; do
    kill -0 $!
    sleep 0.05
done
psql --host="$data" --username=batch --no-psqlrc --quiet --csv --set=ON_ERROR_STOP=1 --file="$1" postgres
