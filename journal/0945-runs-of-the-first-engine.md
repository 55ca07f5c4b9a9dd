# Runs of the first engine on one node

**Every figure here is of the engine up to `18a7216`, and of the bounds of that time.** [Figures](../docs/figures.md) has the current ones.

What one node does, over loopback. [The target](0947-the-target-on-the-second-engine.md) has 200,000 clients on separate machines, where the network
sets the figures. [The lab](../lab/running.md) says how each one is counted.

**The slice** is 50 million rows, 3,000 commits a second and 13,333 clients of Tallyboard, on one node with 3 cores.
Each case is one command, which needs `jq`:

```sh
make build
scripts/measure.sh slice --states 500  # or deletes, crash, small, peer, awkward; the script has their flags
scripts/where.sh slice                 # then each second's p99; and the node's profile, if one was taken
```

All runs were on idle 32-core VMs (AMD EPYC, 125 GB), one at a time, with Postgres on the disk. Each measured 60 s after
30 s of warm-up, and compared up to 500 states with SQL; none is of ten minutes. 0.5% of the clients are replaced each second, so the
slice opens 2,500 queries a second. Waits are p99 in ms, but the hot row's is its slowest client in any try. Cores and memory
are the node's. **No run had a violation or a read of Postgres**, and none had a miss unless it says so.
The slice's cores drifted by a third at one commit, from 0.98 to 1.30, so compare only runs that took turns.

## Against the bounds

The range of three runs. The slice is at `70e80e4`, the deletes and the crash at `e0a054c`, and the awkward workload at `9fc4219`.

| | measured | bound | aim |
|---|---|---|---|
| commit to client | 95 to 108; without the hot row 35 to 40 | 1,000 | 250, met |
| query opened to complete | 30 to 43 | 1,000 | 250, met |
| write sent to settled | 43 to 47 | 1,000 | 250, met |
| first load | 45 to 54 | 2,000 | 500, met |
| hot row, to the last of the node's clients | 133 to 185 | 1,000 | 500, met |
| reads of Postgres, also with 3,000 deletes a second | 0 | 0 | |
| clients for each busy core | 13,800 to 15,500 | 7,000 | 15,000, **missed** in two runs of three |
| memory for each client | 126 to 127 KB | 200 | 50, **missed** |
| crash: until the last of about 3,260 is current | 4.2 to 4.8 s | 30 s | 5 s, met |
| … bytes resent | 3.8 to 4.0% | 10% | |
| … the others' commits | 304 to 412 | 1,000 | 250, **missed** |
| the awkward workload: commit to client | 99 to 112; with 13,333 clients 220 and 240, in two runs | 1,000 | 250, met |
| … its clients for each core | 6,000 to 6,100, **missed**; with 13,333 clients 6,900 and 7,100, **on the line** | half of the slice's: 7,000 | |
| clients against Zero's, at `0b2d6c1`, one run | 17,000, where it holds 75 and not 120 | 100 times | |

