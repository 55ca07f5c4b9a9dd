# OVL1. Past its capacity, a node loaded a quarter as many clients

**Found by.** An independent tester of overload.

**How it showed.** Offered 2,400 arrivals a second, a node that could load 360 loaded 90.

**Cause.** It closed waiting dials after a second, made handshakes before loads, and refused clients after their handshakes. Each came back at once.

**Fix.** Dials wait at a door before anything is spent on them, and whoever is through keeps its place ([3361](../3361-a-door-before-the-handshake.md)).

**What failed.** Clients' races doubled the dials, until the files ran out.

**Tests.** `TestInAStormANodeLoadsAsManyAsEverAndAnswersItsProbes`, `TestOneNetworkCannotFillTheLine`, `TestNoDialThatWaitsForItsHandshakeIsClosedToMakeRoom`, `TestDialsAreNotRacedOnceEveryAddressHasBeenSlow`, and the lab's fault `storm`.

**Cost.** Each waiting dial takes a file, and the door takes 7% of a core in such a storm.
