# Spare rows stay at four

A window that loses a row must read the copy for the next, unless it has kept some past its limit. It reads none when it
opens, and keeps those that a refill brings or an insert pushes out. `TRIAL_NO_SPARE=1` in `aaef096` keeps none. The setting is
that of [140](0140-records-behind-the-patches.md), with `--only-rates --rate delete=1500` for the deletes. The cores were too
busy for p99 to mean anything (the lab's own lag was 16 to 211 ms), so the counts decide. No run read Postgres.

| load | spare rows | changes and rows looked at in ticks, a second | node cores | rows held | arena |
|---|---|---|---|---|---|
| all deletes | 0 | 41,000 | 0.78 | 1,235,000 | 275 MB |
| | **4** | 26,600 | 0.78 | 1,249,000 | 280 MB |
| | 16 | 30,000 | 0.71 | 1,288,000 | 286 MB |
| ordinary | 0 | 18,000 | 0.73 | 1,254,000 | 280 MB |
| | **4** (three runs) | 16,800 to 18,400 | 0.69 to 0.86 | 1,265,000 | 283 MB |

The others are single runs. A second round of the deletes, on starved cores, looked at 46,200, 36,700 and 27,600 a second.
There the first two nodes had fallen behind and held a quarter more rows, so they do not compare with the third.

**Choice.** Four. Under deletes they save a third of the ticks' work, for 1% more rows and 2% more arena. Sixteen hold 3%
more rows again, and saved nothing more in a run this short, where a refill reads rows that are never used. On the ordinary load
spare rows make no difference that we could see.

We expected the deletes to show in the node's cores without spare rows. They do not: a refill is a seek in a mapped
file. So the setting matters little while the copy fits in memory, and a refill is a seek. A copy larger than memory was
not measured. Windows whose refill is as dear as opening them have kept four times as many since `9e503cd`, which
these runs do not include.
