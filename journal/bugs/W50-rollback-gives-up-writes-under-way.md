# W50. The end of a bad deployment cost the writes that were under way

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A deployment made every mutator fail or time out, and the writes waited, as they do for 10 minutes. It was rolled back, and one write went through. Each write whose attempt at the old deployment
failed after that was given up at once, although its next attempt would have been saved. With attempts that time out after 20 s, that is nearly every waiting write.

**Cause.** Another write's success cut the wait from 10 minutes to 30 s, and the failures from the time when all writes failed counted towards those 30 s.

**Fix.** Only the failures since another write went through count towards the 30 s. The same holds for row operations and a trigger that fails them all.

The start of a bad deployment had the same flaw: one last success on the old deployment cost every write that had failed by then. So if several writes fail and none has gone through for 15 s, that count starts again.
The 10 minutes run on regardless.

**Test.** `TestAWriteThatIsUnderWayWhenABadDeploymentEndsIsNotGivenUp` and `TestOneWriteThatGoesThroughDoesNotMakeABadDeploymentTheFaultOfAllOthers`. The bug could also make `TestMutatorsThatAllTimeOutWaitLongerThanOneThatDoes` fail by chance.

**Cost.** On a quiet node, a hopeless write is given up 30 s after another write has gone through, and no longer at once. Several hopeless writes on such a node may wait the 10 minutes.

**What is left.** A backend that passes its probes and fails nearly every write, but saves one every few seconds, has the others given up.
