# 589. Less garbage, and when to collect it

**The problem.** Go's collector cost a node in three ways. It took 10 to 27% of the processor time. The room that it needs made the process twice as large as its live heap. And a large commit that met a collection took
several times as long to reach its clients, which decided the p99.

All runs here are single ones of 40 s on a busy machine. Bytes repeat well there, and waits do not.

## Making less

A profile of what a steady node allocates showed that most of it was scratch memory. We now reuse the memory of a subquery's rows and its hash table, of index ranges, of searches, and of compile steps. Simplifying a rule no longer copies its tree when nothing changes. And a condition that several rules repeat, as the rule for comments repeats the one for issues, is bound to the user once.

**Reuse at first made things worse.** We let each lookup keep its largest buffers. On Silverfold one commit gives a few milliseconds of work to each of hundreds of users. They take turns of half a millisecond, so hundreds of lookups were paused at once, and kept 150 MB between them.

| Silverfold | KB for each client |
|---|---|
| each lookup keeps its buffers | [247](runs/garbage-1-silverfold.json) |
| large buffers are borrowed from one pool, and a paused bulk task keeps its place in the line | [260](runs/garbage-2-silverfold.json) |
| instead of keeping their places, tasks get longer slices while many are paused | [241](runs/garbage-3-silverfold.json) |
| only bulk tasks get those, rules are copied less, and garbage is bounded at 75% of the live heap in place of 100% | [202](runs/garbage-4-silverfold.json) |

Keeping its place (`aa7951a`) did nothing for a task, because its user's debt moves it back all the same. Longer slices for every task (`aae5193`) failed two tests of fairness: attackers got more work done before they were in debt.

## Fewer pointers

Marking costs about one cache miss for each pointer to a small object. A group's slots, the predicate index and the table of views now name views by number. Run side by side on Quaydesk, a collection took
0.46 s of processor time [with that](runs/ids-after-quaydesk.json), and 0.55 s [without](runs/ids-before-quaydesk.json), going by the medians of six.

## When to collect

The node starts each collection itself. One is due when the garbage is 35% of the live heap, and 256 MB. If collections are slow, the next waits for 16 times as long as one takes, unless the garbage reaches 75%. With 8 times, a busy node spent too long collecting.

A large commit makes garbage quickly, so it often started a collection itself, just when it needed every core. A collection now waits up to 1.5 s for such a burst to end. On Quaydesk, three of eight changes of the hot row
took over 400 ms [before](runs/garbage-4-quaydesk.json), and one of eight [after](runs/garbage-5-quaydesk.json). A burst that comes during a collection is still slow.

## What did not help, and what we left

- **Go's older collector.** Nearly half of the marking is one cache miss for each pointer to a small object, in code that is new in Go 1.26. We guessed that the older algorithm would suit a heap with so little locality. Run side by side, it took
  [1.4 s](runs/collector-older.json) of processor time for a collection, against [0.9 s](runs/collector-green-tea.json).
- **Compiling a query once for all users.** About a third of the garbage that is left comes from joining each query with its user's rules. We built a cache for that, and removed it again ([592](0592-compiling-once-for-all-users.md)).
