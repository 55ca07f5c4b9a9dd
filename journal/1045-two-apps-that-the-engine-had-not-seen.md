# 1045. Two apps that the engine had not seen

**The problem.** Bulkhaven and Grantham led to [1020](1020-a-view-that-is-behind-takes-its-ticks-as-one.md), [1030](1030-one-analysis-of-bounds.md) and [1041](1041-views-named-by-their-answer.md), so they no longer say whether *any* app is fast.
We wrote two more workloads from the user's docs alone, before reading the engine: [Wardlight](../examples/wardlight), for clinics, and [Earshot](../examples/earshot), for podcasts. Neither was changed after its first run.

One node with three cores, TLS, 6,667 clients, 30 s, on ten quiet cores of a busy machine, one run each. No answer was wrong, and there was no miss.

| ms | bound | Wardlight, untouched | with 1 and 2 | Earshot, untouched | with 1 and 2 |
|---|--:|--:|--:|--:|--:|
| commit to client, p99 | 250 | 202 | 206 | **5,198** | **790** |
| open, p99 | 500 | 26 | 22 | **4,371** | 197 |
| first load, p99 | 1,000 | 37 | 47 | **4,767** | 262 |
| a large change, to its last client | 1,000 | 367 | 271 | **9,274** | **8,848**, but see below |
| … the longest wait of a client that it does not touch | 100 | **316** | **214** | **5,188** | **679** |
| clients a core | 7,000 | 11,056 | 11,948 | **3,999** | **6,654** |
| KB a client | 100 | 37 | 37 | 66 | 53 |

So the redesign held for one of the two. Wardlight's two columns differ by noise.

## What we mended

1. **A view heard of changes to columns that it does not have.** Earshot's job adds to a counter in 20,000 episodes. The counter is in a column family that no feed reads, but each user's two feeds
   were repaired for every episode of the shows that the user follows, and found nothing to send. That was the stall of five seconds. Only the operators of rules and aggregates had turned such changes away.
   Now each operator has one list of the columns that it reads or keeps. A piece can thus have an older version than its row. A resume is still right, since the piece has had the same cells ever since.
   The view's own check therefore compares pieces by their cells alone.
2. **Each user counted the same comments.** Under "not hidden, or mine", an aggregate was personal, because it never forgets a mention ([1041](1041-views-named-by-their-answer.md)). But that rule mentions only the authors of hidden rows.
   An aggregate that names the user only in its own columns now gets a common view. With 3,000 clients, the counts had read 69,000 rows a second, over half of all hydrations. With the lists that now carry them, they read about 7,000.
3. **Each view asked the copy about the same rows.** A large commit comes in several ticks, and a view that merges them reads each row's last version ([1020](1020-a-view-that-is-behind-takes-its-ticks-as-one.md)). That was a third of the repairs' time in the untouched run.
   A tick now remembers the answers: 50 views of 40 changed rows make 40 reads, from 2,000. FINALS
4. **A large tick made keys that nobody wanted.** It split 20,000 titles into words, and only then asked whether any plan cares for the change. It now asks first. SIEVE

## The cliffs that are left

- **A bulk change of a column that feeds do show.** FLAT
  Relations have no route range, so "each show's latest episode" hears of all ten changed episodes of each show, for each follower.
- **Views that name the user in their root share nothing below it.** Earshot's `library` keeps a show's latest episode once for each follower.
- **A change of access hydrates every query that has the list,** also those whose rows stay the same. Earshot's `trial` takes 380 to 560 ms for 1,300 clients.
- **A client that a large change does not touch still waits** if one of its views reads the changed table, since that view is held until all the changes are matched.
- **Overlapping a day** (`starts_at < to and ends_at > from`) reads a clinic's whole past. A lower bound on `starts_at` in the query would avoid it.
- **"Not read by me" under a count** is still one view for each user.

## Two flaws in the lab

- **It overstates the wait for a large commit.** A row that enters a list is charged to its last change, unless SQL shows that a later commit let it in. But the checker asks whether the client needed *any* row of that commit, which for a large one it always did.
  Earshot's two worst waits, 8.8 and 5.0 s, each run from a `tally` to the next `trial`, and the node counted no long wait. We infer the cause from those times and from the code. The checker would need to be told which row entered.
- **Checking Earshot takes two or three minutes,** since SQL needs up to a second for one of its queries of episodes.
