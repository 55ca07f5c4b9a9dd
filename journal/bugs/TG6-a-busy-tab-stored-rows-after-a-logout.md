# TG6. A busy tab of another name stored rows after a logout

**Found by.** An independent tester of the fixes to devices. It is a sibling of TE5.

**How it showed.** That tab had a long task, and a patch waited for it. It stored the patch's rows after the logout had deleted the others.

**Cause.** The logout deletes another name's rows once, and does not wait for its tabs.

**Fix.** A client that another name's logout ends deletes its stored rows as it closes.

**Test.** "leaves no row that another name's tab stores before it ends" in packages/client/test/logout-tabs.test.ts.

**Cost.** One more transaction. Those rows are on the device until the busy tab has ended its client, which can be after `logout()` has resolved.
