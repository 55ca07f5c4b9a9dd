# HIS4. A write by HTTP that could never succeed was never given up

**Found by.** An independent tester of histories.

**How it showed.** A write's trigger took over 15 s. Every repeat got 504, and kept a connection of Postgres busy.

**Cause.** To give a write up takes 45 s, and a request waits for 25. The count of failures was kept by client, and each repeat had a new one.

**Fix.** The write runs on without its request, and the count of a write with a key is kept under that key. The second request now gets `gave_up` ([3182](../3182-a-write-is-its-key.md)).

**Tests.** internal/httpapi/flight_test.go, `TestAWriteWithAKeyKeepsItsFailuresUnderAnotherClient`.

**Cost.** A write may be saved up to a minute after its caller has left, as its answer 504 had said.
