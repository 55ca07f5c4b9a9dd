# A model of held writes

## Why a model

Whether a queued write may run after a crash or a restore depends on the order of a dozen things: a commit becoming visible, a fence, a delivery, a backup, a patch, a tab catching up.
Tests on real Postgres take seconds for one order, and the earlier design had 22 known losses that testers found one at a time. So the rules are first checked in a model, `lab/restoremodel`, which shares no code with the product.

It has one device with two tabs, one node, two tailers, a standby, and every kind of restore. It keeps the true set of commits behind each view, which no rule may read. It checks four promises:

1. No write runs on a database that lacks a commit which its tab had shown.
2. No write reaches another row than the one that it meant.
3. No write is applied twice, unless a person retried one that was marked `maybeSaved`.
4. Nothing is held after a crash, an awaited failover, or a `levada resume` that had nothing to do.

## What it found

The first model had one tab and one tailer. It found three holes in the first draft of the rules: a failover just after `levada resume` lost the new generation; a ledger that stayed gave a lost row's real id; and `maybeSaved` went stale after a second restore.

Adding tabs, the second tailer and `levada pause` gave four more rules:

| rule | without it |
|---|---|
| A write's basis is what *its tab* shows, and not what is stored. | A tab that lags behind a restore shows lost rows under a basis that Postgres has. |
| The second tailer fences its own line. | A write is held though nothing was lost. |
| `levada pause` waits for the standbys. | A failover ends the pause, and a restore of rows then goes unseen. |
| A pause starts a generation even if a dump has brought it. | Pause, restore only rows, dump, and restore that dump whole: ledger and tables came together, so the fences of the lost rows vouch for them. The first version of `levada resume` had this hole. |

It also showed that a device need not forget real ids after a restore, as long as each keeps the basis of the patch that brought it. That let both clients drop their lists of former client ids.

## How it is checked

| test | covers |
|---|---|
| every history with one write, one backup and one fault | 1.2 million states, in four settings |
| the same with `-wide`, which adds an insert | over 20 million states each with two tailers and with a pause, in three minutes |
| random histories with three writes and four faults | 30,000 in CI; `-histories` and `-seed` give more |
| one written history for each of 20 rules | It must break a promise without the rule, and none with it. |

We first let random histories find each missing rule. Four of them were not found in 200,000 tries, though a history of 12 to 20 steps exists for each. So random histories are weak evidence here, and the written ones also teach why a rule exists.

## What it leaves out

The numbering of writes, clients that cannot hold, read rules, the difference between idle and busy lines, and a retry that a person aims at a reused id.
One hole is left in it on purpose, as the last written history: Postgres, a tailer and the clock all go back in one snapshot, and the line goes on as if nothing had happened.
