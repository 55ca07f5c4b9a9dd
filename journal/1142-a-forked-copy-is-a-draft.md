# 1142. A forked copy is a draft

**The problem.** A failover that lost commits must begin an epoch, since versions are used again. Every node then threw away a copy in which only the last seconds were wrong.

## The design

**The new epoch keeps the publication, the marks and the line of schemas.** It is made as after a lost slot, and then gets another id. It records its parent, and the last of the parent's schemas that it has.

A node finds the latest mark that Postgres has from the run which the node followed. Both sides had the same rows there. So a row is right if the copy has not changed it since that position, and Postgres has not since that horizon.

The copy is saved as a [draft](1140-a-first-copy-is-a-draft-and-a-repair.md) of the new epoch. Its repair first deletes the rows of later versions, and notes the keys of the others.
Postgres then sends each key with its `ctid`. An old key that is not among those was updated or deleted by a lost commit, and its row is fetched under the same snapshot.
The tally of keys catches a fingerprint that only seemed to be there. Nodes that stood at the same version share one scan.

| option | why not |
|---|---|
| Mint as before, and match the tables of two epochs by their shapes | The same shape can have other values, as after a lost `ADD COLUMN` that was made again with another default. Only the line of schemas knows. |
| Read a whole piece again if it has a wanted key | Lost commits are scattered, so that is every piece. |
| Take the keys of the lost commits from the log | The log may be lost too, and a truncation names no keys. |

The copy's ranges used to be cut at sampled keys from Postgres. The first pass comes before those, so ranges are now found by halving the keys, by the store's estimates.

## Figures

`lab/ceilings setbacks` loses three seconds of scattered updates and deletes. With 3 million rows, two nodes on two busy, shared cores were current 3.1 s after the promotion.
With 50 million, and six quiet cores each for Postgres and Levada, that took 12.3 s, of which the one scan took 10.8. Both are single runs, with all files in memory.

## What is left

- A node that restarts before it has forked its copy, or whose last migration was lost, takes a new copy.
- Sockets close, as in any new epoch.
- An upgrade still begins an epoch from nothing ([1053](1053-overload-attacks-and-upgrades.md)).
