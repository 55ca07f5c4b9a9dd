# 3522. One machine, against the release

**The slice serves 1.12 times the release's clients with each core, and the bound is 1.2.** Its median is 16 ms shorter, and its p99 13. Each client takes half as much memory again, by choice ([3580](3580-collecting-less-often.md)).

Each table has three rounds of `f8299e67` and a later commit in turn, on an idle VM with 32 cores of an AMD EPYC. Two runs went side by side, each with 16 cores and a network namespace of its own. All used TLS.
Every client checked its digest, and three states of each run were compared with SQL. In the runs of `acfcc814` and `a6903057`, and the release's beside them, no answer was wrong, and the only misses were the crashes' own connections. Figures are in the order of the rounds, and waits are in ms.

## The slice and the tight crash

```sh
F="--tls --scale 0.5 --commits 3000 --states 3 --spot-checks 3 --full-clients 10"
scripts/measure.sh slice $F --warmup 20 --seconds 60
scripts/measure.sh tight-crash $F --warmup 12 --seconds 25
```

The host kept the cores waiting for under 8 core-seconds in each round. **The tight crash had half of its usual rows,** to save time, so compare it only with the column beside it.

| | `f8299e67` | `acfcc814` |
|---|--:|--:|
| **The slice:** clients a core | 9,544; 9,183; 9,906 | 10,709; 10,718; 10,770 |
| the node's cores | 1.40; 1.45; 1.35 | 1.25; 1.24; 1.24 |
| the tailer's and the log's | 0.39; 0.42; 0.39 | 0.22; 0.22; 0.22 |
| patches a second | 17,200; 17,100; 17,000 | 17,400; 17,400; 17,400 |
| commit, median | 89; 85; 87 | 71; 71; 70 |
| commit, p99 | 162; 156; 156 | 143; 149; 143 |
| query opened, p99 | 52; 59; 46 | 37; 43; 31 |
| write settled, p99 | 143; 105; 110 | 105; 110; 89 |
| first load, p99 | 125; 140; 97 | 99; 87; 60 |
| hot row, worst | 228; 261; 248 | 208; 225; 201 |
| KB a client | 103; 102; 103 | 153; 154; 154 |
| **The tight crash:** until all are current, s | 11.9; 11.5; 6.4 | 7.0; 7.2; 8.5 |
| the others' p99 meanwhile | 880; 825; 825 | 825; 790; 773 |
| commit, median | 173; 206; 185 | 108; 115; 105 |
| commit, p99 | 636; 1,002; 596 | 636; 546; 546 |
| hot row, median | 512; 480; 686 | **709; 709; 724** |
| hot row, worst | 735; 1,469; 686 | 733; 793; 769 |
| patches a second | 13,700; 12,600; 14,700 | 17,400; 17,300; 16,700 |

The slice's clients a core leave out the tailer and the log, which take 45% less.

**The hot row's median is worse on the tight crash's narrow link.** We did not trace that. The release doubled its delay on a full machine ([3362](3362-one-sign-of-being-short-of-time.md)), and sent a fifth fewer patches. Changes pass a burst after 300 ms, so more of them would make it longer.

An earlier comparison had 45 s of the slice, on the same cores:

| | `f8299e67` | `8b904647` |
|---|--:|--:|
| clients a core | 9,343; 10,240; 9,634 | 10,360; 10,796; 9,920 |
| commit: median; p99 | 83 to 91; 149 to 162 | 70 to 71; 137 to 146 |

That commit took 155 KB a client. Building it with a profile (PGO) gained nothing.

## The crash, an unloaded node and three apps

The crash had 12 s of warm-up and 20 of load, and `unloaded` 5 and 20. The apps ran as in [2942](2942-any-app-against-the-release.md).

**The host disturbed four of these six rounds.** It kept the cores waiting for 715, 3 and 6 core-seconds in the release's, and for 99, 120 and 1,266 in the later commit's. So they show no large regression, and cannot show a small one.

| | `f8299e67` | `a6903057` |
|---|--:|--:|
| **The crash:** until all are current, s | 13.3; 4.4; 3.1 | 5.0; 3.4; 5.9 |
| the others' p99 meanwhile | 1,069; 571; 571 | 571; 546; 679 |
| clients a core | 5,539; 6,368; 6,420 | 6,136; 6,337; 6,087 |
| KB a client | 127; 127; 115 | 181; 184; 194 |
| **Unloaded:** commit, median | 5.9; 5.1; 4.3 | 3.4; 6.0; 5.3 |
| p99 | 14; 17; 10 | 11; 14; 17 |
| **Hawserline:** commit, p99 | 1,002; 546; 490 | 609; 470; 709 |
| the job's last client | 1,566; 873; 661 | 857; 646; 1,015 |
| a bystander | 1,237; 637; 574 | 722; 546; 785 |
| clients a core | 5,556; 6,714; 7,278 | 6,687; 7,077; 6,517 |
| **Bulkhaven:** commit, p99 | 480; 421; 421 | 370; 431; **1,579** |
| the job's last client | 619; 525; 480 | 415; 456; 1,699 |
| a bystander | 309; 307; 187 | 196; 328; 1,130 |
| clients a core | 8,097; 9,419; 9,569 | 10,989; 9,885; 7,566 |
| **Chalkmere:** commit, p99 | 370; 211; 206 | 256; 230; 440 |
| a bystander | 236; 167; 152 | 203; 152; 288 |
| clients a core | 12,896; 14,982; 15,362 | 16,878; 15,187; 11,948 |
| the three apps' KB a client | 70 to 110 | 151 to 179 |

Bulkhaven's third round misses the bound of 1,000, and is the one that the host slowed most. `a6903057` lent each client more garbage than `acfcc814` does.
