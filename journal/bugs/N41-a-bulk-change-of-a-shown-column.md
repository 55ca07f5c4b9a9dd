# N41. A bulk change of a column that lists show holds their clients (open)

**Found by.** The first runs of Earshot, where clients waited 4 s. It was not among the known issues.

**How it shows.** A job changes 20,000 episodes, and the counter is in the family that feeds show. With 3,000 clients on one core, other commits took up to 2.3 s to arrive. No answer was wrong.

**Cause.** As those first runs found, each follower's view of a show's latest episode hears of all ten changed episodes of that show. A client gets no later commit until its views have taken them.

**Why it is open.** It is work, and not a wait. It takes routes with a range for relations, which we did not build.

**What failed.** We tried to show it on the hub's simulated core, with 5,000 clients and 20,000 changed rows. That took only 60 simulated ms.

**Test.** `lab/known/n41.sh`, which is expected to fail.

**Measured again.** Since [2940](../2940-the-order-of-a-burst.md), a view looks only for its own rows among such updates, so the cause above is gone. In four runs, other commits took at most 768, 592, 912 and 920 ms, and so the test passed. Clients that the job does not touch waited 313 to 430 ms.
The job itself reached its last client after 1.1 to 1.2 s. On the node's one core, each job takes about 0.2 s to apply, 0.17 to match, 0.35 to swap rows into views, and the rest for patches and sending. No part is a third, and all of it is for rows that clients show.
It stays open, since a slower core or a larger job passes the second.
