# Thin packages for Dart and Kotlin

## The problem

The native core is a C library that passes JSON. An app needs more than that: types, streams, and a thread that never waits.
A call to the core takes its lock, and a write waits for SQLite. A result may have 100,000 rows to parse.
Each package could use only its language's SDK, so neither has a library for JSON, for FFI or for tests.

## Decisions

**The core is called from one place that is not the app's thread.** In Dart that is a worker isolate, and in Kotlin a serial dispatcher.
Each call is followed by a read of the events, so a write has been shown when it returns, and a query's first result is applied before any difference from it.
Calling the core from Dart's main isolate would have saved two messages, and made writes synchronous. But any call could then wait for a large patch.

Dart's worker sends one list of events at a time, and the core merges what follows until the app has applied it. A paused listener, or a slow collector, gets only the latest result.

**No thread of the core enters the language's runtime.** Flutter's hot restart ends isolates without warning, and a callback into a dead one aborts the process.
So the wake function is Dart's own `postCObject`, with a port, and a finalizer lets go of the store. For the JVM, a wake writes a number to a pipe that one thread reads. No thread of Go's is ever attached.

**Rows are typed views of the parsed JSON,** and not records that are filled at once. A row that a change does not touch stays the same object.
A value that the language cannot hold, such as a `numeric` NaN or an array with two dimensions, fails only where it is read, and names its column. For the same reason an enum is a typed string: an old app must survive a new label.

**One model for all generators.** `declare.Answer` describes a declaration's rows from its parsed query. It replaced OpenAPI's own walk of the JSON, which knew nothing of totals or computed columns.
If two names give one identifier, as `user_id` and `userId` do, both get a hash. Had the first kept it, a migration could have passed it to another column, and the app would still have compiled.

Mutators have no generated types. Theirs exist only in the backend's TypeScript, which `levada generate` runs but does not type-check.

## Wrong guesses

- That a pending insert shows a constant default. It does not, so such a getter threw. Every column with a default is now nullable, as in TypeScript.
- That the lab's histories could be parsed and written again. The checker rightly found thousands of violations where the guest had respelled JSON. Frames are now recorded as text.
- That a guest could be closed at any moment. The frames that came after its last read of events were then missing from its history, and it seemed to resume from nowhere. A guest now pauses first.

## Checks

Twelve guests in each language passed the checker through a rolling restart, a failover and migrations on Tallyboard, with 79 relaunches from their stores and about 1,640 writes.
With a wrong offset planted in Dart's applying of differences, the short run that CI makes had 577 violations.

## Costs

Three runs of each on idle x86-64 cores, offline, from a store with 100,000 rows of four columns. Dart was compiled ahead of time, and the JVM was cold. Times are in ms.

| | Dart | Kotlin |
|---|--:|--:|
| open, until the first 50 rows | 104 to 108 | 149 to 173 |
| a new query of a known shape, median of 58 | 0.25 to 0.29 | 0.73 to 0.83 |
| a write shown in a list of 50, median of 100 | 0.12 to 0.16 | 0.48 to 0.56 |
| one query that lists all 100,000 rows | 504 to 560 | 360 to 489 |
| … the longest stall of the app's isolate meanwhile | 16 to 23 | |
| … a write while that is open, median of 20 | 7 to 12 | |

The goals were 150, 2 and 2. Kotlin misses the first in two runs of three; that time includes loading its classes and the library.
Before the core had sorted indexes and a faster start, the same programs took 267 to 352 for the first rows, and 22 to 26 for a query.

Nothing here has run on a phone.
