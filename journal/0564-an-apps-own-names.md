# 564. An app's own names, from its Drizzle schema

**The problem.** An app with Drizzle calls a column `dueAt` on its backend. With Levada it had to call it `due_at` in the browser, and it lost the types that it had given to JSON and text columns.

**Where to translate.**

| option | verdict |
|---|---|
| The node knows both names | Not built. It costs the client nothing, but a name in TypeScript would become part of the stored configuration, and renaming a field would be a migration for every open client. |
| The builder translates as it goes, and rows are renamed as they are read | Not built. Each new operator would have to translate its input and its output, and a missed output would be a wrong answer that nothing reports. |
| The whole client has the app's names, and only what leaves it is translated | **Chosen** (37746e8). |

The replica's layout is renamed once, when it arrives, so the evaluator, paging and guesses needed no change. Queries, declarations, rules and row operations are translated in one file, `names.ts`. If that
misses a name, the node refuses the query, which is loud. A test also renames every query of the shared corpus by a method that knows nothing of the language, and requires the translation to give the original
back. So a new operator that names a column fails that test until it is handled. The cost is 0.9 KB gzipped for every app, with Drizzle or without.

Stored rows and pending writes keep Postgres's names, so a new version of the app can rename a field and still send the old version's writes.

**When to read the Drizzle schema.** Reading it at run time would put Drizzle, and the names of all the tables that are not synced, in the browser. So `levada generate` runs it once, and the generated module
imports only its types (54be08e). Postgres's catalog stays the truth about what exists. Drizzle's option `casing` is set where the app connects, out of our sight, so a column with no explicit name is matched without
regard to case and underscores.

**Values do not follow Drizzle.** It reads a timestamp as a `Date`, which has milliseconds. A page's cursor is its last row, so with a rounded time the next page would repeat or skip rows. A type is therefore taken from
Drizzle only where it narrows ours.
