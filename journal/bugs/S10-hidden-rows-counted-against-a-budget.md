# S10. Hidden rows counted against a budget

**Found by.** The review of b9051ec.

**How it showed.** One commit took a user out of a team, and added rows to that team. The user's query, whose answer did not change, was refused for good as `over_budget` in 59 of 60 tries.

**Cause.** The view was repaired under the user's former access, and outgrew its budget. If the group had its turn before the gate had taken in the same tick, it refused the query with the view's error.

**Fix.** A subscription whose view is over budget now waits until its gates have reached that tick (`subscription.awaitsChoice`). This was done before the test was adopted.

**Test.** `TestHiddenRowsRefuseNoQuery` tries it twenty times. It failed at b9051ec.

**Cost.** None that was measured.
