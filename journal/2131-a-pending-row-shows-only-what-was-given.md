# A pending row shows only what was given

## The problem

An offline device inserts a post, and shows the column's default, `public`. A migration makes the default `private`. The app saves the row whole, and `public` is written as if the user had chosen it.
A value does not say where it was read: `{...pending}` and `{...pending, audience: "public"}` are equal objects.

The client compared each written object with its pending rows, and rejected one that looked like a copy and had a former default. It missed a copy into an existing row, and a column that was being backfilled. It also made 50 ordinary inserts wait 50 round trips, because they looked like copies.

## The option that we wanted, and did not build

Keep showing defaults. Each write names the guessed defaults that its device was showing when it was made, and Postgres holds the write if one has changed and the write sets that column, or is a mutator. That would have broken no app. We worked through where a guess can go:

| the app copies the value | can the rule close it? |
|---|---|
| from another tab's pending row, in a mutator's replay, or in a retry | Yes. All tabs show the same pending rows, and a retry is a person's decision. |
| into another column or table, or computes `listed` from it | Only by holding *every* write that was made beside a pending insert. Any change of a default, even a first default on a nullable column, would then hold whole offline queues. |
| into a form, which is saved after the insert has been saved or rejected | **No.** The device shows no guess by then, so the write names none. To go on naming a refuted guess would hold all of that page's mutators for as long as it lives, and a stored draft outlives the page. |

The last is the usual way to edit a row. A hidden property that a spread leaves behind fails too, for `audience: row.audience`.

## The decision

A column that an insert leaves out is `undefined` until the row is saved, as it already was in the Go client. The app cannot save what it was never shown, however it copies and however long it waits.
Queries still filter, sort, join and count the row by the expected default, so lists look as they did. All three tests pass, and so do new ones for the form and for a derived value. Nothing is compared or waited for.

**The cost is in the types,** and falls on readers or on writers. We built both.

| types | compile errors in Tallyboard | what happened |
|---|--:|---|
| An insert must give each `NOT NULL` column that has a constant default. | 3 | The tutorial broke. It adds `priority NOT NULL DEFAULT 3`, which its rule does not let clients set. The compiler demanded the column, and the node then refused the insert. So it would for every protected column, such as `admin DEFAULT false`, and the tempting fix is to unprotect it. |
| **Every column that an insert may leave out may be `undefined`.** | 11 | Chosen. No insert changes, and the types stay true for an insert that an earlier version of the app has queued. |

The generated schema cannot mark the protected columns, since the rules are written against it. So the app says which columns it always gives, with `withRequiredColumns`. Tallyboard names three, and changes nothing else. The compiler does not find `=== null`.

A write that an earlier release stored may list the defaults that it repeats. It waits for the writes before it, and is held unless the node's schema still has each of them. A column that is hidden for a backfill has none, so it is held too.
