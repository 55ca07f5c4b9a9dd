# CORE4. A node stopped for minutes when shared views passed its memory

**Found by.** An independent tester of histories.

**How it showed.** 3,000 users shared five leaderboards, which an import took past `node_mib`. A bystander was 93 s behind, and no leaderboard was left.

**Cause.** Each turn of a loop under the lock counted all subscribers, and refused one. That freed nothing, since the view lived on, and the next turn chose another view.

**Fix.** One pass takes from all users who hold at least three quarters of what the heaviest does, until a 64th of the memory is free. When one of them loses a shared view, the others among them lose the same view. Lighter users keep it, so nobody can end a popular view by filling the node.

**Tests.** `TestAFullNodeEndsSomeSharedViewsWholeAndKeepsTheOthers`, `TestAUserWhoFillsTheNodeTakesNoSharedViewFromLighterOnes`.

**Cost.** A few more of the heaviest users lose a query at once. To end the view for all its subscribers would be simpler, and would give an attacker that lever.
