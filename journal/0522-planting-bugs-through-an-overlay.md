# Planting bugs through an overlay

**Problem.** A test that passes says little until it has been seen to fail. An outside trial planted bugs that the lab did not see, and made forty conditions false at random, of which three that mattered were missed by every test.
We wanted such trials to be repeatable, and none of their bugs in the shipped binary.

## How a bug gets in

Only the last was built (e5aca16).

| option | why not |
|---|---|
| Switches in the source, behind a build tag. | The core would be strewn with bugs for its reader to step over, and one wrong tag would ship them. |
| Patch files. | They change the checkout, so only one can run at a time, and they stop applying whenever a neighbouring line changes. |
| A tool that mutates conditions at random. | It finds gaps in unit tests, but cannot write "stale for a quarter of the clients", and each mutant costs a run of the lab. |
| **A small file that names a text and its replacement, given to `go build -overlay`.** | Chosen. |

A catch counts only if three things hold on each of three new seeds. The bug calls `mutantFires`, so we know that it changed what the server did. The trial's output matches the reason that the bug's file expects. And the same trial passes on that seed with no bug.
No trial is made for one bug: each is an ordinary run of the lab, the simulation, or a package's tests. Those tests take no seed, so their three runs differ only in timing.

The price is that a bug quotes the code. `make test` compiles each of them, and fails when one has lost its place.

## What it showed

There were 29 bugs then, and all were caught, as they were in [the latest run](runs/mutants.txt), which has more. Five were not at first:

| planted bug | at first | the gap, and how it was closed |
|---|---|---|
| A client from another epoch is resumed by its version. | never fired | No test had a client and its record both from a former epoch. This was one of the outside trial's three, and it had outlived a rewrite of that code (9d7069e). |
| Hidden rows count against a query's budget. | not caught by the hub's tests of hidden values | They hid one row, and never many (e6e36e2). |
| A user is sent a common view's earlier result, which still mentioned that user. | fired, but 2,000 random cases missed it on two seeds of three | It needs one slow view and an open at just that moment. A test now sets that up (e6e36e2). |
| A client that resumes by its keys is not sent changed rows. | fired in one run of three | A client has no record in its first five seconds, so a short run's crash now resumes everybody by content. That bug's trial crashes later. |
| The hot row is stale for a quarter of the clients. | not caught | Our own mistake: the planted bug only delayed a patch, and no state was ever wrong. Its repair led to [a better check](0520-seeing-a-wrong-row-on-any-client.md). |

The code of the outside trial's three is gone, so their heirs are planted in its place. A hidden value that steers a query is `budget-counts-hidden-rows`, another epoch is `resume-trusts-another-epoch`, and a scan that
registers no route is `view-does-not-watch-its-driver`.

**A wrong guess.** We began with 400 random cases for each trial of the simulation. One bug was first met in case 188, so 400 would have missed it now and then; the trial now has 2,000. `make test` runs 600 cases, so it is likely to
catch such a bug, but not certain to.

**The runs with no bug earned their keep.** They use seeds that nobody has tried, and twice they failed on the new core. Both were real bugs.
