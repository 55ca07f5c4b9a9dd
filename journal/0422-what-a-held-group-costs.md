# What a held group costs

**Problem.** A rule or a migration that reached most groups held their commits for up to 8 s ([321](0321-one-hub-for-life.md)).

**Why there must be a hold.** A patch at a version follows that version's rules. So a group can have no later commit until its views under the new rule are open, and a node
learns of the rule only at that version. These ways round it were weighed on paper, and none was built.

1. *Each group takes the rule up when it is ready.* That serves rows by a rule that is no longer true.
2. *Announce a rule some seconds ahead,* and open the next views meanwhile. A node would hold most views twice, every group would still have to be switched at one version,
   and a tightened rule would come late. DDL gives no notice at all.
3. *Call the reached queries `migrating`,* and go on with the rest. Lists would go empty for a moment and be sent again, which is worse than a pause.

So the hold can only be short, or fall on groups that have nothing to hear.

**My guess was that opening views took the time.** In a profile of all steps it took 5.5 s, and the loop 27 s. Of that, 4.2 s went to encoding one schema again for each client, 2.0 s to parsing
queries that no longer fit, again for each, and 3.9 s to the rest of compiling, much of it for queries that nothing had touched. With no view to open, the loop also slept 4 ms after every 2 ms of moving groups.

**Changes** (fd0f1a5, 302ee62, 51e39c7, c08bd1c), not measured one by one.

- A held group goes first once a commit concerns it. So the whole may take a second while no commit waits for long.
- Those three wastes and the sleep are gone, and so is the cloning of a schema for each era.
- A read rule no longer makes a new generation of its table. A form has all that its plan takes from the rule, so a view whose form stays the same goes on.
- Frozen groups ([421](0421-a-drop-at-the-groups-own-version.md)) that share a view share its difference from the next, and count only that.

Tallyboard at scale 0.025 with `--fault migrate` on `person`: 5,000 clients, 75 commits a second, the node on one core and all else on two, of a busy machine. One run each, with no violation.
The longest wait of a commit, in seconds:

| | before fd0f1a5 | 51e39c7 | c9483d7 |
|---|--:|--:|--:|
| tighten a rule that reaches everyone; restore it | 2.1; 3.5 | 1.3; 1.1 | 2.3; 1.7 |
| rewrite a column that most rules read | 7.0 | 1.7 | 2.5 |
| rename a column that every client's queries name | 2.7 | 1.0 | 1.2 |
| drop one | 1.1 | 0.14 | 0.22 |
| p99 over all steps | 4.2 | 0.74 | 1.6 |
| the load's own lag at p99 | 0.07 | 0.04 | 0.11 |

The last run has changes to the planner and to openings too, and everything in it was slower; I did not tell the code from the machine. With the node on two cores and the load on one, the load lagged by
seconds, so those runs say little.

**A node with no time to spare.** 13,333 clients and 1,000 commits a second, with Postgres and the load on the same three cores, of which the node got about one. Before, groups had not all moved on from the first
added column after two minutes, and the lab gave up. On 7f36456 every step ended within 61 s and no answer was wrong, but the rule held commits for 14 s, and the rewritten column for 18 s.
A full node with cores of its own has still not been measured.

**Left: a lost index.** Dropping Quaydesk's `message.created_at` drops the index by which tickets find their messages. Queries that do not name the column still fit their budget, but now read the whole table for
each ticket, and a group is held until those are open. With 400 clients on one core and the index gone for 50 s, commits waited for up to 62 s; before, 101 s. Moving a held group on at once, and not
scouting for it as well (7f36456), spares opening them twice. Refusing such queries after a time would end the hold, but a refusal is final, and the same wait is harmless in a rule change.
