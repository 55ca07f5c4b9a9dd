# 1500. A backup lists its computed keys

Replaced by [2000](2000-a-fence-before-each-delivery.md).

**The problem.** [A backup knows its highest ids](1420-a-backup-knows-its-ids.md). For a key such as `INV-2027-15`, Levada looked for the sequence's value among the digits, and sampled 200 rows to tell it from a year.
Each repair of that guess broke another form of key ([FG4](bugs/FG4-a-keys-year-was-taken-for-a-lost-id.md), [FG6](bugs/FG6-a-computed-text-key-was-given-again.md), [FL2](bugs/FL2-old-keys-hid-the-place-of-the-id.md), [RS1](bugs/RS1-a-scrambled-key-was-given-again.md)).

**The decision.** `levada.computed_key` has every such key, with the latest cut at the time when it was noted. A write from beyond a cut may name only a key from before it.

- The catalog says which columns are computed: a default that is more than `nextval` and casts, a function of the app, or a trigger that may draw an integer key from a sequence. So a counter table behind a default is covered too.
- The tailer notes the primary keys that it delivers, before it confirms them to the slot. A killed tailer therefore leaves no hole.
- A column is read in the background when it is new, after a new slot or a `TRUNCATE`, and after more than 20,000 keys at once. A plain restart reads nothing.
- No stream shows an unsynced table, or the old value of a column outside the key. Those are read again when Postgres's counts or their sequence move, after a pause of a hundred times the last scan.
- Where the list was not exact at a cut, a row that is older than the cut passes too.
- A queue's own insert notes its key for that user, so its later writes reach the row. For a mutator, its locks must show that Postgres has not computed that key.
- The first write from beyond a cut tries a function's default twice, and rolls that back. If it uses no table and no sequence, its keys cannot repeat, and none is doubted.
- A mutator's texts and numbers are all taken for keys.

**Turned down.** None of these was built.

| option | why not |
|---|---|
| List the keys only once a cut has lost something | A base backup has no slot. If the app runs before Levada, nothing then tells its updates from its inserts, which is [TP1](bugs/TP1-an-update-made-kept-rows-count-as-lost.md). |
| Judge unsynced tables by age alone | A table of users is updated at each sign-in, just before the queue arrives. |
| Fill the list in one transaction | For millions of rows, it holds the slot back by gigabytes. |

**Cost.** About 120 bytes for each key, and a write for each insert and delete. A deleted key stays for a week. Random keys pay that too if the app's own function makes them. The tailer takes one more connection.
In single runs on a busy machine, a first read of 2 million keys took about 40 s.

**What it does not see.** Other keys that a trigger makes, and a function in the default of part of a key ([RS4](bugs/RS4-a-key-that-a-trigger-makes.md)). A mutator that builds a key from its argument ([RS3](bugs/RS3-a-mutator-builds-a-lost-key.md)).

**Refused in doubt.** A later write to a row that a queued mutator made in a table whose keys can repeat, if the key was none of its arguments or Postgres may have computed it. Likewise another user's queued write to a row that a queue has made there. A write to an updated row that the backup had yet to list is refused too, which is a bug ([RS5](bugs/RS5-a-key-that-was-not-yet-listed.md)).

**Wrong guesses.** The first version watched every near key, took every trigger for a maker of keys, followed parts of keys by the stream, and trusted any key among a mutator's arguments. A tester broke all four ([FM1](bugs/FM1-a-small-number-was-near-thousands-of-keys.md), [FM2](bugs/FM2-a-timestamp-trigger-made-keys-doubted.md), [FM3](bugs/FM3-a-shared-value-counted-as-gone.md), [FM4](bugs/FM4-a-computed-key-passed-for-a-chosen-one.md)).
