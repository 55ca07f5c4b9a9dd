# Moving to a fresher node without a stampede

The protocol first said: while your node's `behind_ms` is over 2,000, ask another for `/ready`, and move if it is 2,000 ms
less behind. That keeps everybody in place *during* a stall of Postgres. Writing the test showed the hole at its *end*.
The client's own figure is from the last beat, up to 3 s old; the rival's is new. Every node has just caught up, so for
those seconds every client that asks sees 8,000 against 0, and moves. A busy node that has caught up sends patches and
no beats, so nothing would correct the old figure either.

Adding the beat's age to it makes this worse. Forgetting it after one beat's time only shortens the window. So the
client remembers the rival's answer, and decides at its own node's next beat, by the lesser of the two beats around
that answer. If that beat never comes, the node has caught up. Leaving a node that is really behind takes up to one beat
longer. `TestClientMovesOnlyToAFresherNode` ends a stall at 87 different moments, and no client moves.

Silence is measured from the last byte, not the last frame. Otherwise a first patch that takes over 4.8 s on a slow
network would look like a frozen node, on every node, for ever.
