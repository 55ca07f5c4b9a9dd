# 671. A thousand twin databases, in the simulation

**The problem.** Promise 70 says that hidden rows change nothing that a user is sent. At `18a7216`, its random test ran 200 generated schemas in the simulation, and failed unless certain kinds of view had occurred.
[536](0536-twin-databases.md) replaced it by two histories on real nodes. Those have more steps and more differences between the twins, but one schema, and no proof that a common view ever occurred. Common views are where the one real leak had been.

**What we did.** Both are now kept. `TestHiddenRowsChangeNothing` runs 1,000 generated cases, each beside two twins: one whose hidden rows have other values, now also in indexed columns, and one without those rows. After every step, the
user must have been told the same states and messages, and hold the same rows. The test fails unless the cases had common views, gates, refusals, and twins in which a hidden row took the user off a common view.

**Whether it can fail.** We planted two leaks.

| leak | first caught at seed |
|---|---|
| Every 64 units of a view's work count as one row against its budget | 342 |
| A row that is in both parts of a query counts twice, which is the leak of 536 | never at first; then 82 |

The generator of `18a7216` missed the second leak, although it made 2,156 common views. In only 3 of its 2,000 twins did a hidden row change how a query was split. A quarter of the cases now have a rule that hides exactly the rows that mention
the user, and that number is 123.

**What is not carried over.** The old test also demanded the same work and the same timing in both twins, and so could shuffle the order of tasks alike in both. The promise no longer covers time, so each step now finishes before the next begins.

**Since then.** [A review](0662-a-review-of-the-checks.md) had the twins compare the bytes of each step's puts and deletes too. It also mended the leak that seed 1858 showed, beyond the default thousand.
