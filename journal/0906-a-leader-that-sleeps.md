# 906. A leader that sleeps

## The problem

When a whole Chromium froze the tab that had the socket, the tab in view got no rows and saved no write for the 40 s that we watched. It should have taken over after 8 s.
Our test paused the leader in the debugger, and only outside a transaction, so it had never seen this.

The design had three gaps. A leader proved that it was awake by answering a message, which says nothing of its socket or its storage. It began a transaction on each such message, and a transaction
that its page cannot finish holds up every tab. And a frozen follower stayed in the line for the lock. We closed all three, and did not measure which of them Chromium had hit.

## The design

| how a tab stops | what happens |
|---|---|
| With a warning: `freeze`, or `pagehide` into the back/forward cache | It gives up the lock and its place in the line, and aborts its transactions. Those run again when it wakes. |
| For good: closed, crashed, discarded | The browser frees its locks, as before. |
| With no warning: busy, or in a debugger | A leader answers only after it has finished a trade with storage. After three asks without an answer, a tab in view steals the lock. |
| The same, inside a transaction | A transaction that has waited 15 s for its turn fails, and [the rules for failed storage](0905-a-queue-has-one-home.md) apply. |

Safety does not rest on any of those times. Storage accepts only the commit that follows the last one, and a leader that finds another's commit after its own stands back, without waiting to hear from the lock.

## What lost

- A wait for each transaction took 49 s in the last case's test, since leaving storage takes several. Now the first wait in vain makes the others fail at once, until the database is free: 24 s.
- Transactions that never need their page, with all requests and `commit()` in one task, would end the last case. They need a guard that IndexedDB checks by itself, which tabs of the last release would not keep up. We did not build that.

## The cost

In the last case a tab with no queue stays in memory until it is reloaded, and one with a queue waits for the browser. Another tab's transaction that really takes 15 s has the same effect.
The test of the back/forward cache sends that cache's events itself, and no test uses Safari.
