# The demo's smaller faults

**Found by.** An independent tester of the demo.

| how it showed | cause | fix |
|---|---|---|
| Offline, the dashboard had 86 for a month with 704, and was only paler. | A partial answer had no words. | It says that it counts only what is on this device. |
| A rejected change named neither its issue nor the other value. | Only the write was shown. | It links to the issue as it is now. |
| The admin page showed 6 of one user's 14 rejected writes. | A node keeps five kinds for each user, and forgot the counts of the rest. | A kind that takes another's place carries its count, as "of other kinds". |
| Offline changes of labels and watches had no mark. | Only rows with an `id` could have one. | Any row can. |
| On a phone, a rejected write left no sign, and the search was off the edge. | The list is in the closed sidebar, and the toolbar scrolled. | A badge opens the sidebar, and the toolbar wraps. |
| Search missed a bare number, and took a wrong prefix. | The prefix was required, and not read. | The issue is looked up, and its prefix compared. |
| "Is typing" stayed with a draft, and a sent draft stayed in another tab. | Both went by the tab's own text. | Typing ends 5 s after the last key, and tabs follow the stored draft. |
| "Failed to fetch" reached the user, and "Switch user" was short without a reason. | No failure of the backend was put into words. | Both now say what is wrong. |

**Tests.** examples/tallyboard/app/test/everyday.test.ts, and `TestAFloodIsBoundedAndHidesNoOtherUser`.

**Cost.** A search for a number opens one more query.
