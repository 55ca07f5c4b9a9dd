# E6. Rows that had left an idle device stayed charged

**How it showed.** A laptop's rows were all deleted. An hour later the user's phone was refused as `over_budget`.

**Cause.** A group's bytes were counted only when queries came or went, or at each 16th patch.

**Fix.** They are now exact after every patch ([E4](bug-E4-unread-patches-counted-against-nothing.md)).

**Tests.** `TestAnIdleDeviceIsNotChargedForRowsThatLeft`.

**Cost.** See E4.
