# N41. A bulk change of a column that lists show holds their clients (open)

**Found by.** The first runs of Earshot, where clients waited 4 s. It was not among the known issues.

**How it shows.** A job changes 20,000 episodes, and the counter is in the family that feeds show. With 3,000 clients on one core, other commits took up to 2.3 s to arrive. No answer was wrong.

**Cause.** As those first runs found, each follower's view of a show's latest episode hears of all ten changed episodes of that show. A client gets no later commit until its views have taken them.

**Why it is open.** It is work, and not a wait. It takes routes with a range for relations, which we did not build.

**What failed.** We tried to show it on the hub's simulated core, with 5,000 clients and 20,000 changed rows. That took only 60 simulated ms.

**Test.** `lab/known/n41.sh`, which is expected to fail.
