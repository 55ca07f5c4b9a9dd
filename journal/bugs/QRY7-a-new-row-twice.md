# QRY7. A new row was shown twice in a list that is ordered by a total

**Found by.** An independent tester of queries.

**How it showed.** Until its write was saved, TypeScript listed `1, 2, 3, 3`.

**Cause.** Working out a total takes the guesses back for a moment, which moves rows within the table that the list was walking.

**Fix.** Each walk that can reach a total goes over a copy.

**What failed.** An overlay, as the Go client has, would move nothing. It would change every index of the replica, for two walks.

**Tests.** testdata/overlaps.json, which both clients run.

**Cost.** A copy of the candidates for each refill of such a list, which reads them all anyway.
