# E6. Rows that had left an idle device stayed charged

**Found by.** The review of b9051ec.

**How it showed.** A laptop's rows were all deleted. An hour later the user's phone was refused as `over_budget`.

**Cause.** A group's bytes were counted only when queries came or went, or at each 16th patch.

**Fix.** They are now exact after every patch ([E4](E4-unread-patches-counted-against-nothing.md)).

**Tests.** `TestAnIdleDeviceIsNotChargedForRowsThatLeft`.

**Cost.** See E4.

**What that broke.** Since every patch is now counted, a commit that moved many rows from one tab's query to another's had the second refused for good if its patch came first, although the user was within the budget at every version.
A group that would take its user over the limit now waits, for up to 2 s, while another of that user's groups has news that it has not been sent (`TestRowsThatMoveBetweenAUsersClientsCountOnce`).
A device that is further behind than that still holds its rows, and they count.
