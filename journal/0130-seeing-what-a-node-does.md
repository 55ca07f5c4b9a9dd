# Seeing what a node does

A node had a flat list of untyped counters. It could say that it had refused 15 queries, but not which, and that it had read a
million rows, but not for whom.

**Cost is counted by plan, as it is incurred.** A plan already is a query's shape: equal for all queries that differ only in their
values. Each view points at its plan's account, and a tick adds two numbers to it for each view that it reaches (9bedc63). The other
way was to walk the views when somebody asks. That is 200,000 cold views on the goroutine that runs the ticks, and it forgets the
views that have closed, when opening is most of the cost. A commit to one board took 10.5 µs with the two additions and 11.0 µs
without (medians of seven runs; 9.7 to 11.8 against 8.5 to 12.6, on a very busy machine), so their cost is below what we could
measure. Clients can invent shapes, so there are at most 512 accounts and one for the rest, and shapes never become Prometheus
labels. Every label's values are listed in the code.

**Lag is measured from a tick's oldest commit.** The copy's age, which nodes had already, is up to 250 ms in a healthy quiet database,
since that is the gap between heartbeats, so it hides everything below that. The newest commit of a tick would flatter a node that is
merging many. One observation for each tick gave a mean of 1.9 ms with 2,000 clients on three nodes. It has two blind spots, and the documents
name both: a stall has no ticks, so the age stays as a gauge; and the gap between a client's patches comes after it.

**The cluster is whoever answers.** Nodes do not know each other, and we did not want a registry for the sake of one command. The node
that is asked calls over the log and waits 400 ms. The price is that a dead node is simply absent; Prometheus knows who should be there.
A node answers from its last sample, never from the engine, so one that is stuck still answers. It also keeps the last of each message that it
has logged. That was cheaper than a state for each way of waiting, and says more: "waiting for Postgres", with the error.

**Postgres is asked about the slot only while somebody looks**, to keep the promise that idle nodes cost it nothing. So the page's plot of
the WAL begins when the page is opened, unless Prometheus is scraping. We first kept the answer for 3 s. A test then killed the tailer, and
the status said both that the node was 2.1 s behind and that the slot was being read. It is now kept for half the time after which a node is called behind.

**The admin port is on loopback, which is not quite closed:** a web page can point its own name at 127.0.0.1, and `explain` counts any
user's rows. So the port refuses other host names while it is on loopback, and posts from other sites always.

Looking at the page under load found what the tests had not: refusals shown as "undefined", and a lag plot flattened by the seconds
before the node had a copy. A browser test now covers the first.
