# 2001. A folder that knows later rules

**The problem.** The rules are stored in the app's database, so a restore can bring back ones that were since tightened. A node remembers the last rules in its folder, and closes the tables if Postgres has earlier ones.
Two cases look the same to a node whose folder came from another address. An operator has undone a restore by going back to the original's URL, and the original's rules are stale. Or a node of a staging copy has been pointed at production, whose rules are right.

| option | what went wrong |
|---|---|
| Close the tables in both cases. | One stray staging node stopped production. |
| Close them in neither. | After an undone restore, the earlier rules were served again. |
| **The node does not become ready, and closes nothing.** | Chosen. A stray node stops only itself. After an undone restore every node that knows waits, and says for which command. |

Any `levada apply` or `levada resume` ends the wait, since both store the rules with a later time. If every folder is empty, nothing knows of the later rules.

**Whom a client waits for.** A client that may have followed a promoted standby is not served while one of this primary's standbys is away. That used to be worked out from the runs and epochs that the database and the node's folder remembered, and a client from before a restore could wait for no reason.
A [line](2000-a-fence-before-each-delivery.md) names its timeline, and each promotion raises that. So now only a client of a higher timeline waits.
