# 2340. A stale node asks the fence

## The problem

Three nodes that carry the log were cut from each other, and each still reached Postgres. The two with tailers stayed current. The third answered `/ready` with 200 while 40 s behind, and kept 6 to 10 of 30 clients.

A node that hears no tailer must know whether others are better off. If the log is down for all, moving clients only adds to the trouble. It used to look for progress in `levada.confirmed`, which moves only when JetStream has stored a batch. Without a majority that stands still, while live batches go on.

## The options

Each tailer commits [a fence](2000-a-fence-before-each-delivery.md) before it delivers, so Postgres knows how far any has come.

| rule | why not |
|---|---|
| A fence is ahead of my copy. | It is also ahead of every node while it waits for a standby. |
| The highest fence moves. | When the log dies for all, the tailer goes on for 2.5 s, and other tailers then try in turn. Every node would turn its clients away. |
| **One line moves for longer than an unheard tailer can last.** | Chosen. |

A tailer that does not hear its own batches gives up the slot, and its line ends with it. So a line that still moves after that time, 3 s, is reaching some server of a log. The bound is the tailer's own constant. To make it hold, the tailer now stops reading the slot first, and only then waits for its connections.

The copy's own line counts from when the node last heard a tailer. Any other counts from when the node first sees it. That also replaced the special cases for a new slot and for a slot advanced by hand, neither of which moves a fence.

`levada.fence` keeps a row for each busy minute, so the question has an index. It is on `-upto`, so that the planner cannot choose it for a write's lookup of one line.

## The result

In the same scene, the longest wait of any client was 4.9 s, and the stale node was unready with no clients. That is one run.
