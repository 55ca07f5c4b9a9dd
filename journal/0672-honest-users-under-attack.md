# 672. Honest users under attack

**The problem.** With 1% each of hostile, lurking and unknown clients, 99% of the other clients' waits were within a second. But some were over 10 s, six queries were refused in three runs, and the node took five times its usual memory.
[580](0580-one-scheduler.md) blamed honest users with costly views, who take equal turns with hundreds of attackers.

**How we looked.** A build that logged each long wait with its user's name ran Ledgerwick with 4,000 clients, and we compared those names with the attackers'. The guess of 580 was mostly wrong. The honest users who waited long
did so in the seconds after the node's start, before it had built its indexes, and before the attack began. But the workload gives some users several devices, so **138 healthy clients were signed in to one of the attacking clients' accounts.**
That is 3.5% of them, which is enough to decide a 99th percentile. Their tasks stood behind their account's hundreds of costly queries, and their queries were refused when the account was at its limit.

We could have given the attackers accounts of their own. But the case is real: it is a tab with a bug beside its user's phone, or one visitor among many behind an office's address. So the attack stays as it is, and the report now also counts those waits apart.

## Within one account

| what a user's clients shared | now |
|---|---|
| One line of tasks, in the order of asking | Each client has its own line and its own debt. The user's turn goes to the client that owes least. |
| `user_mib`, which refused whichever client asked next | A client that holds over twice what the asking one would loses its largest query instead. |
| The allowance for reading messages | Each socket has a small allowance of its own ([673](0673-the-limits-outside-the-scheduler.md)). |

Exempting small clients from `user_mib` would have been simpler, but a user may have 256, and the setting would no longer be a bound.

## Between accounts

The guess of 580 does hold in the simulation. Beside 100 attackers on one core, a task of 200 ms gets one turn in 101. A longer memory of debt had been tried, and starved users who had merely used idle cores.
So the two things that do tell an attacker apart now draw on a *reserve*: that it goes on asking while others wait, and that it asks for much at once. Users who have spent their reserve come a second after those who have not, and otherwise take turns as before.
That task now takes under 400 ms, once the attack is five seconds old. An attacker with a single task at a time is told apart only after about a minute.

| not built | why not |
|---|---|
| Divide each user's share by its number of waiting tasks, for good | Attackers would ask for one thing at a time, and an honest user with 100 queries would get a hundredth of what it gets today. |
| Draw on the reserve from a user's first debt, to act in the first second | After a node's death, honest arrivals with many queries would spend theirs, and come last for minutes. |
| Put undeclared queries last | It does nothing for an app that declares none, nor against an attack with declared ones. |

In an attack's first three seconds nobody is far in debt yet, so a costly query still takes equal turns then. A cheap one is not affected ([601](0601-places-in-the-line.md)).

## Memory

The live heap was 400 to 660 MB, but the heap reached 2,085 MB. A node starts a collection when it has allocated 80% of its live heap since the last one. It counted from that collection's end, and on busy cores a collection takes seconds.
It now counts from the start (d220ab6). What attackers keep alive is memory that the node has to spare, up to `node_mib`. One account could take all of that with queries that were never answered, since `user_mib` counts only what is sent.
One user's views may now take four times `user_mib`, or an eighth of `node_mib`.

Under `--any-query`, attackers also make the node build indexes, which was a quarter of all that it allocated. We left that: a user who lacks an index looks just like them.

## The deadline

A query whose rows took longer than `wait_s` to read was refused on an idle node, and its client tried it again for ever. Refusing it for good, as `over_budget`, would let hidden rows decide a refusal. So the time for which it has a core no longer counts as waiting (958afa6).
A reading that lasts over a minute while commits arrive is still abandoned, because it keeps every commit since its start in memory.
