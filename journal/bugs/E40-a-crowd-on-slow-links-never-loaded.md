# E40. A crowd on slow links never loaded, and one user could have others closed

**Found by.** A tester of an earlier fix.

**How it showed.** Both came with the fix for [E31](E31-many-accounts-filled-memory-with-patches.md). 40 clients each needed ten seconds to read a patch, and the node had room for the patches of ten. None had its patch after two minutes.
And a user who spread two thirds of the room over many new sockets had other users' sockets closed, although those were being read.

**Cause.** A full node closed the sockets with the most bytes times seconds. In a crowd those are the nearest to their end, and they come back to begin again. The measure also went by socket, and not by user.

**Fix.** Half of the room is kept for the oldest patches that are being read, so a crowd is got through in turn. The other sockets are closed by their age times all that their user holds.
While some user holds over a quarter of the room, no socket of another user is closed if it is being read (`gateway/unsent.go`).

| lost | why |
|---|---|
| Close the newest first | Accounts that read very slowly would keep the room for good. |
| Close only sockets that are not being read | The same, and a crowd that does read would have no bound. |

**Tests.** `TestACrowdOnSlowLinksIsGotThroughThoughItsPatchesDoNotFit` and `TestOneUserCannotHaveOthersClosedForItsUnreadPatches`.

**Cost.** Many accounts that read slowly can take the half that is kept. Others then fare as they did under E31, in half of the room.
