package follow

import (
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

var (
	commitGap = flag.Duration("commit-gap", time.Millisecond, "between the commits of BenchmarkDelivery")
	nodeCount = flag.Int("nodes", 5, "in BenchmarkDelivery")
)

// BenchmarkDelivery times commit to tick with three log servers and two tailers: in peace, and while each is dead.
// A stall is the longest time that any node went without a tick. Run it with -benchtime 1x.
func BenchmarkDelivery(b *testing.B) {
	w := startWorld(b, pgtest.Database(b), 3)
	var nodes []*node
	for range *nodeCount {
		nodes = append(nodes, w.current())
	}
	w.addTailer()
	w.write(*commitGap)
	phase := func(name string, signal syscall.Signal, victims ...*process) {
		time.Sleep(6 * time.Second) // for the last victim to be back at work
		measure(nodes...)
		for _, p := range victims {
			p.signal(signal)
		}
		time.Sleep(6 * time.Second)
		waits, stall := timings(nodes, w.grow(1))
		fmt.Printf("%-32s p50 %5.1f ms, p99 %5.1f ms, stall %4d ms\n", name,
			waits[len(waits)/2].Seconds()*1000, waits[len(waits)*99/100].Seconds()*1000, stall.Milliseconds())
		for _, p := range victims {
			p.kill()
			p.start()
		}
	}
	deposed := 0
	holder := func() *process { deposed++; return w.tailers[(deposed+1)%2] }
	phase("peace", 0)
	phase("tailer killed", syscall.SIGKILL, holder())
	phase("tailer frozen", syscall.SIGSTOP, holder())
	phase("leader killed", syscall.SIGKILL, w.leader())
	for _, server := range w.servers {
		phase(server.role.Name+" frozen", syscall.SIGSTOP, server)
		phase(server.role.Name+" and tailer frozen", syscall.SIGSTOP, server, holder())
	}
}

func timings(nodes []*node, count int64) (waits []time.Duration, stall time.Duration) {
	for _, n := range nodes {
		s := n.awaitCount(count)
		waits, stall = append(waits, s.waits...), max(stall, s.longestStall)
	}
	slices.Sort(waits)
	return waits, stall
}
