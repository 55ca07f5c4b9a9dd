# N29. A compressed patch's length told a secret

**Found by.** An independent tester of the project's records, and the one who listed the promises (contradiction D6).

**How it showed.** Under default settings, a patch was shorter when a text that another user had written matched a secret in the same patch. Whoever writes such texts and watches the reader's network can test guesses, also through TLS.

**Cause.** [Compression](../0554-compressing-large-patches.md) was on by default, with a note in the security checklist.

**Fix.** It is off unless a node is given `--no-compression=false`. The flag keeps its name, so that no deployment that passes it breaks.

**Test.** `TestAPatchsLengthTellsNothingOfWhatItsRowsHaveInCommon`. The TypeScript client's tests and the black-box check turn compression on.

**Cost.** By the table of entry 554, a first load of 96 KB or 387 KB is 2.2 or 2.3 times as long on the wire. Patches under 40 KiB were never compressed.

**What was rejected.** Compressing each row alone still mixes one row's columns, and gained only 3% on the largest load. Padding only raises the number of guesses.

**The rest of that row.** The token's header, the admin port and a cluster's own links are as private as the proxy and the network that the operator gives them, as Postgres's own port is. The names of synced tables are in every app's bundle. The checklist has each.
