# FC1. A value that the app spelled out was not sent

**Found by.** An independent tester of the fix for N2, before any release had it.

**How it showed.** An update was reported saved without a field that it had, if a pending row showed that value as its default.

**Cause.** That fix took such a field of a whole row for one that the app had not set.

**Fix.** It was undone, and [N2](N2-an-offline-row-saved-a-former-default.md) was fixed in another way.

**Tests.** "a value that the app spells out is saved, though a pending row shows it as its default" in packages/client/test/changed-defaults.test.ts.

**Cost.** None.
