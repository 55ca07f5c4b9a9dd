# 1261. Six features, from a browser, through a node's death

Large replicas, edits, sessions, presence, equal nodes and `doctor` had each been tested, but mostly from Node or Go. [One trial](../lab/browser/features.ts) now uses them from Chromium against three equal processes, and kills the node in use. Only the room's times are from free cores.

| | seen |
|---|---|
| 100,000 rows, through three deaths | All were kept, and each resume cost 11 to 40 KB. |
| 900 appends, with a death half way | The text was exact, for 45,066 bytes. A narrow column of that row then cost 32. |
| A ban just after each node's death, by an update and by a new row | The other nodes closed the user's sockets in 0.2 to 0.5 s. The restarted node refused the user. No row write or mutator that began later was saved while the ban held. |
| A room of 50, at 20 moves a second | The p99 was 54 ms, and 42 ms after the death. A dead node's member went in 7.5 s, and a closed tab's in 34 ms. On busy cores the p99 was 160 to 400 ms. |
| A state of over 1 KiB; a 201st member | `too_large`; `room_full` |
| A backend without grants, and fractional keys in a human order | `doctor` named both, and its `GRANT`s let the waiting mutator through. `init` named the keys. |

## What was found

**A node's death froze the page for 481 ms.** Only a start described the replica in slices. After a first load no row had a fingerprint yet, and after a failed dial the hello needs the brief content, which was made in one task.
Now the content is made in slices whenever a socket has ended, and the dial waits for it. The longest task in six such failovers was 58 ms. A node that asks for the content later, or has a resume by keys verified, still costs one task.

A first load of 100,000 rows still has a task of 0.3 s ([1260](1260-a-preview-of-a-large-replica.md#what-is-left)).

## Two limits of ending a session, both kept

**A mutator that is under way can commit after a ban that is a new row.** The trial held one in the backend. A ban by `UPDATE` waited for it. A ban by `INSERT` did not, and the mutator was then saved. The mutator behind it was not.
Such a mutator is concurrent with the ban, as any two transactions can be, and lasts at most the backend's timeout. A second test at its commit would not help, since its snapshot cannot see the new row. The ban would have to take a lock, by a trigger of ours on the app's table.

**Writes that wait on a banned user's device are saved if the session returns,** including those made during the ban. In the trial each was then saved once.
Rejecting them would lose a user's offline work whenever the app signs them out everywhere, or a rule is wrong for a minute. A node also cannot tell when a write was made. So the rule is judged when a write is saved, as every write rule is, and an app that wants the writes gone calls `logout`.
