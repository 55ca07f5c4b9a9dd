# 1141. Fetching a copy at the speed that is to spare

**The problem.** A node with even one client gave its copy at a fixed 100 MiB/s. That is slow on a fast link, and takes nearly all of a basic cloud disk. If the log had moved on meanwhile, the receiver began again, for ever.

## The rate

The source reviews its rate ten times a second. It rises by half, unless one of three things holds it down:

| sign | response |
|---|---|
| Reading takes over half of the time | The rate that would take half. |
| Clients' frames have found the link backed up | Three quarters of the rate. The senders already probe for that, so we did not watch the transfer's own round trips. |
| The cores are 85% busy | Back to 100 MiB/s, and no lower, since another node is the cure. |

`lab/ceilings cold -rows 20000000` has a copy of 1.7 GB, on loopback and in memory. Joining a node with one client took 16.9 s before, and 2.4 and 2.6 s after. An idle one takes 2.0.
A slow disk and a slow link were only modelled, in `TestATransferTakesWhatIsToSpare`.

## Several peers

Each node merges by itself, so no two have the same files. But all descend from one first copy, and large runs are seldom merged.

| option | result |
|---|---|
| Each table from another peer | Not built. The tables would be of different versions, and one large table would gain nothing. |
| **One source's manifest, and its runs from whoever has them** | Chosen. The source gives its smallest first, and up to three helpers their largest. |

In `lab/ceilings setbacks -rows 50000000`, two nodes each gave half of 4.1 GiB. The join took 4.6 s, at 941 MiB/s, and a client of one source waited 13.5 ms at p99. Those nodes had only a few clients.
Helpers have nothing to give once their runs have been merged, as in an old copy whose tables are all under 1 GiB. The source then gives all.

## Catching up

The receiver asks Postgres for the horizon of the checkpoint's version before it fetches, since the marks last only an hour. If the log then fails to continue the copy, [a repair](1080-repairing-a-copy-in-place.md) does.

## What is left

A fetch whose source dies begins again, though most of its runs would still do.
