# ADM9. After a restore, a native write on a lost row reached another row

**Found by.** An independent tester of restores.

**How it showed.** A Dart app wrote a comment on an invoice that it still showed, in the frame in which it resynced. The comment was saved on the invoice that had taken the lost one's id.

**Cause.** A write's basis was the last patch that the core had applied, which the app had yet to get.

**Fix.** While the app has rows that have changed since, a write also has the basis of its last result ([3120](../3120-a-condition-names-what-it-was-made-on.md)).

**Tests.** `TestAWriteOnLostRowsThatTheAppStillHasIsHeld`.

**Cost.** After a restore, a Go program that leaves a query open and reads no further result has its writes held until it does.
