# 2920. A node on a full machine

**The problem.** The target's five machines are over four fifths busy before any fault, with five nodes on each ([2681](2681-the-target-with-placement-and-spares.md)).

Four nodes of 8,000 clients ran side by side on nine shared cores, each with one change, so that all met the same noise. One run of 40 s for each group of lines.

| | cores | of the node without it |
|---|--:|--:|
| a delay of 200 ms | 0.783 | 0.92 |
| at most one core more than the work needs | 0.813 | 0.94 |
| … and more cores only after a wait of 25 ms, or for a backlog of 20 | 0.766 | 0.89 |
| … and no more workers than the lock lets work | 0.719 | 0.84 |
