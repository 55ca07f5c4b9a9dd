# SK2. The lab rewrote its configuration in place

**Found by.** [The soak](../1560-the-first-whole-soak.md), in `migrate+power-cut` on Quaydesk.

**How it showed.** A node that started after the power cut ended with "levada.json:1:1: unexpected end of JSON input".

**Cause.** The lab's. In that same second the migration restored the rules, and `Cluster.Apply` emptied the file before it filled it. The node was right to refuse.

**Fix** (internal/dev/devcluster/cluster.go). `Apply` writes another file, and renames it.

**Test.** `TestANodeThatStartsDuringApplyReadsAWholeConfiguration`, which failed before.

**Cost.** None.
