# Generating the schema

The client's types must be the node's: the same columns, kinds and keys. So `levada generate` has no reading of the catalog
of its own, and uses the node's, which is a set of SQL functions in the schema `levada`.

The easy way was to install Levada first, as a node does. But then writing a types file would need `wal_level = logical` and a
replication role, and would leave an event trigger in whatever database CI had been pointed at. Instead the functions are made
in a transaction that never commits (588a5ce). I forgot that such a transaction still races with a real installation: the test
of the guide starts a node and generates at once, and failed on a duplicate schema at its first run. It now takes the same lock.

**Names of relations.** The common rule is to call the way back after the child's table, and to add the column only when two keys
would clash. Then a migration that adds a second key renames the first. Here a name depends on its own key alone: `comment.issue_id`
gives `issue.comments`, since the column is named after its target, and `issue.assignee_id` always gives
`person.issues_by_assignee`. The price is some longer names. A real clash is still settled by order, and the compiler reports it.

**Defaults.** A constant default is written into the schema, so an optimistic insert shows `done: false` and does not jump when
Postgres answers. The first version wrote a `bigint` default as a JavaScript number, which rounds above 2^53; it is now a string.

The file that the Go test compares with is also the schema of the backend's tests, so the TypeScript compiler and Postgres judge it.
