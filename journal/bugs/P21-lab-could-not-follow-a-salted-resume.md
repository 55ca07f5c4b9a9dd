# P21. The lab could not follow a full client through a resume by content

**Found by.** A run of the project's own tests.

**How it showed.** `TestTallyboardThroughFaultsOfNodesAndPostgres` reported that the Go client had applied patches that did not fit. The client was right.

**Cause.** The lab keeps its own account of each client's rows, with plain fingerprints. Since clients salt theirs, it read the bitmap of kept rows by the wrong places.

**Fix.** For a full client it also keeps the rows' bytes, and takes the salt from the content that the client sent. It checks the digest as before.

**Test.** That test.

**Cost.** The load process keeps a second copy of each full client's rows.
