# H43. A prefetched list that hydrates late is empty for a moment (open)

**How it shows.** On a first visit, a list that hydrates after the client has connected goes from 20 rows to none and back, and what the user has typed into its rows is lost. It takes any commit since the prefetch.

**Found by.** A tester of the fix of [H17](bug-H17-a-first-visit-emptied-prefetched-lists.md).

**Cause.** A client that is at a later version than the snapshot shows its own rows, as docs/server-rendering.md says. It has not yet asked for this query, so it has none.

**Why it is open.** The binding could keep the snapshot while the client's partial answer is empty. But it cannot tell "not asked yet" from "deleted since", so it would show deleted rows as `complete`, beside later ones. That is a wrong answer in place of a flicker, so it was not built.
A fix would have the client ask for all of a snapshot's queries as it connects. An app can do that with `preload`.

**Test.** packages/client/test/h43.known.ts.
