# E4. Patches that waited for a socket counted against nothing

**Found by.** The review of b9051ec.

**How it showed.** One user asked for the same 20 MiB on 100 sockets, read none of it, and made the node grow by 3 GiB.

**Cause.** Closing a query gave its bytes back while its patch still lay in the socket. And a complete query that grew, by a commit or a new token, was counted only at each 16th patch.

**Fix.** The gateway counts each user's unwritten patches, also those that wait to be verified. While they are over `user_mib`, that user's groups with over 64 KiB of rows get no patch, and give up their turn to load. And the audit before a patch now counts each query whose views have changed, so the charge is always exact.

**Tests.** `TestAPatchCountsAgainstItsUserUntilItIsWrittenOrGivenUp`, `TestAUserWhoHasNotReadItsPatchesGetsNoMoreAndKeepsNoTurn` and `TestRowsThatACompleteQueryGainsAreCountedBeforeTheyAreSent`.

**Cost.** Each patch looks up the queries whose views have changed. A query that grows past the budget is refused at once, and not some patches later. The bound is for each user, and [E31](E31-many-accounts-filled-memory-with-patches.md) adds one for the node.

The gateway's test and the hub's each had one end of the count, so `TestTheGatewaysCountOfUnreadPatchesThrottlesAGroup` covers the way between them. On a real node, the three attacks now make it grow by 280 to 410 MiB.
