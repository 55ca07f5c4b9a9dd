# Two engines on eight apps

This entry compares the rebuilt engine with the first, run by run, on one node. The bounds are those of that time; [Figures](../docs/figures.md) has the current ones. [The target](0947-the-target-on-the-second-engine.md) has those on many machines.

In short, the engine serves all eight apps with no refused query. The last one (`18a7216`) could not load four of them, and refused queries in two more. **Only Cratewright meets every bound in every run.**
The bound most often missed is that a large change should not hold up other clients. **Quaydesk and Tallyboard, which the last engine was tuned on, are still slower and cost more.**

## Apps that the engine had not seen

An engine that has been tuned on an app says little about yours. So twice we had three workloads written apart from it, and ran each once before we changed anything.
[The first three](0584-three-unseen-workloads.md) got commits in 68 to 215 ms at p99, with no refusal. **Two of the second three failed badly,** at `5d52f72`, though with no wrong answer.
Those reports were lost, so we ran that commit again on other VMs. Waits are in ms, and a figure in bold misses its bound.

| | commit to client, p99 | queries refused | KB a client |
|---|---|---|---|
| bound | 250 | 0 | 200 |
| Murmurwell | **10,396**; [again](runs/first-again-murmurwell.json) **10,856** | **746**; **378** | **362**; **387** |
| Silverfold | **18,258**; [again](runs/first-again-silverfold.json) **4,008** | **53**; 0 | **329**; **347** |
| Cratewright | 159; [again](runs/first-again-cratewright.json) 120 | 0; 0 | **206**; 189 |

Cratewright also missed the bound of 7,000 clients a core, with 5,700 and 6,300. We then [mended the causes](0590-three-more-unseen-workloads.md), and profiled the engine on all eight apps. So yours may do worse than the next table.

## Against the bounds

Each app had an otherwise idle 8-core VM, of which the node had 3 cores. On it the old engine (`18a7216`, without TLS) and the new one (`1d4d339`, with TLS) took turns, three times each, with default settings and the schema's own indexes.
A run measures 60 s. Longview has 10,000 clients at scale 0.1, and the others 6,667 at scale 0.5.

```sh
bin/levada-lab run --workload examples/parleyhall/workload --scale 0.5 --clients 6667 --node-cores 3 --tls --warmup 20 --states 30
```

