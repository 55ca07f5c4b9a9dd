# E14. One user's costly queries stalled the views that it shared

**Found by.** The review of b9051ec.

**How it showed.** One write gave a user 40 costly repairs, and changed a list that a second user shared. The second got no patch for 32 s.

**Cause.** A shared view's task is queued on one subscriber's account. That was chosen before the same tick put the account in debt, and never again.

**Fix.** Every 10 ms, the registry moves each waiting task of a shared view to a subscriber who owes less (`registry/payers.go`). The second user now waits for 0.1 s.

**Tests.** `TestASharedViewDoesNotWaitForTheDebtsOfOneSubscriber`.

**Cost.** A pass over the shared views that have a task, which is spaced to take at most about a hundredth of a core.
