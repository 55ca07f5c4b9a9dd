# 963. Judging refusals that pass by themselves

## The problem

Since [970](0970-no-refusal-is-final.md), a client retries a refused token or query. [The black-box check](../lab/blackbox/README.md) relied on refusals that last, so a node could refuse wrongly once and go unnoticed.

| what could slip through | now |
|---|---|
| A refused token, since the client no longer stops | One `unauthorized` breaks `convergence`. The lab's recorded TypeScript clients report it too. |
| In the bank, a refusal that is cured before a listener runs | Refusals are also read from the patches. `migrating`, `overloaded`, and `over_budget` in a first patch are still judged only when shown. |
| In a scene, a refusal while a write is pending, or of a query whose answers are not compared | Every query's listener judges each refusal. |
| A brief refusal of the modest query beside a greedy or withdrawn one | It breaks `refused-alone` or `declared-only`. |

The new plants `refused-token` and `refused-query` were caught in the bank and in a scene (seeds 963001 to 963004).
The first form of `refused-token` was **not caught** in the bank, and the record had no refusal. Its device replaces tokens often, and probably dropped the spoiled one. On another device, the same seed caught the plant. Without a plant, that scene held (963005). The older plants were not run.

## Changed tests, read by somebody who had not changed them

| change | judgement |
|---|---|
| No final count of rows on a device that has not converged | As strict: that device fails the run by `convergence`. |
| A repeated refusal is dated by the last patch | As strict: a new refusal comes in a patch, so it is never dated before its arrival. |
| `pending` records no inserts of drafts | Right by `docs/types.md`. But a draft could then keep its pending form for good, which now breaks `no-made-up-values`. |
| `words` expects byte order under `C` | Right. Under ICU and the C library it expects what it did, and it has its read rule with a range again. |
| Retiring a table | Changed on purpose, but it no longer showed that anything waits before the apply. Restored. |
| `levada resume` refuses | It asked the code under test whether writes should wait. Each step now states that. |
| A write that began before a replacement | Changed on purpose: a rejection checks the tables when it is recorded, and no longer at its commit. Its cause lies before both. |
| Busy writers in a restore | Its witness rightly excuses commits from before the restore. It now also looks in Postgres for the last write that waited. |
| Bad messages; the report of a failed token function; `.env`; `ssl=true`; retries of queries | The first is as it was, and the last is stricter. The others follow [972](0972-refusals-and-settings-on-trial.md). |
| O109's successor | Changed on purpose: a new name is refused. It keeps its three replacements and its waits. |
| G145's successor | As strict. It now also fails if it never meets the migration's commit, or if a true heartbeat is marked. |

## Seed 510108 at `b02848d4`: 29 runs held, and one could not run

Seven runs at once had 28 cores. The 29 took 8 min 56 s, and judged 870,313 states under 306 faults. `harness_loop_p99_ms` was at most 14. The flags of each run are in `all.mjs`, in this order.

| seed | run | states | faults | outcome |
|--:|---|--:|--:|---|
| 510108 | the bank | 233,757 | 6 | held |
| 510109 | the bank | 107,254 | 11 | held |
| 510110 | the bank | 65,563 | 16 | held |
| 510111 | the bank, with a synchronous standby | | | **could not run** |
| 510111 | the same, after the mend | 65,781 | 24 | held |
| 510112 | the bank | 68,699 | 24 | held |
| 510113 | the bank | 61,834 | 10 | held |
| 510114 | the bank | 74,843 | 36 | held |
| 510115 | the bank | 61,956 | 16 | held |
| 510116 | the bank | 39,468 | 24 | held |
| 510117 | the bank | 33,541 | 10 | held |
| 510118 | the bank | 8,485 | 5 | held |
| 510119 | the bank | 12,335 | 7 | held |
| 510120 | the bank | 33,383 | 2 | held |
| 510121 | the bank | 18,413 | 2 | held |
| 510122 | `writes` | 12,479 | 1 | held |
| 510123 | `writes` | 3,869 | 1 | held |
| 510124 | `writes` | 4,005 | 8 | held |
| 510125 | `hostile` | 1,073 | 6 | held |
| 510126 | `tabs` | 2,016 | 41 | held |
| 510127 | `shapes` | 7,062 | 9 | held |
| 510128 | `shapes` | 5,457 | 9 | held |
| 510129 | `feed` | 4,500 | 9 | held |
| 510130 | `words` | 3,223 | 7 | held |
| 510131 | `words` | 2,822 | 6 | held |
| 510132 | `columns` | 336 | 11 | held |
| 510133 | `columns` | 312 | 11 | held |
| 510134 | `dumps` | 1,002 | 4 | held |
| 510135 | `dumps` | 1,118 | 4 | held |
| 510136 | `pending` | 706 | 5 | held |
| 510137 | `replicas` | 802 | 5 | held |

**Seed 510111 hung before any node had started, by a mistake of the check.** It named a synchronous standby, ran `levada setup`, and meant to start the standby afterwards. Postgres rightly held the setup's commit.
Only an odd seed runs the setup, and the synchronous run of entry 962 had an even one. We ended the command after the pass had taken 10 min 36 s.
The check now names the standby after the setup, and the pass ends any run after 15 minutes.

In the repeated run, three of the four failovers found no slot on the standby, and so began a new epoch. The check allows that, and we did not look into why the slot was missing.

## Seed 520108 at `50fe2f92`: all 30 runs held

`make check SEED=520108` ran once, from a fresh clone on 32 otherwise idle cores, in 7 min 37 s. Its runs had seeds 520108 to 520137, and every verdict held in each.
Before it, somebody who had not written them read the changes to the checker that this entry describes, and found them as strict or stricter.
