# 640. A new user's first app

**The problem.** Our tests follow the tutorial, but they follow it on the tutorial's tables, and whoever wrote the pages also knew the code. We did not know what happens
to someone who has only the packages and the documents, and a schema of their own.

**The trial.** A developer who had not seen the source built a community garden's seed library, in an empty folder with no Go on the `PATH`, from the release's packages on a registry on loopback.
It has seven tables, with serial ids, two enums, a `jsonb` column, two many-to-many relations, and plants that are private or shared with a crew. One front end is in React and one in Vue.
Two users drove them in Chromium, one in each, first against `levada dev` and then against `levada serve` with a role of its own. Every time here is from a busy shared machine.

## The first result

From an existing database and a Vite app to a live list took **54 seconds and eight commands**: three to install (one, once the packages are on npm), `levada init`, two to set
`wal_level` and restart Postgres as `init` advised, `levada dev`, and the app's own server. Three files had to be written: the rules, the queries and the component.
They were written by a script, and the documents had been read beforehand, so the figure is the tools' time and not a person's.

These worked at the first try: paging, three orders, row writes with temporary ids, rejections, an offline queue, a reload with the node down, a revocation, tokens from the app's own backend, and a new column and enum label.
A write showed in the other user's page within 100 ms. Neither user's socket carried the other's private plant, a third crew's plant, or a password hash.

**Two things were broken,** and neither showed an error in the app:

1. **In production no mutator ever ran.** The deployment guide gives Levada a role of its own, and the backend's role may then not call `levada.claim`. The write waited for ever, with the user's later writes behind it.
   The grants were on another page, under the contract for backends in other languages. `levada doctor` found nothing to mend. The guide's test had no mutator.
2. **In Vue, a filter did nothing the first time that it was set.** The filters were a `reactive` object that lacked the field at first. A declared query asked `Object.hasOwn` before it read the field, and Vue
   tracks a read but not that question. The list showed unfiltered rows until some other filter changed. The page's example passes a literal object, in which the field is always there.

## What was mended

| stumble | now |
|---|---|
| The backend lacked its grants. | The guide has them, and its test runs them. The backend's error prints them. |
| The Vue filter was ignored. | A declared query reads each param, also one that is missing. |
| `related("traits")` was empty, because the junction table, which the query never names, had no read rule. | `levada dev` names the query and the table. Three pages say so. |
| A mutator showed nothing offline. It had checked a membership that no query had brought to the device, and its error was swallowed. | The console reports the first failed guess of each write, as `no_guess`, with the advice to preload. |
| A write of two rows was rejected with "op 2: the table's write rule does not allow it", for a table with no rule. | Where no rule could allow the operation, the message names the table. |
| The pages recommend `levada doctor` for rules, but in a project it wanted `--upstream`, and then failed for a secret that was in `.env.local`. | Without `--upstream` it uses what `levada dev` would, and says so. |
| The guide's trial query for a new node was refused as undeclared. | The guide says to use a declared one. |
| `Row` was only in the API reference, and `WithTypes`, the way to type a `jsonb` column, at the end of the page on Drizzle. | Both are on the page of column types. |
| The test kit's first run failed with seven missing tables, and did not say where to create them. | It says that its database starts empty, and names `setup`. |
| The console said that a column just added was "no longer synced", and that a column with a new enum label had "another type". | It says "is not synced" and "allows new values". |
| `toNodeHandler` dropped the URL, so a token route behind it answered 401. | Its comment and its page say to route first. |

For the grants, the other option was to have Levada grant them to the owners of the synced tables when it installs. That was not built. The backend need not use the owner's role, and
whoever may call `levada.claim` can use up a client's write, so an operator should choose who may.

## What was left

- `levada doctor` cannot tell that the backend lacks its grants, because it does not know the backend's role.
- `levada doctor` gives three warnings for the pattern "Teams, with roles", copied from our own page. The page now says that this is expected. There is no way to mark a warning as understood.
- A rejection by a rule's condition still gives the operation's number and not its table. It is also the text that `useFailedWrites` hands to the app, so it is no text for a user.
- Under `levada dev`, a page can reload with a new column a moment before its client has that column, and then warns once that the app is out of date.
- `levada watch TABLE` makes `levada dev` report an undeclared query, although the app did not open it.
- A query that was refused while a column had another name stays refused after the name is restored, until it is opened again. That is documented.
- The development node repeats a warning about `max_slot_wal_keep_size` when it restarts, although `levada dev` drops its slot at the end.

Svelte, Solid, Next.js, a sign-in service and a cluster were not tried.
