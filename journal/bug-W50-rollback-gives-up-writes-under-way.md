# W50. The end of a bad deployment cost the writes that were under way

**How it showed.** A deployment made every mutator fail or time out, and the writes waited, as they do for 10 minutes. It was rolled back, and one write went through. Each write whose attempt at the old deployment
failed after that was given up at once, although its next attempt would have been saved. With attempts that time out after 20 s, that is nearly every waiting write.

**Cause.** Another write's success cut the wait from 10 minutes to 30 s, and the failures from the time when all writes failed counted towards those 30 s.

**Fix.** The count starts again when the node first learns that another write has gone through. The same holds for row operations and a trigger that fails them all.

**Test.** `TestAWriteThatIsUnderWayWhenABadDeploymentEndsIsNotGivenUp`. The bug could also make `TestMutatorsThatAllTimeOutWaitLongerThanOneThatDoes` fail by chance.

**Cost.** On a quiet node, a hopeless write is given up 30 s after another write has gone through, and no longer at once.
