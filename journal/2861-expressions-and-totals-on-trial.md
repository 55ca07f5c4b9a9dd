# 2861. Expressions and totals on trial

This is an outside trial of [computed columns](2820-computed-columns.md), [totals](2841-a-list-is-chosen-by-totals.md), [orders by a relation](2842-walking-a-relation.md) and [references](2840-what-can-refer-to-a-new-row.md), through the real clients.

## The trial

A small app has customers and bills, hidden rows and a hidden column in each, and three users in three zones. Each of its 26 screens has SQL of its own, which no code of Levada made.
The values have many ties, NULLs, `NaN`, infinities, zero divisors, products past 64 bits, and moments around changes of the clocks, one of which skips midnight.

Three nodes served it through random writes, killed nodes and restarts of Postgres. The TypeScript runs also had two tabs in one process, offline queues, migrations, changes of rules and of access, and new time zone files.
They had from 14 to 1,500 customers, with the foreign key and without.

| | settled answers | `complete` while writes were pending, against Postgres after those | wrong |
|---|--:|--:|--:|
| TypeScript, with cursors and `pages` | 66,200 | 4,871 | 0 |
| Go | 39,168 | 4,619 | 0 |
| HTTP, through the pages | 266 | | 0 |
| `tx.read` on a backend, with a second page | 312 | | 0 |

Those runs came after the mend of the one kind of wrong answer that was found, [2860](2860-a-pending-value-fits-its-column.md). Each of 555 zones gave Postgres's months. A new zone waited while Postgres was down, and held up no other query, but its reason told the client Postgres's address and role. It no longer does.

## Time zones after a restart

A node used to ask for its zones each hour, and so could go by old rules for that long. We replaced two zone files under a plain Postgres 17:

| | a zone that a query names | the server's own zone |
|---|---|---|
| an open session, even after a reload | old | old |
| a new session | new | old |
| after a restart | new | new |

So Postgres is exact only across a restart, and a node now is too. Before it applies a commit of another history, it reads the zones that it has used again. If one differs, its engine starts again. The hourly look stays, for files that are replaced without a restart.

Commits wait for that reading, so it had to be cheaper. `timezone(name, moment)` looks the name up at each call. Setting the session's zone, with one look every three days, took a zone from about 130 ms to about 15. All zones still agree with Postgres.
A node that had used all 555 showed its first commit after 10.4 s, against 0.7 s with two, on an overloaded machine. Letting the clients without a zone go on meanwhile would need a pause for each view, and was not built.

## Ledgerwick's longest wait

With the reports, Ledgerwick's longest commit wait had risen from 159 to 2,631 ms. We logged each step of over 200 ms, and each patch whose first change was over 400 ms old, for 90 s with 6,667 clients.

**No report held up anybody else.** All seven such patches to connected clients went to five users who had just arrived, within 25 ms of their first patch. Each had waited for a total of their own: 0.4 to 0.7 s for the top customers, or 3 to 3.6 s for the sum of the lines.
A view is read at the commit at which it began. So a first patch can be seconds old, and the lab counts the commits of those seconds against the patch that follows at once.

Such a user reads the lines alone, because their subtotals give up after half a million rows. Of the time in totals, 37% judges each line's order twice, 24% plans the ranges of the orders, 23% merges those, and 15% adds.
No one part is most of it, so a gain needs another plan: judge each order once, and then read its lines. That was not built.

| three runs at scale 0.5, on a busy machine | commit, p99 | longest wait beside a large change | KB a client |
|---|--:|--:|--:|
| first | 197 | **430** | 98 |
| second, with the logging | **339** | **368** | 98 |
| third, when it was less busy | 149 | 180 | 95 |

In the second, Postgres made only a quarter of its commits for five seconds. Only the third met every bound.

## Planted bugs

The random rankings caught the bug "a walked list hears only of the related rows that it saw" with one seed in three. It now has a test of its own, which always does.
