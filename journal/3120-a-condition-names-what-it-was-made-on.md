# A condition names what it was made on

`ifUnchanged` compared values. Since a device cannot know what a trigger will make of its pending writes, Postgres also remembered which earlier values a *client* might still show.
Both guess whose change the user had seen, and both lost saved edits: tabs and retries share a client ([DEV13](bugs/DEV13-a-tab-passed-by-another-tabs-version.md)),
two devices can reach the same value ([DEV20](bugs/DEV20-an-edit-on-a-rejected-one-passed.md)), and the replica can be ahead of the app ([NAT1](bugs/NAT1-a-condition-read-the-replica.md), [DEV7](bugs/DEV7-a-condition-ignored-the-snapshot.md)).

[3320](3320-what-lay-beneath-a-condition.md) has since changed how a trail names its writes.

## The rule

Each write has a name that its retries keep. A condition lists the pending writes that its row showed. All must have been saved, and each cell must have the shown value, or have been led from there by those writes alone.

- **Saved.** The claim adds its writes' names to `levada.saved`, one row of ranges for each launch. It rides in the claim's premise, so mutators and shared transactions needed no code of their own.
- **Led.** A write to a table that is not inert leaves a *trail*: for each cell that a trigger changed, the value that it left, and each write with the value that it found. A write that stored its own value there, or had the cell in its condition, starts the trail anew ([RVC1](bugs/RVC1-a-value-that-a-trigger-threw-away-vouched.md)).
- **Linear.** A conditional write is saved only after those that it names, so a later one leaves those out. In a chain, each write names one. On the trail, a write takes the place of those that it names.

[The model](../lab/conditionmodel/rule.go) tries 5.6 million histories of three writes and a retry, with two tabs, two devices, inserts, mutators and deferred triggers. None is unsafe, and each of six flaws has a short history that shows it.

## What lost

| option | why not |
|---|---|
| The cell is as the last named write left it. | A write without a condition then vouches for another user's version. 69,897 of an earlier model's 4.3 million histories were unsafe. |
| Ranges of names. | A launch's numbers are shared by all rows, so edits that alternate between two rows make the ranges quadratic again. |
| A note for each write. | It grows with the traffic, since a device may stay away for months. A trail is one row for each row that was written. |
| Note only rejections, which are rare. | A write that was withdrawn on the device, or rejected by an older node, would count as saved. A missing note must reject. |
| Trails only for conditional writes. | It is free, but an edit without a condition then fails the next one with ([DEV21](bugs/DEV21-good-edits-were-changed.md)). |
| Trails only for tables that have had a condition. | The first chain on each table would pass or fail by timing. |

## What it costs

Microseconds for an update of one short row, with node and Postgres on four shared cores, on loopback and with its files in memory. Each is the median of five runs.

| | no name | named | with a condition |
|---|---|---|---|
| inert table, 64 writes at a time | 75 | 75 | 115 |
| inert table, one at a time | 349 | 452 | 439 |
| inert table, 32 clients | 276 | 351 | 408 |
| a trigger raises a version, one at a time | 370 | 612 | 674 |
| the same, 32 clients | 248 | 397 | 423 |

The unnamed writes had no premise at all, which a device's always has. By Postgres's own count of time in functions, noting the name is a twentieth of a single write, and leaving the trail a ninth, after an update in place saved a quarter of that. The rest is three more statements.
So trails are not cheap: a fifth of a millisecond, and 245 bytes for each row, until the ledger's horizon. We took them because a false conflict asks a person, and a commit to a real disk takes longer than that.

A chain on one row is linear. TypeScript drains 2,500 edits in 3.5 s and 10,000 in 16.8 s, where `f8299e67` took 4.6 and 20.8 s. Go takes 4.8 and 20.4 s.

## What the app was shown

In TypeScript the replica and the app move in one step, except under a server's snapshot. In Go they do not, so the client keeps each query's last result that the app has read, and a short log of what its writes did to each row.
Dart and Kotlin confirm each result as they hand it on. Requests keep their order, so a write needs no field for that. The same result gives a write its basis ([ADM9](bugs/ADM9-a-basis-was-the-cores.md)).

We first meant to leave out the writes that the app had made since its last result. But a Go program that makes two edits without reading between them knows both, and its second would always have been rejected.
No default can tell which of several goroutines read a result, or when a form was opened. That is what `seen` is for.

## Earlier releases

A node of `f8299e67` would pass over the names, so a write that has any also carries a condition on no row, which that node rejects.
That release's writes name nothing. Comparing only their values would be unsafe after a rejection, and would reject all but the first of a stored chain. Their basis says enough: [nameless.go](../internal/write/sqlgen/nameless.go).
What it cannot tell is a retry. If such a write is retried, only its values are compared.

## What stays open

A write answers for what its maker had seen. If a retry of it is shown without the retry beneath it, as in another tab in the same instant, an edit on top passes both. Both are the same user's.
