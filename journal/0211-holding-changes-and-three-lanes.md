# Holding changes, and three lanes

Replaced by [1011](1011-one-pacer.md), as to holding changes.

**Problem.** With the hot row left out, the p99 was 450 ms. Two things made it. On a crowded link the gap between a client's
patches grew to 125 ms and more, also for the answer to an open or a write. And after 400 ms of a burst nothing could pass it.

**A hold instead of a gap** (`701ea47`). A gap sends the first change at once and makes the next wait. A hold makes the first wait,
and takes along all that follow. For the same longest wait, a hold needs fewer frames: with 200 ms, by calculation, 15% fewer
for a client with one change a second, and 30% with five. The price is the median, which is not what we are judged by.

- There is no hold while a node uses under a quarter of its link. It grows to 80 ms at 45%.
- It doubles while a burst is being sent, which is when frames are scarce. So the burst gets the link, and ordinary changes
  are late by a known amount, not by the length of the burst.
- An answer is never held, and neither is a burst: the link would stand idle meanwhile.
- A burst goes to quiet clients first. The busy ones mostly get another patch before their turn, and both leave in one write.

Holds of 110 and 120 ms saved 2 to 10% of the frames against 80, added 12 ms to the median, and did nothing for the p99 that
we could see. We did not measure the four rules apart.

**Lanes.** The group now says which patches are a burst; before, the outbox guessed it from its own length. Beats and `stored` have
a third lane. A frame in the two slow lanes is due 600 ms after it came, and the senders take whatever is due first.

**Beats.** We looked for a way for a client to learn of a dead node with far fewer of them, and found none. Silence can only
be told from quiet by a packet that was due. A ping from the client costs three packets instead of two, and a browser cannot
see TCP's own. Another node could tell it, but only over a second socket for each client, which needs beats too.

What hurt was their timing, not their number. A burst resets everybody's silence at once, so it has an echo of beats. With a beat of 2.5 s
and a hot row every 5 s, the second echo fell just before the next burst. Beats now yield to patches, so an echo uses only
time that the link has free. The default is 3 s, which clients already assumed before a welcome; a dead node is noticed
within 4.8 s. Beats are an eighth of all frames.
