# 2991. A mutator runs the node's statements

## The problem

Row writes deny by default, and mutators allowed by default. In a trial, a one-line mutator let one tenant change another's job, and its author had to write every permission twice.

A row write's meaning is several thousand lines of Go. It checks before any constraint can speak, locks the rows that grant it, judges again at its end, and runs again in other forms around triggers and rules. A second copy in TypeScript would differ, and each difference is a leak.

## Options

| option | why not |
|---|---|
| The backend returns operations, and the node runs them | The mutator could neither read its own writes nor use SQL in the same transaction. |
| The backend asks a node to compile each operation | A new network path and secret, and a request for each operation while locks are held. |
| Checks by the node, around the backend's own `UPDATE` | The order of checks and changes is much of the meaning, and would be written twice. |
| A `SECURITY DEFINER` function runs the node's SQL | Dynamic SQL is planned each time. Prepared statements and temporary types belong to the backend's session, which could then run code as Levada. |
| Row-level security, made from the rules | It has no hidden columns and no locks on granting rows, and changes the app's tables. |
| **The node's statements, with holes for values** | Chosen. |

The SQL of an operation already depended only on its *shape*: the verb, the table and the columns. So a node compiles the shapes that a mutator is known to use, for this user's claims, and sends their names and arguments.
The texts are in Postgres, so a new backend process needs nothing. `levada.prepare` readies them in whichever session a pooler has given, and an operation is one round trip of `EXECUTE`s.

The backend judges nothing. If it lacks a shape or a statement fails, it rolls back and says so. The node then uses the same code as for a row write to choose between another form and a rejection.
That costs a run for each new shape, and two or more for a refusal. It also means that a refusal cannot be caught, which keeps a mutator from passing on what a rejection must not tell.

For reads, the node sends each table's condition, and that of each guarded column. The backend's compiler adds them where the query uses the table.

## How we checked it

`safe.test.ts` makes 35 writes both ways, and compares codes, messages and rows. It compares 20 queries with a client's answers, for three users.
Once, we also sent the row writes of the Go tests of `internal/write` through these statements. That run timed out in a test of pacing, and showed three things:

- Runs on a stand-in table were not paced, and would have left garbage in the backend's connections. Both are now bounded.
- An insert that a trigger skips beside a hidden row is `forbidden`. A row write runs again without it, which a mutator's code cannot do.
- The seal's tests failed, since that harness lacked the commit's own check, which a mutator has.

**A wrong first try.** An upsert must not overwrite a row that came after the mutator's read. We ran it as an insert if the row was missing. But then the message named another verb than for a hidden row, and so told the two apart. The statements now say afterwards whether they found a row.

## Cost

`lab/ceilings writes -rows 100000 -seconds 4 -mutators`, with four cores for Postgres and three for Levada, on a machine whose other cores were overloaded. One run each, in writes a second, with Postgres's time for each:

| | trusted | `-safe` |
|---|--:|--:|
| a rule on the row | 3,398; 544 µs | 3,129; 535 µs |
| a rule with a subquery | 3,684; 505 µs | 2,492; 855 µs |
| a trigger, so no shared transaction | 1,533; 1,937 µs | 1,334; 2,139 µs |

Trusted work gains only an empty field in each request. Drizzle's share of a plain backend's rate could not be settled there, since the floor itself ranged from 727 to 5,161 a second:

| | shares, in the order of the runs |
|---|---|
| before | 0.39, 0.37, 0.27, 0.67, 0.45, 0.26 |
| after, alternating with those | 0.28, 0.28, 0.59, 0.32, 1.19, 0.26 |
| after, alone | 0.33, 0.37, 0.26, 0.36 |

The bound is 0.35. It needs an idle machine.
