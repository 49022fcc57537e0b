# Views as differences

## The problem

Every view went whole to every node and every shim, at about 90 KB, from the thread that hears heartbeats. A repair made dozens of them. Each job with checkpoints made two more, since the view lists those.

## Options

| Option | Against it |
|---|---|
| A difference from the last view that the same link carried | It is the simplest. But each link's first view is whole, so every change of leader would send the whole view to every node |
| A difference from the epoch that the node names | Managers with old disks can use an epoch twice. Whole views heal that, and differences would not |
| The same, with a digest of the view | Chosen. A node of the last release gives no digest, and so gets whole views with no check of versions |
| Take the checkpoints out of the managers' state | A compute node frees pages when its key leaves the list, and memory nodes must learn of a fence and of the dead node's checkpoints in one view. Both would need new messages |
| Keep the list, and tell each node only of the keys that it acts on | Chosen. No stored type changes |

Three replicas feed each node, so a difference can arrive for a view that the node has already left. It ignores that, and beats at once. The replica sees a view that it did not send, and starts from there.

## Figures

`sk-bench scale nodes --nodes 128`, one run each, on four CPUs of a busy host. The crash of one memory node added 52.5 MB to the idle rack's traffic before, and 2.1 MB after, of which 1.2 MB were views.
Differences and the merging of views were not measured apart. For 512 nodes, `losing_a_memory_node_of_a_rack_of_512_sends_under_5_mb_of_views` counts the bytes with no merging at all.

## A deadlock that this brought

At first a node kept its view's digest in the next heartbeat, and replaced the view under that lock. A compute node that starts borrows the view while it asks for its own id, which takes the two locks in the other order.
So one that got a new view just then fell silent for good, with nothing in its log. One test in a whole run met that, and 41 reruns did not, so the cause was found by reading.
The digest now has a lock of its own, and the start borrows the view only to copy it (`a_monitor_can_ask_for_its_id_while_it_holds_a_view_that_a_newer_one_waits_to_replace`).
