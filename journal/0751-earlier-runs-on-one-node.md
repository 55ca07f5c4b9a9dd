# 751. Earlier runs on one node

[The page on one node](0946-two-engines-on-eight-apps.md) has only the latest runs. This entry keeps what that page said of the rebuilt engine at `3a9305d`, before it was tuned. "The present engine" below is that one.

## Against the bounds

These are all the 60-second runs of `3a9305d`, with default settings, TLS, declared queries and each schema's own indexes. Each app had an otherwise idle 8-core VM, of which the node had 3 cores.
A run measures 60 s, after 20 s of warm-up. Longview has 10,000 clients at scale 0.1, and the others 6,667 at scale 0.5.

```sh
bin/levada-lab run --workload examples/parleyhall/workload --scale 0.5 --clients 6667 --node-cores 3 --tls --warmup 20 --states 5
```

Waits are in ms, and a figure in bold misses its bound. [The lab](../lab/README.md#hot-rows-and-bystanders) says how each is counted.

| | run | commit to client, p99 | open, p99 | first load, p99 | a large change, to its last client | a client that it does not touch, longest | clients a core | KB a client |
|---|---|---|---|---|---|---|---|---|
| bound | | 250 | 500 | 1,000 | 1,000 | 100 | 7,000 | 200 |
| [Parleyhall](../examples/parleyhall), a team chat | [1](runs/parleyhall-1.json) | 152 | 78 | 156 | 502 | **304** | 7,900 | 186 |
|  | [2](runs/parleyhall-2.json) | 90 | 42 | 65 | 164 | **167** | 8,200 | 162 |
|  | [3](runs/parleyhall-3.json) | 103 | 41 | 90 | 169 | **192** | 8,300 | 164 |
| [Ledgerwick](../examples/ledgerwick), sales and invoicing | [1](runs/ledgerwick-1.json) | 230 | 25 | 48 | 374 | **262** | 10,900 | 96 |
|  | [2](runs/ledgerwick-2.json) | 173 | 25 | 48 | 336 | **273** | 10,800 | 99 |
|  | [3](runs/ledgerwick-3.json) | 189 | 23 | 47 | 390 | **321** | 10,800 | 97 |
| [Quillnest](../examples/quillnest), a wiki | [1](runs/quillnest-1.json) | 49 | 34 | 55 | 103 | 87 | 7,800 | **208** |
|  | [2](runs/quillnest-2.json) | 55 | 43 | 83 | 91 | **443** | 7,600 | **214** |
|  | [3](runs/quillnest-3.json) | 64 | 46 | 70 | 117 | **267** | 7,500 | **217** |
| [Longview](../examples/longview), an issue tracker | [1](runs/longview-1.json) | 156 | 202 | 94 | **2,166** | **1,992** | 7,500 | 114 |
|  | [2](runs/longview-2.json) | 170 | 189 | 94 | **1,137** | **1,044** | 7,700 | 111 |
|  | [3](runs/longview-3.json) | 125 | 137 | 73 | **1,582** | **1,437** | 8,000 | 116 |
| [Quaydesk](../examples/quaydesk), a helpdesk | [1](runs/quaydesk-1.json) | 202 | 206 | 609 | 211 | **454** | **5,100** | 181 |
|  | [2](runs/quaydesk-2.json) | **339** | 262 | 558 | 723 | **497** | **5,000** | 182 |
|  | [3](runs/quaydesk-3.json) | **292** | 256 | 583 | 627 | **529** | **4,900** | 190 |

No run had a refused query, a lost update or a wrong answer. Every client checked its digest on every patch, but only 2 to 5 states of each run were compared with SQL, beside the
final states of 50 clients. [The runs under faults](../spec/promises.md) compare many more, at smaller scales.

**The engine has been profiled on all five,** so yours may do worse. The first three were written apart from the engine, and [its first runs on them](0584-three-unseen-workloads.md) are
the better guide to a new app: commits took 68 to 215 ms at p99, and a core served 5,200 to 9,400 clients. Two VMs can differ by a quarter, or more:
[two shorter runs](0585-what-the-new-engine-costs.md) of Quaydesk on another took 279 and 650 ms.

## Against the last engine

At `18a7216`, on such VMs, Longview had loaded 4,511 of its clients after nine minutes, and Ledgerwick 6,366 after 21. Quillnest did not finish loading either. We stopped those runs, so they have no reports.

Parleyhall [had 102 refusals](runs/old-parleyhall.json) in one run, and did not finish loading in the three below.

These are alternating runs on an idle 32-core machine, without TLS, each commit under its own lab. Three workloads ran at once, each on its own cores, and each node had 3. The last engine's Parleyhall
stopped early, which left its other two runs a quieter machine. The host was busy during the third pair. `ed9c58c` is the present engine before each user's share was made smaller. We kept only these figures, and no reports.

| | commit | commit to client, p99 ms | open, p99 | first load, p99 | cores | KB a client |
|---|---|---|---|---|---|---|
| [the slice](0945-runs-of-the-first-engine.md) of Tallyboard, 13,333 clients | `18a7216` | 110; 120; 137 | 45; 56; 67 | 60; 85; 93 | 0.95; 0.93; 1.03 | 127; 128; 127 |
| | `ed9c58c` | **558; 546; 1,760** | 370; 386; 1,798 | 1,357; 1,417; 3,298 | 1.58; 1.53; 1.70 | 238; 236; 239 |
| Quaydesk | `18a7216` | 123; 177; 120 | 75; 108; 80 | 112; 181; 134 | 1.01; 1.04; 0.99 | 112; 114; 113 |
| | `ed9c58c` | **880; 650; 2,489** | 512; 412; 3,371 | 1,244; 825; 4,767 | 1.66; 1.64; 1.71 | 185; 180; 188 |
| Parleyhall | `18a7216` | about 20 clients never loaded, in each run | | | | |
| | `ed9c58c` | **318; 292; 298** | 230; 189; 285 | 404; 298; 480 | 1.08; 0.96; 1.06 | 168; 165; 186 |

No run had a wrong answer. In Parleyhall's second, four updates had not arrived when their clients left.

**The small install** is one process on 2 cores, with 5,000 Tallyboard clients at scale 0.025. These runs alternated on one 8-core VM, without TLS.

| commit | commit to client, p99 ms | cores | KB a client |
|---|---|---|---|
| `18a7216` | [30](runs/old-small-1.json); [34](runs/old-small-2.json); [28](runs/old-small-3.json) | 0.25; 0.26; 0.23 | 74; 75; 74 |
| `3a9305d` | [39](runs/small-1.json); [36](runs/small-2.json); [37](runs/small-3.json) | 0.30; 0.31; 0.29 | 125; 122; 116 |

[585](0585-what-the-new-engine-costs.md) has what we know of the cause.
