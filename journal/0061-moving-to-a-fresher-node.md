# Moving to a fresher node without a stampede

The protocol first said: while your node's `behind_ms` is over 2,000, ask another for `/ready`, and move if it is 2,000 ms
less behind. That keeps everybody in place *during* a stall of Postgres. Thinking through its *end* shows a hole.
The client's own figure is from the last beat, up to 3 s old; the rival's is new. Every node has just caught up, so for
those seconds every client that asks sees 8,000 against 0, and moves. A busy node that has caught up sends patches and
no beats, so nothing would correct the old figure either.

My first answer was to remember the rival's figure, and decide at the own node's next beat, by the lesser of the two
beats around it. `TestClientMovesOnlyToAFresherNode` ends a stall at 87 different moments, and that rule passed. It was
still wrong, as the whole system showed (053): with two stalls in a row, a client held a beat from the first, an answer
from the lull and a beat from the second. Since 82bbdd1 nodes are compared by *when* each last had news, and only by a
beat that comes a second or more after the answer. Leaving a node that is really behind takes a beat or two longer.

Silence is measured from the last byte, not the last frame. Otherwise a first patch that takes over 4.8 s on a slow
network would look like a frozen node, on every node, for ever.
