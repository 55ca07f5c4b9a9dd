# What the fence costs a client

[2000](2000-a-fence-before-each-delivery.md) measured the fence at the tailer. This asks whether a client notices it, together with the test of each write's basis and the frames in parts.

`cfea3f0c` and `553ed3b6` ran in turn, three times each, on a 32-core VM. Its host was busy during the first pair, and somewhat during the second run of `cfea3f0c`. No answer was wrong.

```sh
T="--workload examples/tallyboard/workload --node-cores 3 --tls --bounds target --states 30 --spot-checks 30 --warmup 8"
bin/levada-lab run $T --scale 0.01 --clients 400 --seconds 15                 # unloaded
bin/levada-lab run $T --scale 0.1 --commits 3000 --clients 6667 --seconds 25  # loaded
```

| ms, in the order of the runs | `cfea3f0c` | `553ed3b6` |
|---|--:|--:|
| unloaded: commit to client, median | 9.9; 5.7; 5.5 | 9.9; 6.7; 5.9 |
| … p99 | 36; 14; 11 | 26; 13; 14 |
| loaded: commit to client, median | 120; 54; 44 | 99; 48; 50 |
| … p99 | 679; 318; 181 | 558; 156; 193 |
| … write settled, p99 | 1,002; 431; 189 | 807; 143; 197 |
| … clients for each core (a count) | 3,746; 3,097; 3,087 | 3,462; 3,097; 3,074 |

An unloaded node's median is 0.4 to 1 ms higher in the two quiet pairs, which fits the 0.7 ms at the tailer. Every other difference is within the runs' own spread.
These runs are shorter and smaller than the slice, so they replace no figure in the manual.

The lab's own slot first captured the fences too, which nearly doubled its count of commits on the unloaded node. It now leaves that table out.
