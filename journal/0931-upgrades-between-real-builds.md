# Upgrades are tested between real builds, and roll only from the last release

## The problem

Our tests of upgrades lowered the version number of a current installation. None ran an earlier program, or opened what an earlier client had stored. Meanwhile the documents promised a rolling
upgrade from any build, which two known bugs broke. An upgrade that alters the ledger can wait for ever behind overlapping mutators (T32). And an early node that restarts puts its own functions back (O32).

## The decision

We could have mended both: by a lock that queues for longer, and by nodes that keep checking the functions. Both would serve only builds that were never released. Instead, an upgrade from before
`ee4c080f` stops Levada and the backend first. A new process waits, and says why, while such a build holds the slot. The trigger's branch for an epoch that such a build had started is deleted.
The lock that watches before it queues stays, since a `pg_dump` can meet any upgrade.

We expected to delete the rule that a change of the stored configuration alone makes no new schema. It stays: the tailers of `ee4c080f` number schemas that way, and take turns with ours.

[`make upgrade`](../lab/upgrade/README.md) builds an old commit, and upgrades a cluster and its devices while they write. Fixtures of stored data would be quicker, but cannot show two builds side by side.
Installing the old commit's own packages took 20 s, so the test compiles the old sources with the present compiler instead.

## Results

Each is one run, three at a time on three cores. The wait is the longest that a device went without a new version.

| from | installation | procedure | devices | writes | problems | wait |
|---|---|---|---|---|---|---|
| `ee4c080f` | 26 | rolling | 12 | 450 | 0 | 3.3 s |
| `789b465e` | 25 | stopped | 12 | 510 | 0 | 7.2 s |
| `b9051ec` | 12 | stopped | 12 | 546 | 0 | 11.9 s |
| `18a7216` | 8 | stopped, run alone | 3 | 54 | 0 | |

The first run from `18a7216` failed. Its Go client, left running, never resumed: that client does not know the message `need_content`, so the node waited for an answer until it closed the socket.
The protocol changed without a new number. The client's stored state opens whole in the new client, so the procedure now says that such clients must be upgraded, and the test keeps them closed until then.

One run from `ee4c080f` ended with Chromium's "Resulting promise was garbage collected", while an old tab was storing writes. Chromium holds such a promise weakly, so we take this for the driver's fault, but could not
rule out that the old client lost the promise. Tabs now answer by a callback, and a call that gets no answer fails the run.

To see that the test can fail, we lowered each ledger row by one during the upgrade. It reported the write that was then tried a second time.

The product gained about 20 lines, and lost 10. The test has about 1,100.
