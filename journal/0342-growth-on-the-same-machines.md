# Growth, on the same machines

**Problem.** The cost for each client seemed to grow by 37% from one machine to five. But the one had been the quickest, and the five included a very slow one.

**Method.** Each of five machines ran alone with 40,000 clients, between two runs of all five. Every run used all 14 machines of clients, and no node balanced.
We added up each machine's own processes, since the report's totals include idle nodes.

**Result** (`de72a9f`). Alone, they used 1.68 to 2.25 cores, and 9.55 in all. Together they used 8.93 and 9.18. Two of them used 3.93 against 3.74.
So there is no growth that we can see. One machine differs from itself by up to 20% between runs, which is more than the bound.

The first two runs measured 35 s, which the lab calls a test; the rest 60. [750](0750-earlier-runs-of-the-target.md#growth) has the plot.
