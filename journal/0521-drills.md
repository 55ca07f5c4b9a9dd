# Drills: forcing the paths that a short run never takes

**Problem.** A checker can only catch a bug that fires. An outside trial found that short runs never resent a committed write, and seldom revoked access or refilled a list. Bugs planted on those paths
never ran, and the runs passed.

## Options

Only the last was built (778caa0).

| option | why not |
|---|---|
| Run for longer. | A write is resent only if a node dies between its commit and its patch, which is a window of some milliseconds. No affordable run is sure to hit it. |
| Add such writes to each workload. | Workloads that we have never seen must run unchanged, and would get nothing. |
| Count the paths in the server, and fail a run that took none. | That makes runs fail by chance, and trusts the server's word. |
| **The lab forces each path, and proves from the clients' side that it was taken.** | Chosen. |

Each [drill](../lab/README.md#drills) works from the workload's own definitions. The grants are the tables in which a read rule's subquery compares a column with the token's `sub`. The list to empty is one that a full client shows
up to its limit. The rows are deleted and put back with foreign keys and triggers off, so nothing else changes. A list loses all its rows at once, because a node keeps a few spare ones, and one delete would never reach the copy.

A drill's states are always compared with SQL, since the wrong state may last for only one patch. Runs of over 1,000 clients drill only before the load: emptying a list that thousands watch would distort the measurement.

## Numbers

Three planted bugs, each on three seeds, in ten-second runs of Tallyboard with 120 clients. The first column had [no fault and no drill](runs/mutants-without-spot-checks-or-drills.txt). The second had [a crash, with its drills](runs/mutants.txt).

| planted bug | without drills | with them |
|---|---|---|
| A resent write is applied twice. | never fired | caught 3 times |
| A revocation leaves a child row. | fired twice, but by a list that became empty; no unreadable row was ever seen | caught 3 times, as an unreadable row |
| A list is not refilled. | fired and caught twice | caught 3 times |

## A proof that became a matter of chance

The same rule, that a run fails unless its path was taken, later made a test fail about one time in six. The fault `kill-records` must see a client ask for a record that is gone. Once clients could
[resume by content](0510-resuming-by-content.md), they chose that whenever it was shorter. In six runs of Quaydesk only 1 or 2 of the killed node's 20 clients asked, and in a seventh none did.

Accepting a resume by content as proof would have been easier, and would have left the path untested. Instead, thin clients now go by their record whenever they have one, in the faults of the records only (09fd77b).
In six more runs 9 to 12 asked. These were runs of a test, which keeps no report. The figure also says something about records: on that workload, half a minute after loading, they served under a tenth of the clients that resumed.