[Where the time and the memory go](#where-the-time-and-the-memory-go) has the reasons for the misses.

## Since then

`ca91bdb` and `a213702` took turns, under the later one's lab and with 50 states compared. Between them, [private columns](0410-a-hidden-value-steers-nothing.md) stopped steering plans, and
views [wasted less](0391-counting-what-views-waste.md) on other workloads. **Neither of these two moved beyond its noise.** Three runs of each were planned, but there was time only for these.

| | | commit | without the hot row | open | settle | first load | hot row | cores | clients a core | KB a client |
|---|---|---|---|---|---|---|---|---|---|---|
| `slice` | `ca91bdb` † | 110 | 75 | 46 | 85 | 55 | 161 | 0.89 | 15,000 | 126 |
| | `a213702` | 101 | 43 | 42 | 50 | 57 | 157 | 0.90 | 14,800 | 127 |
| | `ca91bdb` | 101 | 43 | 40 | 47 | 53 | 189 | 0.92 | 14,500 | 126 |
| | `a213702` † | 108 | 47 | 32 | 57 | 49 | 187 | 0.87 | 15,300 | 127 |
| `awkward` | `ca91bdb` † | 120 | 112 | 56 | 101 | 89 | 195 | 1.13 | **5,900** | 112 |
| | `a213702` | 93 | 93 | 48 | 65 | 81 | 203 | 1.07 | **6,200** | 115 |
| | `ca91bdb` | 85 | 87 | 38 | 63 | 71 | 145 | 1.02 | **6,500** | 111 |
| | `a213702` | 95 | 95 | 46 | 60 | 71 | 160 | 1.07 | **6,200** | 115 |
| | `ca91bdb` | 108 | 108 | 47 | 67 | 85 | 187 | 1.09 | **6,100** | 108 |

† Postgres's flush was slow: direct writes took 50 to 61 ms, and otherwise 14 to 17.
The awkward workload still **misses** half of the slice's clients for each core, by a sixth.

## Against the baseline

[The baseline](0105-baseline.md) (`abc3e2b`) and a later commit took turns, in the order shown, under the later one's lab.
Every such run of these commits is here. Bold is outside a bound. A star marks a VM's first run, in which Postgres's flush was slow:
direct writes took 61 to 73 ms, and 12 to 34 in the other runs of the next four tables. That counts against the baseline, so go by its other two.

```sh
cat > old <<'END'     # beside the baseline's binary, whose log has no --admin
#!/bin/bash
all=(); while (($#)); do if [[ ${all[0]} == log && $1 == --admin ]]; then shift; else all+=("$1"); fi; shift; done
exec "$(dirname "$0")/levada" "${all[@]}"
END
chmod +x old && scripts/measure.sh slice --states 500 --levada old
```

| `slice` | commit p50 | p99 | without the hot row | open | settle | first load | hot row | cores | KB a client |
|---|---|---|---|---|---|---|---|---|---|
| baseline * | 23 | 170 | 134 | 546 | 149 | 1,002 | 220 | 1.58 | **244** |
| `70e80e4` | 13 | 101 | 35 | 30 | 43 | 45 | 133 | 0.96 | 127 |
| baseline | 17 | 117 | 85 | 128 | 93 | 166 | 155 | 1.47 | **240** |
| `70e80e4` | 13 | 95 | 37 | 39 | 45 | 52 | 156 | 0.86 | 126 |
| baseline | 17 | 112 | 83 | 152 | 83 | 362 | 152 | 1.45 | **237** |
| `70e80e4` | 13 | 108 | 40 | 43 | 47 | 54 | 185 | 0.95 | 126 |

The hot row is no faster than it was, and it sets the p99 of all commits, which has fallen little.

| `deletes`: 3,000 a second, inside top-50 lists | commit | without the hot row | open | first load | hot row | cores | KB a client |
|---|---|---|---|---|---|---|---|
| baseline | 112 | 85 | 128 | 170 | 160 | 1.44 | **235** |
| `e0a054c` | 97 | 33 | 33 | 50 | 158 | 0.87 | 126 |
| baseline | 112 | 89 | 128 | 159 | 145 | 1.49 | **237** |
| `e0a054c` | 95 | 37 | 31 | 48 | 153 | 0.89 | 126 |
| baseline | 140 | 101 | 262 | 571 | 238 | 1.46 | **244** |
| `e0a054c` | 97 | 35 | 31 | 50 | 158 | 0.87 | 124 |

In the fifth run, the check of the run before went on until 3 s before the measured seconds.

**A crash.** One of two nodes is killed. The other holds the slice, and takes a quarter as many again from the dead one's records.
The lab counts each lost connection as a miss; there was no other. The opens are those of all clients, also of those that were waiting for a node.

| `crash` | clients moved | until the last is current | bytes resent | meanwhile: the others' commits, p50 | p99 | opens | KB a client, both nodes |
|---|---|---|---|---|---|---|---|
| baseline * | 3,255 | 7.9 s | 4.9% | 20 | 679 | 5,547 | **282** |
| `e0a054c` | 3,253 | 4.3 s | 3.8% | 46 | 304 | 2,960 | 157 |
| baseline | 3,257 | 8.4 s | 5.2% | 20 | **1,002** | 5,669 | **282** |
| `e0a054c` | 3,262 | 4.2 s | 3.8% | 39 | 386 | 3,025 | 157 |
| baseline | 3,265 | 7.9 s | 4.8% | 21 | 404 | 5,087 | **279** |
| `e0a054c` | 3,263 | 4.8 s | 4.0% | 63 | 412 | 3,091 | 158 |

Recovery is nearly twice as fast, but while it lasts the others' median is two to three times the baseline's.

**The awkward workload** is Quaydesk at scale 1, on 3 cores: 6,667 clients, 3,000 commits a second, and rules that differ for each row and user.

| `awkward` | commit | open | settle | first load | hot row | cores | KB a client | misses |
|---|---|---|---|---|---|---|---|---|
| baseline * | **118 s** | **118 s** | **118 s** | **60 s** | **121 s** | 1.57 | **586** | **9,074** |
| `9fc4219` | 108 | 53 | 71 | 76 | 206 | 1.09 | 113 | 0 |
| baseline | **106 s** | **106 s** | **106 s** | **60 s** | **112 s** | 1.50 | **589** | **9,001** |
| `9fc4219` | 112 | 59 | 78 | 115 | 168 | 1.12 | 114 | 0 |
| baseline | **126 s** | **123 s** | **126 s** | **60 s** | **129 s** | 1.52 | **618** | **9,063** |
| `9fc4219` | 99 | 55 | 67 | 85 | 209 | 1.12 | 113 | 0 |
| `9fc4219 --clients 13333` | 240 | 115 | 152 | 273 | 220 | 1.94 | 131 | 0 |
| again | 220 | 103 | 146 | 166 | 291 | 1.87 | 131 | 0 |

The baseline cannot hold it. Each time it dropped about 6,300 connections, and about 2,600 clients never loaded; a miss counts as 60 s.
With 13,333 clients the node runs two loops, and its longest commit took 1.6 s.

| `small`: one process, 2 cores, 5,000 clients | commit | without the hot row | open | settle | first load | hot row | cores | KB a client |
|---|---|---|---|---|---|---|---|---|
| baseline | 80 | 34 | 27 | 29 | 17 | 103 | 0.43 | 105 |
| `0b2d6c1` | 46 | 14 | 12 | 15 | 10 | 57 | 0.37 | 73 |
| baseline | 73 | 35 | 27 | 32 | 19 | 86 | 0.47 | 116 |
| `0b2d6c1` | 41 | 15 | 12 | 16 | 11 | 48 | 0.37 | 74 |
| baseline | 71 | 31 | 24 | 28 | 16 | 88 | 0.44 | 117 |
| `0b2d6c1` | 45 | 17 | 12 | 16 | 10 | 74 | 0.39 | 75 |

## Against clients

![Cores and memory against clients](runs/performance/clients.svg)

Blue is `70e80e4`: the three runs above, and one with 6,667 clients. Between those two sizes a core served 18,000 further clients, and each took 105 KB.
Grey is the older `0b2d6c1`, from before a node [gave up idle cores](0172-fewer-cores.md). One run each:

| `scripts/measure.sh …` | at | commit | without the hot row | open | settle | first load | hot row | cores | KB a client |
|---|---|---|---|---|---|---|---|---|---|
| `slice --clients 6667` | `70e80e4` | 56 | 36 | 19 | 42 | 29 | 72 | 0.59 | 147 |
| `slice --clients 1667` | `0b2d6c1` | 68 | 70 | 10 | 71 | 11 | 48 | 0.38 | 210 |
| `slice --clients 6667` | `0b2d6c1` | 54 | 33 | 22 | 29 | 14 | 76 | 0.75 | 148 |
| `slice` | `0b2d6c1` | 95 | 56 | 42 | 45 | 38 | 122 | 1.16 | 126 |
| `slice --clients 17000` | `0b2d6c1` | 123 | 63 | 52 | 53 | 59 | 154 | 1.35 | 118 |
| `small --scenario hostile`: the other clients | `ea63820` | 125 | 128 | 152 | 181 | 230 | 157 | 1.38 | 172 |

## With TLS

Every other figure here is without it. `levada-lab run --tls` adds it: with 13,333 clients at scale 0.025, a node took 0.56 to 0.58 cores in place of
0.49 to 0.51, and 20 KB more for each client. The waits were the same ([three runs each](0380-tls-as-a-transformer.md), at `8288ce6`).

## Where the time and the memory go

**The slowest 1%** is the hot row, which is written to 10,000 sockets every 5 s: about 13 µs each, in the kernel ([281](0281-one-way-to-save-frames.md)).
Without it, the median second has a p99 of about 30 ms. A commit's timestamp comes before Postgres has flushed it, so a slow flush passes straight on.

**Cores,** at `ea63820`: writing to sockets 28%, opening views 13%, making patches 12%, ticks 9%, reading from clients 8%,
the collector 6%, applying commits to the copy 5%. [170](0170-a-flat-profile.md) has what was tried. The short gap between a client's patches
costs about 0.1 cores, which is more than the slice misses its aim by; `--patch-gap 40ms` trades the other way.

**Memory:** a client has 22 views, and 430 rows that no other on its node has. [283](0283-why-not-fifty-kilobytes.md) counts every part,
and says why 50 KB would cost a quarter more of the cores.

**The awkward workload** has half as many deliveries again for each client, twice the opens, and wide rows with seven indexes. Its profile is
flat: sockets 18%, the copy 17%, ticks 15% ([290](0290-the-awkward-workload-again.md)). With 6,667 clients on each side it takes 1.9 times Tallyboard's cores, and with 13,333 twice.
At these sizes all its clients work for the one giant tenant, so its hot row reaches every one ([391](0391-counting-what-views-waste.md)).

**In a crash** the node runs the newcomers' queries again ([142](0142-a-record-does-not-spare-the-queries.md)), on the cores that serve the others. We have not profiled those seconds in these runs.

## Beside Zero

Tallyboard at scale 0.1 and 100 commits a second, with the same four cores for the server. One run each.

| | clients | commit p50 | p99 | open | cores | memory | within 1 s |
|---|---|---|---|---|---|---|---|
| Zero 1.11.3 | 50 | 28 | 89 | 205 | 2.7 | 3.2 GB resident | yes |
| | 75 | 34 | 146 | 280 | 3.1 | 4.0 GB | yes |
| | 120 | 83 | **2,590** | 2,890 | 3.9 | 4.7 GB | no |
| `peer`, at `0b2d6c1` | 10,000 | 7 | 65 | 14 | 0.61 | 0.8 GB, beyond the page cache | yes |

That is 133 times what Zero held, and 83 times what it did not, on 0.6 of the four cores. `slice --clients 17000` is **over 140
times** its 120, with ten times the rows and thirty times the commits, on three cores.
Zero ran tuned, with four sync workers and its files in memory, under a driver
of its own that is not in this repository, and that makes only direct writes and replaces no clients.

## How a commit's cost grows

```sh
go test ./internal/engine/hub -run '^$' -bench Against -count 3       # each dot is a run
```

![A commit's cost against views, audience and rows](runs/performance/commit.svg)

This times a commit in a tick of its own, from the copy to the encoded patches, without sockets. The third benchmark ran beside
the other two, on the other half of the VM's cores. The medians, at `9fc4219`:

- **Views that it does not touch:** flat. 8.4 µs with 22, and 7.3 µs with 200,002, of which half have the same shape as its own.
- **Audience:** linear, at 0.39 µs a client. Writing to the socket costs the slice about 18 µs a patch ([041](0041-sending.md)).
- **Rows:** flat. 14, 12, 15 and 12 µs, from 40,000 to 40 million. The commits fall on the same number of watched rows at each size, and the copy fits in memory.

## The five trade-offs

| | kept | against | journal |
|---|---|---|---|
| the copy | mapped runs | Pebble: reads cost 7 to 13 times as much, on a sixth less disk | [030](0030-mapped-runs-against-pebble.md) |
| records | behind the patches | before each: 2.8 cores for 0.6; none at all: twice the upload after a crash | [140](0140-records-behind-the-patches.md), [141](0141-what-a-record-is-worth.md), [142](0142-a-record-does-not-spare-the-queries.md) |
| sockets | epoll, binary patches | a goroutine each: 7.2 KB for 2.8; JSON: 26 times the work to encode | [040](0040-sockets.md) |
| delay against work | 5 ms ticks, a gap of 10 ms, 4 spare rows | a gap that follows the load, about 36 ms: 0.07 to 0.13 fewer cores, 8 ms more at the median, no worse a p99 of all commits | [143](0143-spare-rows.md), [144](0144-ticks-and-gaps.md), [281](0281-one-way-to-save-frames.md) |
| the log | delivery beside the stream, with a second tailer that speaks when the first is late: a 0.3 s stall when that dies, for 0.24 cores | after its acknowledgement: a 6.6 s stall when its leader dies; one tailer: 0.7 s when it is killed, 2 s when it freezes | [020](0020-delivery-beside-the-stream.md), [200](0200-hiding-one-death.md) |

The gap's figures are from three alternating runs each, at `86ef3ec`. The rest were measured on a shared and busy machine, and some only once.
