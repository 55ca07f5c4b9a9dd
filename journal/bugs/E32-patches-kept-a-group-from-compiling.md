# E32. Patches kept a group from ever compiling a query

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** By reading, and then in `TestAGroupThatHasNewsAtEveryTurnStillCompiles`. A group's turn went to its patch if one was due. On an overloaded node turns are seconds apart, so an active client had a patch due at each,
and its new queries stayed uncompiled until they were refused.

**Fix.** Once patches have kept a group from compiling for a second, its next turn compiles. Only the end of a grace period still comes first.

**Cost.** That group's patch waits for one more turn.
