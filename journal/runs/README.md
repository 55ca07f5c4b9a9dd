# Kept runs

This folder has the JSON report of each lab run that the journal or [the page of figures](../../docs/figures.md) cites. To keep one, commit your work, run
`make build`, and name a file here:

```sh
bin/levada-lab run --workload examples/longview/workload --scale 0.1 --node-cores 3 --tls --json journal/runs/longview.json
```

The report's `origin` has the command, the date, the number of cores, and the commit with its subject, which still identifies
it after a rebase. `make build` puts the commit into the programs, so they can be copied to other machines. If you build outside a checkout, give it as
`make build COMMIT=...`. The lab warns of a program whose commit it cannot tell, and `make test` fails if a report here lacks its command or its commit. `modified` is true if the checkout had changes that were not committed. Flags that only say where files go on
your machine are left out of the command, and so are secrets. The page that the lab writes beside the report is not kept.

Some earlier builds recorded no commit. Their reports have an `origin.note`, which says where the commit was taken from afterwards, or what is known of the build
if the commit is `unknown`. Where a cited run has no report, the citing page says so. Figures that come from a test, a benchmark or a script are not lab runs, and have none.

`soak.txt` has the verdict of each run of [the soak](../0948-runs-under-faults-and-overload.md), whose reports are too many to keep, and `soak-earlier.txt` has those of the two soaks before. Two other text files are output of [`make mutants`](../../lab/README.md#mutants). Each names its commit and its seeds. The patch repeats the experiments of
[journal 511](../0511-four-doubts-traced.md) on `18a7216`.

`column-designs.txt` is the output of the measurement in [journal 710](../../journal/0710-column-families-or-any-set.md).

`simulation-929ec08.txt` is the output of 100,000 seeds of the simulation, with its command.

[`alternating.txt`](alternating.txt) has the figures of 18 alternating runs of `18a7216` and `1d4d339` on the slice, Quaydesk and the small install, with their command. Their reports were not kept.

`target-failovers.txt`, `full-failover.txt`, `full-rolling-restart.txt` and `full-old.txt` are the progress logs of runs that ended without a valid report.
