# 915. A column is synced only if it is named

## The problem

`levada init` excluded `password_hash`. A migration then added `reset_token`, and 1.5 s later one user's replica held another's token. Nobody had run `levada apply`, and `levada status` said that all was well.

The cause was the default: a table synced every column that was not excluded. Earlier leaks had the same cause, and each had added a list to the table's note: the excluded columns that were renamed, the columns that were cleared when an excluded one vanished, the excluded names that were dropped, and the unlisted names that were dropped. None could cover a name that Levada had never seen.

## The design

The note says which columns are admitted. One SQL function, `levada.admit`, makes that from the last note, the configuration and the catalog. `levada apply`, `levada generate` and `levada columns` call the same function, so checks and types agree with the stream. They used to ignore the note.

- A name under `columns` or `exclude` stands for a column, and follows that column through renames. A column that neither list covers waits.
- A table without `columns` gets the columns that it has when it is first configured, and no later one. The table `levada.shelved` keeps that while the table is out of the configuration.
- `levada columns sync` and `never` write a whole list into the file. So the decision travels with the app to its other databases, and applying a file again decides nothing.
- `sync_new_columns` gives a table the former default. One flag, that the table has ever had a hidden column, keeps a replaced table from bringing such a column back.

## Options

| option | outcome |
|---|---|
| Only have `init` write `columns`. | Not built. Every existing file would leak as before. |
| Hold a new column until the next apply. | Not built. A lone node and `levada dev` apply by themselves, and so does every deploy. |
| Keep the decision only in Postgres. | Not built. A fresh production database would not know it. |
| Go by listed names alone. | Not built. A rename would stop a column's sync, and a swap of two names would send a secret. |
| Never let a waiting column take a listed name. | Not built. Add, copy, drop and rename is the usual way to change a type, and the file would have nothing left to say. So a listed name is free again once its column is dropped. An excluded column cannot take it. |
| Accept a listed name that Postgres lacks, so that a file may precede its migration. | Not built. A misspelling would pass, and rules on that column could not be checked. |

## Wrong guesses

- **That all the negative lists could go.** A family's column that is renamed stays admitted, but its rule goes by name, so `strayed` remains. And the last release's tailers take turns with ours during an upgrade, so the note still gives them the columns that are not admitted, as `renamed`.
- **That following a listed column through a rename is harmless.** Rename `salary` to `old`, add `salary`, and later change the family's list: `old` would be admitted and unguarded, where a list of names used to stop it. Such a column now loses its admission when its family lets go of it.
- **That the code would shrink.** The first commit added 680 lines and deleted 160, without tests and documents. Of those, 239 are the command that edits the file. The SQL gained 129 lines and lost 62.

## The cost

A new column takes one command and an apply. It is then always backfilled, even with a constant default, because the nodes have passed over its changes meanwhile. That time was not measured.

A file without lists still syncs every column of a database that has no record of the table.

## How it was checked

The black-box scene `columns` adds pairs of columns to three tables, names one of each pair, and swaps their names, while nodes, tailers and Postgres fail. It held under 15 faults. With `sync_new_columns` planted on one table, it reported the unnamed column 5,630 times.
