# The TypeScript client's API

The aim was a client that one would choose over Zero's. Nothing here was decided by measurement; these are the reasons.

**Exact values, in plain types.** An `int8` is a `bigint`; a `numeric` and a time are strings. A `number` for ids would be
handier until the first id above 2^53 is silently rounded. A class for timestamps would not compare with `===` or survive
`JSON.stringify`. So a timestamp is a UTC string with always six digits, which `<` orders and `new Date` reads.

**Every value becomes a param.** The builder lifts each literal out of the text, so `where("project_id", "=", 7)` and the
same for project 8 are one text to a node's cache, and nobody has to declare params. `null` stays in the text, because
`is null` is checked differently on a column that cannot be compared.

**No `close` for a query.** React may render a component twice, or never commit it, so a render must not own anything.
`watch` returns one shared store for equal queries, which closes 3 s after it last had a subscriber. That is also what
makes Suspense simple. The price is a query that stays open 3 s longer, beside a grace period of 30.

**Mutators are `async`**, since on the backend they wait for Postgres. Generators would have kept the client's replay
synchronous, but nobody expects `yield*` in a mutator. So a replay takes several microtasks, and two things follow. A query
that opens in the middle is answered with the edits so far undone. And a mutator that waits for anything but its
transaction would stop sync, so one that is not done by the next timer is dropped from the guess, and still sent.

**`outcome` never rejects.** Most writes are fired and forgotten, and a rejected promise that nobody awaits is an uncaught
error. It has a third value, `unknown`, because the protocol has such cases and hiding them would be a lie.

**Pages are fixed between cursors.** The obvious endless list is a chain of `after(cursor).limit(50)`. When a row enters
page one, its last row falls into a gap before page two. Letting each cursor follow the page before mends that, but then
one insert reopens every page. Instead, `loadMore` turns the last page into "after this cursor, through that one", with no
limit, and opens one new page. No later change reopens anything.

**A mistake.** At first `close` marked every query refused, so that nothing would wait for ever. That emptied results under
their listeners, as the first test run showed, and would have made Suspense throw when the user changed. Now `close` leaves
the rows, `logout` empties them, and `fetch` watches the status instead.
