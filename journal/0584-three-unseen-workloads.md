# 584. The first runs on three workloads that the engine had not seen

**The problem.** An engine that is tuned on a workload says little about the next. So while the engine was being rebuilt, three workloads were written apart from it, from the format's description: a team chat
(Parleyhall), sales and invoicing (Ledgerwick) and a wiki (Quillnest). Nothing in the engine was changed for them before these runs.

Each is one run of 60 s on an 8-core VM, at scale 0.5, with 6,667 clients, 3 cores, default settings and no TLS. The engine is that of `9accaf3`, a few minutes before it was committed. Waits are p99, in ms.

| | commit | open | first load | beside a large change, longest | clients a core | KB a client | refusals | at `18a7216` |
|---|---|---|---|---|---|---|---|---|
| bound | 250 | 500 | 1,000 | 100 | 7,000 | 200 | 0 | |
| [Parleyhall](runs/first-parleyhall.json) | 134 | 173 | 395 | **441** | **5,200** | 183 | 0 | [commit 71, open 2,960, first load 3,444, 102 refusals](runs/old-parleyhall.json) |
| [Ledgerwick](runs/first-ledgerwick.json) | 215 | 43 | 78 | **329** | 9,400 | 105 | 0 | 6,366 clients had loaded after 21 minutes, and we stopped it |
| [Quillnest](runs/first-quillnest.json) | 68 | 65 | 89 | **155** | **6,500** | **219** | 0 | it never finished loading |

All three were served with no refusal and no wrong answer. **None met every bound.** The same build did worse on two workloads that we knew: Quaydesk's p99 was [404 ms](runs/first-quaydesk.json), and Longview's [3.6 s](runs/first-longview.json). The two runs that did not finish have no reports.

From then on we profiled all five, so [the later figures](0946-two-engines-on-eight-apps.md) are no longer of unseen workloads. A second set of three, to test the tuning in the same way, has not been written.
