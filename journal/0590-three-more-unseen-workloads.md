# 590. The first runs on three more workloads that the engine had not seen

**The test.** Three more workloads were written from the description of the format alone: Murmurwell, a social feed; Silverfold, a photo library; and Cratewright, the back office of a shop. Each was run once at `5d52f72`, untouched, with TLS,
at scale 0.5 with 6,667 clients on 3 cores. No answer was wrong. **Two of the three were far outside the bounds.**

| | commit to client, p99 | honest queries refused | memory for each client |
|---|---|---|---|
| bound | 250 ms | 0 | 200 KB |
| Murmurwell | **10,396 ms** | **746** | **362 KB** |
| Silverfold | **18,258 ms** | **53** | **329 KB** |
| Cratewright | 159 ms | 0 | **206 KB** |

Cratewright also missed the bound of 7,000 clients a core, with 5,674. The reports of these runs were lost. [The page on any app](0946-two-engines-on-eight-apps.md) has a second run of the same commit, and the present figures.

**The causes, and what we changed.** Each was general, and none was in the plans that we had spent most time on.

1. *A route lost the user.* In "my profile, with my settings", the settings are joined by the same column that names the user. The route kept neither, so every change of anybody's settings reached every such view. On two of the workloads that was over nine in ten of all repairs (`ccc4d82`).
2. *Opening queries delayed commits.* A user had one account for all work. When costly queries filled the node, every user was in debt, and each commit waited behind other users' new queries. A user now has a second account for
   repairs and patches (`f390a3f`). In the test for it, a commit's wait went from 1.9 s to 2 ms.
3. *A rule's list was gathered in vain for every user.* A rule such as "the product is in one of my stores" has too many values to keep as a list, and finding that out read a thousand rows for each user. Once 16 in a row have given up, most further ones do so at once (`c8beb56`).
4. *Bulk work was judged by when it came.* The first 2,048 patches of a hot row were urgent, and an unrelated change just after them was not. Now the commit decides: one that reaches 512 views or clients is bulk work, and no other is (`0aaad6e`).

**What we learned.** After the first three unseen workloads ([584](0584-three-unseen-workloads.md)) we believed that the general mechanisms were in place. Two of the next three failed badly all the same. A further set would probably find something too.