**A run marked q began on a quiet host,** where a fixed loop of arithmetic took 2.1 to 2.3 s instead of 2.7 to 3.6. That alone can halve the cores, as Quillnest shows, and a host can change within a run. [The lab](../lab/README.md#hot-rows-and-bystanders) says how each figure is counted.

| | engine, and runs | commit to client, p99 | open, p99 | first load, p99 | a large change, to its last client | a client that it does not touch, longest | misses | clients a core | KB a client |
|---|---|---|---|---|---|---|---|---|---|
| bound | | 250 | 500 | 1,000 | 1,000 | 100 | 0 | 7,000 | 200 |
| [Longview](../examples/longview), an issue tracker | new [1q](runs/apps-longview-new-1.json) [2q](runs/apps-longview-new-2.json) [3q](runs/apps-longview-new-3.json) | 128; 105; 99 | 26; 21; 24 | 57; 42; 48 | 515; 393; 372 | **381**; **341**; **327** | 0; 0; 0 | 12,400; 13,900; 13,900 | 89; 92; 92 |
| | old | never loaded: 3,600 to 9,400 clients after 6 minutes | | | | | | | |
| [Quaydesk](../examples/quaydesk), a helpdesk | new [1](runs/apps-quaydesk-new-1.json) [2](runs/apps-quaydesk-new-2.json) [3](runs/apps-quaydesk-new-3.json) | 108; **535**; **395** | 71; **650**; 339 | 166; **1,166**; 693 | 212; 632; 460 | **218**; **2,001**; **580** | 0; 0; **3** | **5,800**; **4,400**; **4,300** | 152; 159; 152 |
| | old [1](runs/apps-quaydesk-old-1.json) [2](runs/apps-quaydesk-old-2.json) [3](runs/apps-quaydesk-old-3.json) | 156; 177; 230 | 120; 146; 185 | 197; 206; 262 | 239; 340; 405 | | 0; 0; 0 | **6,500**; **6,500**; **6,600** | 115; 112; 115 |
| [Parleyhall](../examples/parleyhall), a team chat | new [1](runs/apps-parleyhall-new-1.json) [2](runs/apps-parleyhall-new-2.json) [3](runs/apps-parleyhall-new-3.json) | 220; 146; 152 | 94; 35; 24 | 156; 68; 42 | 298; 200; 158 | **249**; **158**; **235** | 0; 0; 0 | **5,700**; **6,700**; 8,200 | 140; 134; 131 |
| | old | never loaded: it stalled each time | | | | | | | |
| [Ledgerwick](../examples/ledgerwick), invoicing | new [1](runs/apps-ledgerwick-new-1.json) [2](runs/apps-ledgerwick-new-2.json) [3](runs/apps-ledgerwick-new-3.json) | **292**; **318**; **318** | 36; 22; 23 | 83; 54; 54 | 582; 412; 473 | **398**; **372**; **377** | 0; 0; 0 | 9,300; 10,400; 10,400 | 95; 94; 94 |
| | old | never loaded: about 2,500 clients after 6 minutes | | | | | | | |
| [Quillnest](../examples/quillnest), a wiki | new [1](runs/apps-quillnest-new-1.json) [2](runs/apps-quillnest-new-2.json) [3q](runs/apps-quillnest-new-3.json) | 220; 35; 29 | 211; 16; 15 | 245; 29; 30 | 334; 55; 41 | **366**; 57; 43 | 0; 0; 0 | **4,900**; 11,800; 12,400 | 188; 152; 164 |
| | old | never loaded: it stalled each time, with refusals | | | | | | | |
| [Murmurwell](../examples/murmurwell), a social feed | new [1](runs/apps-murmurwell-new-1.json) [2q](runs/apps-murmurwell-new-2.json) [3q](runs/apps-murmurwell-new-3.json) | 101; 101; 90 | 19; 17; 17 | 24; 24; 23 | 305; 245; 220 | **247**; 71; **112** | 0; 0; 0 | 9,000; 9,600; 9,200 | 175; 171; 176 |
| | old [1](runs/apps-murmurwell-old-1.json) [2q](runs/apps-murmurwell-old-2.json) [3q](runs/apps-murmurwell-old-3.json) | **1,166**; **512**; 92 | **960**; 68; 60 | **1,024**; 128; 41 | **4,167**; **3,546**; **3,401** | | **78**; **2**; **34** | **5,300**; 12,800; 13,800 | 167; 160; 161 |
| [Silverfold](../examples/silverfold), a photo library | new [1](runs/apps-silverfold-new-1.json) [2](runs/apps-silverfold-new-2.json) [3](runs/apps-silverfold-new-3.json) | 117; 110; 243 | 28; 28; 25 | 117; 108; 87 | 242; 244; 243 | **236**; **108**; **209** | 0; 0; 0 | **6,800**; **6,900**; **6,700** | **214**; **213**; **211** |
| | old [1](runs/apps-silverfold-old-1.json) [2](runs/apps-silverfold-old-2.json) [3](runs/apps-silverfold-old-3.json) | **1,417**; **1,117**; **1,218** | **790**; **636**; **558** | 790; 740; 622 | 720; **1,256**; 497 | | 0; 0; 0 | 7,900; 8,900; 9,400 | 163; 160; 165 |
| [Cratewright](../examples/cratewright), a shop | new [1](runs/apps-cratewright-new-1.json) [2](runs/apps-cratewright-new-2.json) [3](runs/apps-cratewright-new-3.json) | 74; 80; 123 | 13; 14; 15 | 24; 25; 26 | 104; 84; 143 | 65; 73; 82 | 0; 0; 0 | 10,200; 10,000; 9,700 | 144; 147; 146 |
| | old [1](runs/apps-cratewright-old-1.json) [2](runs/apps-cratewright-old-2.json) [3](runs/apps-cratewright-old-3.json) | **370**; **256**; **386** | 262; 215; **535** | 298; 230; 583 | **3,993**; 81; 96 | | **134**; **133**; **151** | **6,700**; 8,000; **6,400** | 139; 139; 138 |

Quaydesk's three misses are dropped connections. The old engine's misses are all refused queries, and its lab did not time the untouched clients. Its runs that never loaded have no reports. No run had a wrong answer: every client checked its digest on every patch, and 30 states of each run
were compared with SQL, beside the final states of 50 clients. [The runs under faults](../spec/promises.md) compare many more. The journal has [the earlier runs](0751-earlier-runs-on-one-node.md).

**The small install** is one process on 2 cores, with 5,000 Tallyboard clients at scale 0.025. Its runs took turns in the same way.

| engine | commit to client, p99 | cores | KB a client |
|---|---|---|---|
| new | [46](runs/apps-small-new-1.json); [44](runs/apps-small-new-2.json); [36](runs/apps-small-new-3.json) | 0.39; 0.35; 0.29 | 106; 106; 105 |
| old | [33](runs/apps-small-old-1.json); [36](runs/apps-small-old-2.json); [29](runs/apps-small-old-3.json) | 0.23; 0.28; 0.21 | 74; 74; 74 |

## Where the new engine is slower

The old engine (`18a7216`) was tuned on Tallyboard and Quaydesk. **On both, the new one (`1d4d339`) is slower, and takes more cores and more memory.**
These are alternating runs on an idle 32-core machine, without TLS, each commit under its own lab. The three workloads ran at once, each on its own cores, and a run measured 60 s.
We kept [the figures and the command](runs/alternating.txt), but no reports. Waits are in ms, and a figure in bold misses its bound. The small install has the same bounds as Quaydesk.

| | engine | commit to client, median | p99 | open, p99 | first load, p99 | the hot row, to its last client | clients a core | KB a client |
|---|---|---|---|---|---|---|---|---|
| [The slice](0945-runs-of-the-first-engine.md) of Tallyboard, 13,333 clients | bound | | 500 | 250 | 500 | 1,000 | 15,000 | 100 |
| | new | 48; 45; 46 | 267; 146; 386 | 193; 56; 125 | 386; 220; 292 | **1,058**; 728; **1,314** | **11,200**; **11,200**; **10,800** | **197**; **192**; **198** |
| | old | 13; 13; 13 | 117; 97; 93 | 38; 31; 30 | 53; 50; 45 | 195; 143; 138 | **14,300**; 16,100; 16,500 | **128**; **128**; **128** |
| Quaydesk, 6,667 clients | bound | | 250 | 500 | 1,000 | 1,000 | 7,000 | 200 |
| | new | 13; 14; 14 | 159; 189; 225 | 143; 140; 215 | 325; 378; 470 | 221; 216; 599 | **5,000**; **4,800**; **4,600** | 145; 145; 147 |
| | old | 14; 12; 12 | 128; 71; 85 | 59; 32; 41 | 89; 53; 63 | 191; 124; 155 | **6,800**; 7,800; 7,700 | 114; 111; 113 |
| The small install, 5,000 clients | new | 7; 8; 8 | 63; 64; 67 | 16; 14; 14 | 15; 19; 18 | 71; 84; 82 | 14,900; 14,000; 13,700 | 100; 100; 100 |
| | old | 7; 7; 7 | 64; 76; 59 | 14; 12; 14 | 17; 14; 19 | 92; 92; 66 | 16,100; 18,600; 18,400 | 75; 77; 76 |

No run had a miss or a wrong answer, and each compared 100 states with SQL. Comparing the medians of the three runs:

- **The slice** takes 1.4 times the cores and 1.5 times the memory. A commit takes 2.8 times as long at p99, an open 4 times, a first load 6 times, and the hot row 7 times.
  The median commit takes 33 ms longer, which is about what [holding the changes of busy clients](0695-holding-busy-clients.md) cost in other runs.
- **Quaydesk** takes 1.6 times the cores and 1.3 times the memory. A commit takes 2.2 times as long at p99, an open 3.5 times, and a first load 6 times.
- **The small install** takes 1.3 times the cores and the memory. Its waits are about the same here, though its p99 was longer on the VM above.

[Journal 585](0585-what-the-new-engine-costs.md) has what we learned of the causes at an earlier commit.

## What search and counts cost

[The extended Quillnest](../examples/quillnest/README.md#with-search-and-counts) searches by words where Quillnest uses `ilike`, and adds three counts and a sum, one of which every client has open. Its lists choose their columns, and its text is in human order.
These are runs of `4e4b0f4` with 6,667 clients at scale 0.5, TLS, and a node on 3 cores. Runs with the same number shared an 8-core VM, and the two VMs ran them in opposite orders. VMs differ much in speed, so compare these only with each other.

| Quillnest | run | commit to client, p99 | open, p99 | first load, p99 | a large change, to its last client | a client that it does not touch, longest | clients a core | KB a client | MB/s sent |
|---|---|---|---|---|---|---|---|---|---|
| bound | | 250 | 500 | 1,000 | 1,000 | 100 | 7,000 | 200 | |
| as it was | [1](runs/quillnest-plain-1.json) | **292** | 298 | 790 | **1,375** | **649** | **4,100** | 195 | 8.8 |
| as it was | [2](runs/quillnest-plain-2.json) | **370** | 404 | 807 | 660 | **939** | **4,500** | 188 | 10.2 |
| extended | [1](runs/quillnest-extended-1.json) | 240 | 230 | 440 | 326 | **962** | **4,300** | 175 | 6.6 |
| extended | [2](runs/quillnest-extended-2.json) | 197 | 285 | 740 | 976 | **342** | **4,800** | 170 | 6.2 |

No run had a wrong answer or a refused query. The extended app opens more queries, costs no more, and is sent a quarter to two fifths less. Search by words replaces a costly `ilike` on bodies, and lists no longer carry those.
So these runs do not tell the cost of the counts and of human order apart from those savings.

## Under attack

In these runs, 1% of the clients are [hostile](../lab/fault/README.md#hostile-clients), 1% lurk, and 1% also connect without a token. The nodes have `--any-query`. There is no warm-up, so the attack's first second counts.
Ledgerwick has 6,667 clients, and Tallyboard has 10,000 at scale 0.1. Each row is one run of a minute with TLS, on 3 cores of an 8-core VM; the VMs differed much in speed. The waits are those of the other clients, in ms, and the bound is 1,000.

| | commit, p99 | open, p99 | first load, p99 | the longest wait | waits over 1 s | refused | KB a client |
|---|--:|--:|--:|--:|--:|--:|--:|
| [Ledgerwick](runs/attack-long-turns-ledgerwick.json) | 899 | 740 | **1,878** | **13,801** | 0.8% | 0 | 309 |
| [Tallyboard](runs/attack-long-turns-tallyboard.json) | **1,141** | **1,117** | **3,756** | **4,319** | 1.4% | 0 | 303 |
| before [the last mending](0675-attackers-who-never-got-into-debt.md), at `696d7f1`: | | | | | | | |
| Ledgerwick, [seed 1](runs/attack-first-ledgerwick-1.json), with one dropped connection | 981 | **1,272** | **3,444** | **13,048** | 1.1% | 0 | 337 |
| … [seed 2](runs/attack-first-ledgerwick-2.json) | 211 | 193 | **1,069** | **5,973** | 0.02% | 0 | 519 |
| … [seed 3](runs/attack-first-ledgerwick-3.json) | **1,328** | **1,272** | **3,091** | **10,605** | 1.9% | 0 | 360 |
| … [with only declared queries](runs/attack-first-ledgerwick-declared.json), as by default | 596 | 571 | **1,300** | **6,217** | 0.03% | 0 | 214 |
| [Tallyboard](runs/attack-first-tallyboard.json) | **4,008** | **3,091** | **8,742** | **9,067** | 23% | 0 | 325 |

The first two rows are of `7b3d5c4`, which also had a change to the line of arriving clients that gained nothing and has been removed.

**So the bound is missed.** No honest query was refused and no answer was wrong, but about one wait in a hundred is over a second. First loads suffer most in the attack's first five seconds. Later, everybody waits for up to a second or two
during a garbage collection. A healthy client on an attacker's account takes turns with the attackers. The attack takes all idle cores, and two to three times the usual memory. It runs in the lab's own process, which added up to 0.8 s to a wait at p99.

Three earlier runs, at `3a9305d`, left out the attack's first 20 s ([1](runs/ledgerwick-attacked-1.json), [2](runs/ledgerwick-attacked-2.json), [3](runs/ledgerwick-attacked-3.json)). They had a commit p99 of 362 to 430 ms, six refusals, and 550 KB a client.

## When a node leaves

Three nodes and 6,000 Tallyboard clients with TLS, on one 8-core VM, at `54649f7`. Each is one run, with no lost connection or wrong answer.

| | the longest stall of commits | the longest write | bound |
|---|---|---|---|
| [a rolling restart](runs/rolling-restart-idle.json) | 0.06 s | 0.08 s | 1 s |
| [a node is cut off from the log](runs/cut-from-log-idle.json) | 3.9 s | 3.6 s | 5 s |
| [a node is cut off from Postgres](runs/cut-from-postgres-idle.json) | 0.3 s | 3.7 s | 5 s |

The last two reports also count a recovery of 16 s as a miss, because the cut itself lasted that long. On an overloaded machine, the three took 1.8, 9.3 and 9.2 s.

## New rules, and more cores

A client whose read rule changes should wait at most 3 s. [It waited](0688-what-a-new-rule-and-a-migration-cost.md) 1.9 s on Ledgerwick. On Longview, for a table that nearly every view reads, it waited about **8 s**, and a few clients **36 s** because further migrations followed.
Adding a column should delay other commits by at most 0.1 s, and delayed them by up to **0.16 s** and **0.45 s**.

A node with 8 cores should do 3.4 times the view work of one with 2. On a shared machine [it did](0689-eight-cores-against-two.md) **2.6** times as much of Murmurwell's, and **2.9** times as much of Silverfold's.

## Not measured

- A run of hours.
