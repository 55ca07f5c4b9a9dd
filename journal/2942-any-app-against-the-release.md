# 2942. Any app and bulk jobs, against the release

Three rounds of `cfea3f0c` and `1aa16059` in turn, on an idle virtual machine with 32 cores of an AMD EPYC. Figures are in the order of the rounds.
**Its host kept those cores waiting** for 171, 88 and 649 core-seconds in the old build's rounds, and for 523, 3 and 4 in the new one's. So the new build's first round and the old one's third are slow for that reason.

## Four apps

Two ran side by side, with 16 cores each, of which three were the node's. Every client checked its digest, and three states of each run were compared with SQL. None had a wrong answer or a miss.
Each run has only two jobs, so its p99 rests on those. Waits are in ms.

```sh
scripts/measure.sh awkward --workload examples/APP/workload --scale 0.5 --tls --states 3 --spot-checks 2 --full-clients 4 --warmup 10 --seconds 42
```

Bulkhaven has `--scale 1 --clients 6000`, and the release `--no-assertions`. No change was tuned on Chalkmere or Sunreach.

| | | `cfea3f0c` | `1aa16059` | bound |
|---|---|--:|--:|--:|
| Hawserline | commit, p99 | 2,048; 1,961; 1,512 | **546; 459; 512** | 250 |
| | the job's last client | 2,493; 2,060; 1,759 | 853; 642; 806 | 1,000 |
| | a bystander | 2,475; 1,999; 1,660 | **656; 580; 822** | about 430 |
| | first load, p99 | 1,141; 1,244; 807 | 311; 91; 311 | 1,000 |
| | clients a core | 5,747; 5,626; 6,150 | 6,945; 8,429; 7,263 | 1.15 times |
| Bulkhaven | commit, p99 | 2,004; 1,480; 981 | **693; 404; 523** | 250 |
| | the job's last client | 2,197; 1,557; 1,085 | 803; 491; 599 | 1,000 |
| | a bystander | 1,741; 881; 771 | **403**; 227; 271 | about 340 |
| | clients a core | 7,481; 8,119; 9,360 | 8,915; 10,830; 9,331 | 1.15 times |
| Chalkmere | commit, p99 | 318; 412; 880 | **262; 279; 298** | 250 |
| | a bystander | 222; 336; 739 | 158; 210; 229 | 250 and more |
| | clients a core | 17,095; 16,261; 10,086 | **16,793; 20,900; 17,227** | 1.15 times |
| Sunreach | commit, p99 | 85; 89; 211 | 134; 112; 123 | 250 |
| | commit, median | 8; 9; 16 | 24; 18; 22 | |
| | clients a core | 14,155; 13,361; 9,351 | **13,124; 15,912; 13,775** | 1.15 times |

A bystander's bound is 250 ms beyond Postgres's decoding, which [2940](2940-the-order-of-a-burst.md) timed. Memory was 63 to 108 KB a client, from 45 to 94.

**Three of the four miss the p99.** [2780](2780-chores-wait-for-a-burst.md) had 546 to 636 for Hawserline and 480 to 609 for Bulkhaven, so the gain since is at most a sixth, and within Bulkhaven's noise.
**The gain in clients a core is not shown for the two held-out apps.** By the medians it is 1.06 and 1.03 times, and in the quietest round 1.29 and 1.19. Hawserline gains 1.26 times, and Bulkhaven 1.15.

## Bulk jobs

`lab/ceilings bulk -shape roomy -rows 1000000`, with twelve cores for Postgres and eight for Levada. Postgres updates these rows at up to 700,000 a second, which is faster than it decodes them.
Each figure is a bystander's longest wait in seconds, and in brackets that of a bare reader of a slot during the same job, with 1 GB for decoding.

| | `cfea3f0c` | `1aa16059` | bound |
|---|--:|--:|--:|
| batches of 1,000 | 4.3 (0.4); 7.1 (1.5); 5.0 (0.5) | **1.7 (1.0)**; 1.2 (1.4); 1.0 (1.2) | 1.5 times, or 1 s |
| … the longest silence | 0.15; 0.25; 0.62 | 0.10; 0.23; 0.09 | 0.5 |
| batches of 10,000 | 6.7 (2.9); 8.8 (3.1); 7.1 (2.1) | 1.7 (1.5); 1.7 (1.8); 1.8 (2.4) | 1.5 times, or 1 s |
| … the longest silence | 6.7; 8.2; 7.1 | 0.24; 0.26; 0.11 | 0.5 |
| one update of a million rows | 16.9 (2.9); 23.6 (4.1); 17.5 (2.9) | 3.3 (3.3); 2.2 (2.9); 2.6 (3.1) | 1.5 times |
| … the node's peak, MiB; it has 32 when idle | 800; 796; 780 | 299; **324**; 295 | 320 |

The one miss of the lag, at 1.63 times, is from the round that the host slowed. The bare reader is often the slower of the two, so it is a floor only to within about a quarter. We have not found out why.
Five million rows that are not synced were timed only on our shared machine, with the new build: 0.78 (0.82), 0.93 (1.04) and 0.73 (0.88).

## Row writes

`lab/ceilings writes -rows 200000 -unlimited -seconds 4`, by itself.

| | `cfea3f0c` | `1aa16059` |
|---|--:|--:|
| writes a second | 10,429; 19,094; 18,698 | 17,258; 22,752; 23,063 |
| pgbench, just afterwards | 3,714; 17,222; 17,691 | 13,231; 15,493; 16,652 |
| their ratio | 2.81; 1.11; 1.06 | 1.30; 1.47; 1.39 |
| a write's p99, ms | 103; 66; 73 | 61; 44; 41 |

In the last two rounds pgbench was steady, and the new build is a fifth faster. Its node takes as many more cores.

## Other apps, and what stays open

Nine more examples had one run of 25 s each at `2d07c16e`, on a machine that was loaded to two or three times its cores. Their rarer jobs came three or four times as often as written. No answer was wrong.
Cratewright, Parleyhall, Silverfold, Roarstand, and Quaydesk at scale 0.1 met the bounds on waits. Murmurwell's p99 was 558 ms, behind 1,569 accounts that one commit suspends. Bystanders waited 317 ms there, 386 in Quillnest, 396 in Tollgarth and 916 in Ledgerwick.
Their profiles were flat, and those runs cannot part the node's faults from the machine's.

- **N41.** Its last client had the job after 1.05 to 1.34 s, on one core of that machine. Swapping 20,000 rows into 10,000 views is a quarter of that, matching a sixth, and applying a tenth.
- **K5** still needs a rule to be announced before it takes effect ([1042](1042-what-a-migration-reads.md)). We did not build that.
- **K6.** Later commits wait for Postgres's own decoding, which is seconds for a million rows. Only streaming open transactions would end that.
