package follow

import (
	"flag"
	"slices"
	"syscall"
	"testing"
	"time"
)

var (
	commitGap = flag.Duration("commit-gap", time.Millisecond, "between the commits of BenchmarkDelivery")
	nodeCount = flag.Int("nodes", 5, "in BenchmarkDelivery")
)

// BenchmarkDelivery times commit to tick with three log servers: for 15 s in peace, and for 15 s from
// when the stream's leader is killed. Run it with -benchtime 1x.
func BenchmarkDelivery(b *testing.B) {
	w := startWorld(b, 3)
	var nodes []*node
	for range *nodeCount {
		nodes = append(nodes, w.current())
	}
	w.write(*commitGap)
	leader := w.leader()
	phase := func(name string, fault func()) {
		measure(nodes...)
		fault()
		time.Sleep(15 * time.Second)
		var waits []time.Duration
		var stall time.Duration
		count := w.grow(1)
		for _, n := range nodes {
			s := n.awaitCount(count)
			waits, stall = append(waits, s.waits...), max(stall, s.longestStall)
		}
		slices.Sort(waits)
		b.ReportMetric(waits[len(waits)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, name+"-p99-ms")
		b.ReportMetric(stall.Seconds()*1000, name+"-stall-ms")
	}
	phase("steady", func() {})
	phase("killed", func() { leader.signal(syscall.SIGKILL) })
}
