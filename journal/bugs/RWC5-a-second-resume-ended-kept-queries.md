# RWC5. A second `levada resume` ended the kept queries

**Found by.** An independent tester of restores.

**How it showed.** The command ran twice before any node was back. Older apps were then refused before their date.

**Cause.** A node puts its list back only if no other apply has come since the resume ([3301](../3301-resume-asks-what-it-cannot-know.md)), and the second run counted as one.

**Fix.** While no node has been heard, a further resume keeps the first one's question open.

**Tests.** `TestAKeptQueryOutlastsASecondResumeBeforeAnyNodeIsBack`.

**Cost.** None.
