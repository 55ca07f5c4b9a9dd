# Lists that a rule makes personal

**Problem.** Quaydesk at scale 1, with 6,667 clients on 3 cores, never caught up (66fc01d). Its ticket rule names the user
four times, so the 80 clients of a team each have their own copy of seven lists. The engine's goroutine was full, with
81,000 view updates a second. Single runs on a busy machine:

| | commit p99 | open p99 | first load p99 | cores |
|---|---|---|---|---|
| 66fc01d | no result | | | 1.6 |
| e90e83f: gates that gather | 1,272 ms | 3.8 s | 42 s | 2.0 |
| 88db3ac: test a change before walking the window | 1,069 ms | 5.4 s | 16 s | 2.1 |
| a second hub, moving 2% of the groups at a time (not committed) | 3,756 ms | 6.0 s | 10 s | 2.6 |
| 341c06a: moving four at a time, ahead of arrivals | 440 ms | 2.4 s | 1.7 s | 2.7 |

**Gates that gather.** "The ticket's team is one of mine" was a subquery for each candidate, kept as long as the candidate
was rejected. One list of 10 incidents held 2,679 entries and windows, and took 2.9 ms to open. Now "my teams" is one small
view, and its values go into the query as a list. When it changes, the queries that use it open afresh, so this is done
only for subqueries that test the token's `sub` and find at most 32 rows.

**Testing first.** Two in three hits changed nothing, and each cost a walk over the window. Testing the old and the new row
against the filter and the edge cut updates from 137,000 to 48,000 a second. I expected that to be enough. It gained
almost nothing: the cost was the cache misses of reaching each view at all, and the updates that remain are real.

**More hubs.** That left one full goroutine on a node with a core to spare. The options:

1. A fixed number of hubs, with clients spread by hash. Views are shared only within a hub, so by my estimate Tallyboard
   would pay a quarter more openings for nothing.
2. Update the views of one hub in parallel. They share the table of rows and the routes, which would need locks on the
   hottest path.
3. One hub until ticks take half its time, then another, with groups moved over. A move is a resume that the client does
   not hear of, so it needed little new code, and the random test covers it.

I built 3. The first version was worse than nothing: a group gets no patches while its views open again, and moved groups
waited behind every other opening of an overloaded node.

**Still weak.** It takes about 20 s after the load arrives to even out, and the figures above include some of that. The node
serves about a quarter as many of these clients for each core as of Tallyboard's, where the aim is half. The fix that I
would try next is to share the part of such a list that is not personal, and filter it for each user.
