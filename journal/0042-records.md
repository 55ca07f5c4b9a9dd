# Records: small, fenced by arrival, and never waited for

Measurements made before any code showed 12 KB records, rewritten 1,500 times a second, making 50 MB/s of WAL and
needing eager vacuuming. A record is also on the path of every client that resumes after a crash.

## The value

Keys are grouped by table and length, and sorted. The first 8 bytes of each are stored as a difference from the key
before, and the rest as they are, which needs no knowledge of types. Counts other than 1 are listed apart. A checksum
covers the client id too. A made-up record of 700 clustered integer keys and 20 queries takes **1,821 bytes**, against
7,940 written plainly. Encoding takes 106 µs, on the store's goroutine. Random keys such as UUIDs will gain little.

## The table

Only the client id is indexed and pages are left half empty, so that a rewrite can stay on its page. Old records are found
by a scan every few hours, because an index on their age would be written with each record.

`BenchmarkStorm` (`aec3992`; Postgres 15 with the tests' settings, a shared machine, one run) writes 13,333 such
records six times over, then reads 3,333 at once.

| | |
|---|---|
| writes a second, on one connection | 6,500 |
| WAL for a write, with no checkpoint in the run | 2.0 KB |
| disk for a record, after the six rounds | 4.1 KB |
| 3,333 reads | 168 ms |

Reads are not held back to fill a batch: each statement takes those that came during the one before.

## The fence

Two nodes can serve one group for a moment, and the former must not overwrite the newer. We considered three fences.

- **The step.** It is wrong. The former owner goes on making patches that the client never gets, so its step is the higher.
- **A counter claimed in Postgres at each arrival.** It is exact, but puts a write, and the database's health, on the path
  of every arrival.
- **The time of arrival, or the fence of the record just read plus one, whichever is higher.** This is the one.

It is exact whenever the new owner has read the former's record. Otherwise it trusts the clocks to order two arrivals of
one client. If they fail to, the newer owner's records are refused and it never says `stored`, so the client sends its
keys next time. No fence can cause a wrong patch, because a record is used only if the client's digest agrees with it.

## When the database is away

Writes wait in a queue of 128 MiB, the latest for each client, and a client that comes back to the same node finds its
record there. A read waits 500 ms at most, and not at all while the latest statement has failed, since asking the client
for its keys takes only a round trip. A missing table is made again by whichever statement finds it missing.
