# A former name stands for its column, until another takes it

**The problem.** A tester renamed `hours` while a technician was offline. The queued write was rejected whole, with its `status: "done"`.
Reading the code showed worse: after a swap of two names, or a rename and a new column of the old name, the write was *saved*, in the other column.

## What does a name in a write mean?

It means what it meant when the *app* was built. Nothing tells Levada when that was.

| option | why not |
|---|---|
| Put column ids in the generated types. | They are generated from a developer's database, whose numbers and history are not production's. |
| Read the name by the schema that the device had synced. | A phone updates its app overnight, and is opened in a basement. The new app then writes over the old replica, and its `hours` would go to `hours_worked`. An old app that has synced would lose its column too. |
| Infer the app's age from the names that it knows. | After a swap, both ages know the same. |

But most names need no age. **If only one column has ever had a name, every app means that column.** That covers any chain of renames, needs nothing from the client, and so holds for the last release's clients too.

A name that has passed to another column is ambiguous for a write that was made before its device saw that. Such a write is held. To follow it to the earlier column would be right for most, and silently wrong for the phone in the basement.
Once the device shows the new column under that name, a write goes there. The TypeScript client does better where it can: if its app knows the name, and not the earlier column's new one, it shows neither and has its writes held.
That inference is from names, so it is used only to hold. After a swap it sees nothing, and the manual says not to swap.

## The record of names

Each table's note has its former names. A column is followed by its number, and a table by its OID, so it does not matter whether an event trigger or a poll makes the note.
Only names under which something was synced count. The record is in the dump, and lasts through epochs.

- **When did the name pass on?** A migration cannot know where it will commit, and a device may sync other tables' commits while it is open. So its note says 0, and the next transaction's note fills in its own position, which is an upper bound. The tailer asks for that note at once. A write from the moment between is held without need.
- **Another server.** A dump can go to a server with lower positions, where an old version would pass for a late one. So filling in a position deletes the fences that are ahead of the WAL, and writes from before the move are held.
- **A restore renumbers.** Our first version lost a rename that came just after `levada resume`, since the note still had the former database's OID. Resume now notes every table. A column that was migrated before that is not followed: its writes are rejected, or held if the name has moved, which its place in the restored order shows.
- **A node that lags.** Its SQL names columns, so a swap that commits while the write waits for the table's lock would misdirect it. Each write now checks the columns' numbers, when its statement is planned, so that costs nothing while the table is unchanged.
  The first check read the catalog under the statement's snapshot, which a prepared statement takes before it waits. A test of that race passed all the same, and the black-box scene `releases` then misdirected one write in 565. The check now has its own snapshot.
- **A table between names.** From its rename until the apply, it is in no schema. Our first version rejected writes by its name before last; they now wait too. So does a query by a former name whose column is being backfilled, as after each rename without event triggers; the scene found that refused.

A table that is replaced by a copy goes by names, as `levada resume --migrated` promises.

## Queries

A kept query whose column has been renamed would be refused, which defeats keeping it. So a query gets today's names before it is parsed, and shares its views with the new app's.
The schema tells clients the former names, and each shows a column under the one that its app knows. Rules do not follow, since column families go by name, and a person should look at them.

## What is left

- The last release's clients cannot hold a write, so theirs waits for their upgrade. Its TypeScript client does not read former names, so its rows have the new ones.
- Its Go client gives no basis. Its writes to a reused name wait for its upgrade. At first they went to the present column unless the earlier one was synced; see [3012](3012-releases-tried-from-the-manual.md).
- A mutator's arguments are the backend's to read.
