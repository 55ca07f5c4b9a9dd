# 2600. A lost id is asked about again

## The problem

A client puts a row's real id into later writes that use its temporary id. A restore can lose the row, and give that id to another. The two clients guarded against this differently, and each had a hole.

| client | rule | hole |
|---|---|---|
| Go | The write carries the basis of the patch that brought the id ([2060](2060-the-go-client-keeps-what-postgres-holds.md)). | Restore the rows of a table and of the ledger, without the fence and without `levada pause`. A queued edit then reached a stranger's row. So did a retry after any restore, since it dropped that basis. |
| TypeScript | The same, and it forgot a real id for good once the ledger did not vouch for it ([2070](2070-one-list-of-kept-writes-for-all-tabs.md)). | After an undone restore, or once the ledger had collected the client's row, a write to a row that was there was rejected. |

## Options

| option | verdict |
|---|---|
| Only the basis | It is exact for every restore that follows the procedure, as the model shows. We hoped to prove that the ledger cannot go back without the fence, but `pg_dump --data-only -t book -t levada.ledger` does it. The client is then told of the loss, and would knowingly send a lost id. |
| Only the ledger | It has nothing to say once it has collected a client's row, so it rejects good writes. It can also stay while the tables go back. |
| Check the insert in the write's own transaction | It changes every mutator's ticket, and costs each such write a lookup, for what a welcome already says. |
| **The basis, and the ledger's latest word** | Chosen, for both clients. |

## The rule

A write, and each retry of it, carries the basis of every real id that it was given. An id is *lost* while the ledger was last heard to be short of its insert, and no write gets it then.
The client keeps a lost id, and each hello asks again. A ledger that has no row for the client says nothing, so the basis decides alone.

The mistake had been to treat what a ledger said as final, although a restore can be undone like anything else.

`lab/restoremodel` has both halves, with a history for each that fails without it. The unpaused restore is not in the model, since there a write by an id that the app has *read* can still reach another row, as the manual says.

## The price

After a partial restore, the Go client can no longer retry a write by a saved row's temporary id, even if that row has survived. The app makes a new write from its contents, as in TypeScript.
