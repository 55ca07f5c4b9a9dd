# 1045. Two apps that the engine had not seen

**The problem.** Bulkhaven and Grantham led to [1020](1020-a-view-that-is-behind-takes-its-ticks-as-one.md), [1030](1030-one-analysis-of-bounds.md) and [1041](1041-views-named-by-their-answer.md), so they no longer say whether *any* app is fast.
We wrote two more workloads from the user's docs alone, before reading the engine: [Wardlight](../examples/wardlight), for clinics, and [Earshot](../examples/earshot), for podcasts. Neither was changed after its first run.

One node with three cores, TLS, 6,667 clients, 30 s, on ten quiet cores of a busy machine, one run each. No answer was wrong, and there was no miss.

| ms | bound | Wardlight, untouched | with 1 and 2 | Earshot, untouched | with 1 and 2 | and 3 |
|---|--:|--:|--:|--:|--:|--:|
| commit to client, p99 | 250 | 202 | 206 | **5,198** | **790** | 193 |
| open, p99 | 500 | 26 | 22 | **4,371** | 197 | 36 |
| first load, p99 | 1,000 | 37 | 47 | **4,767** | 262 | 44 |
| a large change, to its last client ([overstated](#two-flaws-in-the-lab) for Earshot) | 1,000 | 367 | 271 | **9,274** | **8,848** | **8,957** |
| … the longest wait of a client that it does not touch | 100 | **316** | **214** | **5,188** | **679** | **524** |
| clients a core | 7,000 | 11,056 | 11,948 | **3,999** | **6,654** | 7,223 |
| KB a client | 100 | 37 | 37 | 66 | 53 | 52 |

Wardlight met all bounds but one, and Earshot only that on memory. Wardlight's two columns probably differ by noise. The last column also has the attempt that lost, and ten minutes of unrelated changes.

## What we mended

1. **A view heard of changes to columns that it does not have.** Earshot's job adds to a counter in 20,000 episodes. The counter is in a column family that no feed reads, but each user's two feeds
   were repaired for every episode of the shows that the user follows, and found nothing to send. That was the stall of five seconds. Only the operators of rules and aggregates had turned such changes away.
   Now each operator has one list of the columns that it reads or keeps. A piece can thus have an older version than its row. A resume is still right, since the piece has had the same cells ever since.
   The view's own check therefore compares pieces by their cells alone.
2. **Each user counted the same comments.** Under "not hidden, or mine", an aggregate was personal, because it never forgets a mention ([1041](1041-views-named-by-their-answer.md)). But that rule mentions only the authors of hidden rows.
   An aggregate that names the user only in its own columns now gets a common view. With 3,000 clients, the counts had read 69,000 rows a second, over half of all hydrations. With the lists that now carry them, they read about 7,000.
3. **A large tick made keys that nobody wanted.** It split 20,000 titles into words, and only then asked whether any plan cares for the change. It now asks first. Matching two such commits took 1.21 s of processor time, and now takes 0.30.

**Lost: remembering a row's last version for all views.** A view that merges ticks reads each changed row from the snapshot ([1020](1020-a-view-that-is-behind-takes-its-ticks-as-one.md)), which was a third of the repairs' time in the untouched run.
We had each tick remember the answers. In a test, 50 views of 40 rows then made 40 reads. But under load those reads took 1.28 s, against 1.29, so we took it out. Presumably views that are late stop at too many different ticks.

## The cliffs that are left

- **A bulk change of a column that feeds do show.** With Earshot's counter moved into the base family, in a copy of the workload, clients still wait 4 s. **This is the worst that we know of.** In that run, repairs took 4.6 s of processor time, and matching 2.4, of which 1.0 was under the lock.
  Relations have no route range, so "each show's latest episode" hears of all ten changed episodes of each show, for each follower.
- **Views that name the user in their root share nothing below it.** Earshot's `library` keeps a show's latest episode once for each follower.
- **A change of access hydrates every query that has the list,** also those whose rows stay the same. Earshot's `trial` concerns about 1,300 clients, and takes 440 to 550 ms. The longest wait of the others is as long.
- **A client that a large change does not touch still waits** if one of its views reads the changed table, since that view is held until all the changes are matched.
- **Overlapping a day** (`starts_at < to and ends_at > from`) reads a clinic's whole past. A lower bound on `starts_at` in the query would avoid it.
- **"Not read by me" under a count** is still one view for each user.

## Two flaws in the lab

- **It overstates the wait for a large commit.** A row that enters a list is charged to its last change, unless SQL shows that a later commit let it in. But the checker asks whether the client needed *any* row of that commit, which for a large one it always did.
  Earshot's two worst waits, of about 9 and 5 s, each run from a `tally` to the next `trial`, and the node counted no long wait. We infer the cause from those times and from the code. The checker would need to be told which row entered.
- **Checking Earshot takes two or three minutes,** since SQL needs up to a second for one of its queries of episodes.
