# 926. Never forget a run

## The problem

A device that is restored from a backup sends its queued writes again, perhaps under a new client id. So Postgres keeps a row for each run of the app that sent queued writes. To bound that, it kept the 16,384 greatest names of each user, and refused any unknown run below them. Names began with a time.

That lost writes in three ways: a device stayed away ([C90](bugs/C90-no-bounded-ledger-lets-a-device-stay-away.md)), its clock was slow ([W150](bugs/W150-a-slow-clock-passes-for-a-long-absence.md)), or the correction of its clock was out of date ([H501](bugs/H501-a-fast-clock-put-right-long-ago.md)). We had proved that no ledger of bounded size avoids the first. The wrong guess was that the size must be bounded. Its growth can be bounded instead.

## The design

No row is deleted. Each user has a token bucket in Postgres, which holds 16,384 new runs and gains six a minute. A write of a run that gets no token waits.

| where to count | result |
|---|---|
| Count the user's rows in the claim | Not built. It reads 16,384 index entries for each new run of a busy user. |
| Take a token in the claim | Not built. The user's row stays locked for the whole write, so one frozen backend would stop all of the user's devices. And `levada.claim` has no way to tell a backend to wait. |
| A bucket in each node's memory | Not built. Each restart and each node would give a new burst. |
| Take a token in a transaction of its own, before the write | Chosen. It is the same for mutators, and backends do not change. |

A single stream of numbers for each storage would need no runs at all. It failed when tried: a restored backup uses the numbers again, and its new write was refused.

Runs that were already dropped must stay refused, so the table of the greatest dropped names stays, and no longer changes. New names begin with `zz_`, which no old name did, and are exempt. `zz` alone would not do, since a clock past 2059 made such names. Older clients still name runs by the time, so nodes still send them the time.

## Cost

A row took 191 bytes, and a write was admitted in 3.5 ms beside 500,000 runs, in a trial with eviction turned off. So twenty runs a day take 1.4 MB a year, and an abuser adds 1.7 MB a day for each account. A socket pays one round trip to Postgres whenever its queued writes change runs. A write that is sent at once pays nothing.

The change added 109 lines and deleted 112, without tests.
