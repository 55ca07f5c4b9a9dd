# W2. An outage with status 500 cost the writes that were under way

**Found by.** The review of b9051ec.

**How it showed.** The backend began to answer 500 to everything just after it had answered one write. A write that was under way was rejected 30 s later.

**Cause.** One answer to anybody counted as proof that the backend was well. The probe had mended the first case, but an outage that let one request through now and then still took every waiting write.

**Fix.** Each failure needs a probe that passes, and one that fails starts the count again. Other writes only shorten the wait, and only those that began after this write first failed. See [W1](W1-mutator-given-up-for-a-lock.md).

**Test.** `TestAnOutageThatLetsSomeWritesThroughCostsNoneOfTheOthers`.

**Cost.** From its fourth failure, each retry of a write brings a probe, also on a busy node. A backend that answers the probe with an error, against the contract, never has a write given up.
