# Finding a version in the log, and large transactions

**Problem.** A node knows its version; the stream knows sequence numbers. Those start again when the stream is wiped and
are reused when it loses its tail, so a node cannot keep one. And a transaction can be larger than a message, than a
reader's queue and than memory, while its tailer may die halfway through.

**Options for the lookup,** weighed on paper.

1. The version in the subject. One lookup, but the server keeps an entry in memory for every batch.
2. By time. It depends on clocks, and a tailer that replays stores old commits late.
3. A search by direct gets, which needs versions that never fall along the stream.

**Choice.** 3. Every message is stored on condition that the epoch's last is the one that its tailer expects. A tailer that
is refused reads the last message, and goes on from there out of its memory. That one rule covers a publish that timed out
but was stored, a former tailer that wakes, a lost tail and a wiped stream, and nobody owns the stream. Each epoch has its
own subject, so a tailer of an old one disturbs nothing. The search starts at the end with growing steps, because most
readers are near it. Direct gets need no leader.

**Large transactions** are cut at bytes, every 256 KiB, not at rows, so one huge row needs no second mechanism. Their parts
are not sent live: 100 MB to 100 readers at once would only get them dropped as slow. The tailer sends an empty batch
that looks like a gap, and each reader pulls the parts at its own pace with the code that fills any gap.

A reader writes parts to an unlinked file, and hands on nothing before the last. Reading them a second time from the
stream would spare the disk, but the stream can lose them in between, and the copy would be left torn. Parts carry the id
of their tailer's run, and a first part from another run starts the file again.

**Confirming the slot.** Only to versions that are commits, since the confirmed position becomes the "version before" of
the next tailer's first batch: a keepalive's position would look like a gap to every reader. And only 2 to 4 s after the
stream has acknowledged them, while our servers sync every second. With JetStream's default of two minutes, a power cut
on a single machine could take both the copy's latest ticks and the stream's, and cost a whole new copy. That case is
reasoned, not tested. On a user's own NATS the sync interval is theirs.
