# Invariants behind a build tag

**Problem.** The server had no assertion at all, although it freed rows by hand. One missed `Retain` would have sent another row's bytes, with a digest that agreed. CI ran neither lint nor the race detector. And the core was about to be rewritten.

## What we did

`invariants.Enabled` is a constant that the build tag `invariants` makes true, so the shipped binary pays nothing. Pebble does the same. A flag at run time would have left a branch in every hot path, and checks that live only in tests cannot run inside real nodes.

| where | what is checked | when |
|---|---|---|
| the copy (4c800ca) | The rows of a closed reader are overwritten with bytes that cannot be decoded. A released snapshot refuses to be read. A tick's changes agree with its snapshot. | each tick |
| a view | Its windows are in order and show exactly the rows up to their limits. Each row's count in the result is counted afresh. | each run of the view |
| the registry and the hub (20ce569) | Subscribers, pinned ticks, waiting queries and bytes are counted afresh. No view that has work lacks a task, and none claims a tick that it has not taken in. | each tick |
| a patch (20ce569) | Its digest is worked out afresh from the views' sets, and no two of those have a row at different versions. | each patch |

The new core leaves its rows to the garbage collector, so only the copy has memory to poison.

All Go tests run with the tag, the simulation among them. `make race` also starts real nodes that have both the tag and the race detector, and takes them through a crash. The other end-to-end tests and the lab's runs use the binary as it is shipped.

A patch's digest is checked when the patch is made, and not at each tick. Going through every client's rows at every tick would, by our estimate, cost ten times as much in those runs, and a replica changes only by a patch.

**A check can be too costly.** The view's check first named each row by printing it. With the race detector, three nodes with 100 clients then took 8.5 cores, commits came 15 s late, and `make race` failed. With a plain key they take 1.2.

## What they found

The view's recount caught a personal part that held two versions of one row after a migration. The recounts of the hub and the registry have found no bug so far. Two wrong answers turned up while we were trying them on many seeds, and both were found by the comparison with the reference evaluator, not by an invariant:

- After a patch that came to nothing, a group's views were a version ahead of its client, and a later drop took a row that the client still needed (0ddc094).
- A common view that gave up did not tell its personal parts (dbc154a).

In both, each structure was consistent in itself. Each showed in just one of some 45,000 seeds, and `make test` runs 600. Further seeds showed a group that a full node left on its old schema (9eff5ef), and a closed query that lost its grace period (a9dcd7d). So after a change to the core, a long run of the simulation is still needed.
