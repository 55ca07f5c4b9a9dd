# S11. Blocked sockets held every turn to load

**Found by.** The review of b9051ec.

**How it showed.** One account had costly searches waiting, and 33 sockets read nothing. An honest user's first load of an empty list then took 10 to 12 s, until those sockets timed out.

**Cause.** A group keeps its turn until its first patch, and a blocked socket is sent none. It costs no work, so its user never got into debt, which would have ended the turn. The gateway ends a long turn only while the engine has
little to open, and the searches made it look busy. One user could have all 32 turns.

**Fix.** A turn ends as soon as the socket is what a group waits for (`awaitSocket` in internal/hub, where two other waits did so already). One user has at most four turns at once.

**Tests.** `TestAnArrivalWhoseSocketIsBlockedKeepsNoTurn`, `TestOneUserHasOnlyAFewTurnsAtOnce`, and `TestBlockedSocketsKeepNoTurnToLoad` with a real node.

**Cost.** A user's fifth device waits until one of the first four has been loaded, or has given up its turn.
