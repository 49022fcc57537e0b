# Follows docs/operating.md: follow_the_guide.sh BINARY EXAMPLE_RACK_FILE.
#
# It runs in namespaces of its own, where it makes one more network namespace for each machine of the example.
# A machine has only its own credentials, and resolves its own name to a loopback address, as Debian does.
set -eu
splitkernel=$1
machines="disk0 disk1 disk2 cpu0 ram0 ram1 ram2"
mount -t tmpfs none /run

ip link set lo up
ip link add switch type bridge
ip address add 10.0.0.254/24 dev switch
ip link set switch up
number=0
for machine in $machines; do
    number=$((number + 1))
    ip netns add "$machine"
    ip link add "$machine" master switch up type veth peer name eth0 netns "$machine"
    ip -n "$machine" -batch - <<END
link set lo up
address add 10.0.0.$number/24 dev eth0
link set eth0 up
END
    echo "10.0.0.$number $machine" >> hosts
done
mount --bind hosts /etc/hosts

export SPLITKERNEL_RACK=$PWD/desk
mkdir desk logs
sed 's|/var/lib/splitkernel/||; s/240G/2G/; s/16G/256M/' "$2" > desk/rack.toml
"$splitkernel" credentials > /dev/null

for machine in $machines; do
    mkdir -p "$machine/credentials"
    cp desk/rack.toml "$machine"
    sed "s/.* $machine/127.0.1.1 $machine/" hosts > "$machine/hosts"
    for node in $(grep "\"$machine:" desk/rack.toml | cut -d' ' -f1); do
        mv "desk/credentials/$node.pem" "$machine/credentials"
        ip netns exec "$machine" sh -ec 'mount --bind "$0/hosts" /etc/hosts; exec "$1" --rack "$0" node "$2"' \
            "$machine" "$splitkernel" "${node%-*}" > "logs/$node.log" 2>&1 &
    done
done

until "$splitkernel" status --json 2> /dev/null | grep -q '"admitting": true'; do sleep 0.1; done
"$splitkernel" run --cache 32M -- sh -c 'seq 2000000 | sort -rn -S 200M > /rack/down; head -1 /rack/down'

mkdir rack
"$splitkernel" mount rack > logs/mount.log 2>&1 &
until [ -e rack/down ]; do sleep 0.1; done
head -1 rack/down
