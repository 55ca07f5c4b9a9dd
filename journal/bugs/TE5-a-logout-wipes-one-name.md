# TE5. A logout left the user's data under another `name`

**Found by.** An independent tester of the clients and connectors.

**How it showed.** An app gave each organisation its own `name`, as the manual advises. After a logout in one, the other's tab went on syncing, and its rows stayed on the device.

**Cause.** A name has its own database, and a logout ends one. The advice did not say so.

**Fix.** None. The manual now says how to log out of each name.

**Why not in the code.** `name` also keeps several apps on one origin apart, whose users can have the same id. A logout of every name would destroy another app's unsaved writes, and the client cannot tell the two uses apart.
An app could say which it means only by a new option. So the bug stays open, and packages/client/test/te5.known.ts shows it.
