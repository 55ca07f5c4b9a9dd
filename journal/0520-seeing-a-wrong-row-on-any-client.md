# Seeing a wrong row on any client

**Problem.** A large run has a few full clients, whose histories are compared with SQL, and many thin ones, which keep only keys and hashes. An outside trial planted two
bugs in the server, and the lab said "No answer was wrong" of both.

- One kept the hot row stale for a quarter of the clients. The full clients were every k-th, and Tallyboard withholds the hot row from every fourth client. So when k was a multiple of four, no full client had that row.
- The other never sent new comments to 1% of the clients. A thin client checks each patch's digest, but a node that forgets a row also leaves it out of the digest.

## What we did

**Full clients are drawn at random** (778caa0). Any even spread can fall in step with a workload's own pattern.

**Spot checks** (778caa0). Any client may be drawn to hand the checker its queries, and the key and hash of each row. The checker asks SQL which rows those queries need at that version, and hashes them itself.
The other ways to see a missing row were weighed only on paper:

| option | why not |
|---|---|
| Make every client a full one. | Fifty full clients already take two fifths of a load process on Longview with 2,000 clients. |
| Compare clients that have the same query with each other. | Read rules make most answers personal, and a bug that hits them all alike would pass. |
| Check only at the end. | A client that resumes or navigates mends itself, and most have left by then. So half of the checks are made under load, and half of those right after a patch. |

**Every replaced row is audited** (605d34f). This came from a wrong guess: that spot checks would do for the hot row too. We planted that bug again, with the row stale for a third of a second
on a quarter of 1,200 clients. With 1,200 spot checks and 200 full states, three runs found 11, 5 and 6 violations (we did not keep their reports). That is a catch, but a bug a tenth as wide would often have slipped through.

The load process already knows every commit from the lab's own slot, and already looks up each row of each patch in order to time it. So when a patch replaces or deletes a row, it now also compares the client's
old hash with Postgres's row at the version that the patch starts from. That needs no SQL and no sample.

## Numbers

Each bug ran on three seeds, with 1,200 clients of which 12 were full ([the runs](runs/mutants-without-spot-checks-or-drills.txt), and [the whole set](runs/mutants.txt)).

| planted bug | without spot checks | with them |
|---|---|---|
| New comments skip one client in a hundred. | fired 3 times, **never caught** | caught 3 times |
| The hot row is stale for a quarter. | caught 3 times, by 306, 289 and 295 stale rows; the full clients saw 1, 0 and 0 | caught 3 times |

So each check covers what the other cannot. A stale row is all but certain to be seen. A row that is missing, or needless, is still seen only by sampling; [the promises](../lab/check/README.md) give the odds.
