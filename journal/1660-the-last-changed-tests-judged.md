# 1660. The last changed tests, judged

A model that wrote none of them judged the changes to existing tests since `f057d1b2`.

| change | verdict | what we did |
|---|---|---|
| Two kinds of restore in the scenes `dumps` and `lacking` make the history's tables anew ([1570](1570-at-most-once-before-every-waiting-write.md)) | **Looser.** The workload was changed because it failed. It had each write's trigger fill a table that the dump lacks. | It runs again: see below. |
| The kinds `only-*` and `everything-without-nodes`, the checker's labels, and the random test's slot ([1610](1610-changed-tests-judged-again.md)) | Stricter, by reading. Each only adds a run or a check. | |
| The rolling restart's second leaves out the machine's standstills | As strict for any wait. It would miss only a node or client that starves the test's own process for over 100 ms at a time. | We locked the table for 1.2 s, and the test failed with 1.44 s. |
| A live case's minute leaves out the reference's work ([SK3](bugs/SK3-the-reference-used-up-a-live-cases-minute.md)) | As strict for answers and hangs, by reading. A slow node gains the time that the checks take. | |
| Lines that are logged after a test are dropped ([SK5](bugs/SK5-nats-logged-to-a-test-that-had-ended.md)) | As strict. No check read them. | |
| Shared helpers in the tests of frozen tabs, a full disk, `pg_upgrade` and tables that stayed | As strict. The checks are the same. | |
| The known tests of CK6, CK7, RS3 and TE5 | Each former case is now an ordinary test. | |
| The bundle's bound rose from 59,200 to 59,750 bytes | **Looser**, by what the fixes cost. The bundle has 59,713. | It stays. |

## The former workload

`make check` runs it as `audited-without-nodes` and `audited-before-release`. One outcome is excused, and counted as `writes_given_up`: `unknown`, for a write
that was in flight across such a restore. That is [CK9](bugs/CK9-a-waiting-write-to-a-table-that-the-dump-lacks.md), whose own test is expected to fail. Its fix must delete `isGivenUp`.

The scenes had let a lost write run again, and so could never have seen [CK7](bugs/CK7-a-trigger-writes-twice-after-a-restore.md). These runs also fail if a write's trigger has reached the history twice.

| run | result |
|---|---|
| `dumps`, seed 1470154 | Held. 20 of 1,279 writes were given up. |
| `lacking`, seed 1470170 | Held. 148 of 1,738 were given up. |
| The same, with nodes that ignore a doubt | `at-most-once` broke twice, by the new check alone. |

## New tests that could fail by chance

The test of many prefetches gave each of 600 pages two seconds of the real clock, and on a crowded machine a list took up to one on average.
A page now has 15 seconds. That alone let `f057d1b2` through until list 20, as refused pages tried again, so the test also fails at the first refusal that it sees. `f057d1b2` fails in list 13.
