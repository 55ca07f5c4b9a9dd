# RVD6. A role that a mutator took could hide a ban from the last look

**Found by.** An independent tester of the fixes to writes.

**How it showed.** A mutator made its change as the user, and then ran `SET LOCAL ROLE authenticated`. The write waited for want of the schema `levada`. With that granted, row-level security hid a new ban, and the write was saved.

**Cause.** The last look ran in whatever role the mutator had left, and only an operation tests its role for row-level security.

**Fix.** The look has the role of the first operation. Deferred triggers keep the role in which the mutator commits.

**Tests.** packages/server/test/revocations.test.ts.

**Cost.** Under a rule with a subquery, a mutator that runs SQL before its first operation takes one more round trip.
