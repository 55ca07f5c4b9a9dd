# E5. A full node evicted all who shared a view

**Found by.** The review of b9051ec.

**How it showed.** When the memory for views was full, 200 users who shared one list all lost it, and the ten who had filled the node lost nothing.

**Cause.** A view's size is charged to its first subscriber. Ending that user's query freed nothing, and moved the charge to the next.

**Fix.** When the node is full, the victim is chosen by burden: the user's charge, in which each view counts only as its size divided by its different users. Subscribing to a view many times therefore hides nothing.

**Tests.** `TestAFullNodeEvictsFewUsers`.

**Cost.** Choosing a victim looks at the subscribers of the views of those users who could be it.
