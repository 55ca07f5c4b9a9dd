# 1242. A key that collided hid a new template

**The problem.** One of 1,000 new seeds of `TestRandomLags` left a row out of a replica. It also failed at `ee0da3d7`, and passes with real hashes: the case has only two different ones.

Since [1121](1121-why-a-bystander-waited.md), a template is added by the first view that has a key under it. A tick that was staged before that was matched without it, so the view looks through such ticks for its new keys.
Here the one new key was equal to a key of another template, which the view had already. So it saw nothing new, and did not look.

On a node, that takes two equal 64-bit hashes in one view. But no answer is meant to depend on hashes being different.

**The mend.** A view remembers which templates it has used, in a few bytes. When it uses a further one, it looks for all its keys.
Giving each template its own range of keys would have taken no memory, but would have made the random cases blind to such collisions.
