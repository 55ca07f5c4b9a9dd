# DEV7. On a server-rendered page, a write ignored what the page showed

**Found by.** An independent tester of the TypeScript client. A tester of restores proved the same of a write's basis (ADM1).

**How it showed.** Before the socket was up, a condition threw on a new device, and took the values of an earlier visit on another. After a restore, a write on a lost row of the page reached the row that had taken its id.

**Cause.** Conditions and the basis came from the replica, while the page showed the snapshot.

**Fix.** While a snapshot's answer is on the page, conditions take its rows, and each write also has its basis ([3120](../3120-a-condition-names-what-it-was-made-on.md)).

**Tests.** `snapshot.test.ts`.

**Cost.** Each answer of a snapshot has a further field.
