# C21. The queries of the visit before took the budget

**Found by.** The review of b9051ec.

**How it showed.** A device that had had 300 queries open opened 800 others after a reload, and 56 were refused for good.

**Cause.** The hello listed the inherited queries first, and a node refuses the last ones.

**Fix.** Inherited queries come last. A query that is refused as `over_budget` in a hello that had some is opened once more, after those have been
closed.

**Test.** packages/client/test/reload.test.ts.

**Cost.** None that we know of.
