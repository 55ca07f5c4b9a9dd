package gateway

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/protocol"
)

// The crowd is this test binary run again, so that its files and CPU time are not the server's.
const crowdAddress = "LEVADA_TEST_CROWD"

var (
	crowdSize = flag.Int("sockets", 15_000, "for BenchmarkCrowd")
	crowdTLS  = flag.Bool("tls", false, "likewise")
)

var crowdQuery = protocol.Query{
	ID: 1, Params: map[string]json.RawMessage{"project": json.RawMessage("7")},
	Query: json.RawMessage(`{"from":"issue","where":{"and":[["project_id","=",{"param":"project"}]]},"limit":50}`),
}

// runCrowd reads a number of sockets to open and whether with TLS, then pairs of how many messages to send and how many a second.
func runCrowd(address string) {
	in := bufio.NewReader(os.Stdin)
	var n, perSecond int
	var useTLS bool
	_, _ = fmt.Fscan(in, &n, &useTLS)
	var secure *tls.Config
	if useTLS {
		var cfg Config
		withTLS(&cfg)
		secure = &tls.Config{RootCAs: cfg.TLS.RootCAs}
	}
	conns := make([]net.Conn, n)
	var dialing errgroup.Group
	dialing.SetLimit(256)
	for i := range conns {
		dialing.Go(func() (err error) {
			if conns[i], err = dialSync(address, secure); err != nil {
				return err
			}
			hello := helloOf(i)
			for range 20 {
				hello.Queries = append(hello.Queries, crowdQuery)
			}
			go func() { _, _ = io.Copy(io.Discard, conns[i]) }()
			_, err = conns[i].Write(frameOf(hello))
			return err
		})
	}
	if err := dialing.Wait(); err != nil {
		panic(err)
	}
	open, next := frameOf(&protocol.Open{Queries: []protocol.Query{crowdQuery}}), 0
	for {
		if _, err := fmt.Fscan(in, &n, &perSecond); err != nil {
			return
		}
		atRate(n, perSecond, time.Millisecond, func() {
			_, _ = conns[next%len(conns)].Write(open)
			next++
		})
	}
}

func atRate(n, perSecond int, tick time.Duration, do func()) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for done, start := 0, time.Now(); done < n; <-ticker.C {
		for due := min(n, int(time.Since(start).Seconds()*float64(perSecond))); done < due; done++ {
			do()
		}
	}
}

// cpuFor returns the microseconds that this process spends on each of n things.
func cpuFor(n int, do func()) float64 {
	used := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	before := used()
	do()
	return float64(used()-before) / 1000 / float64(n)
}

func liveBytes() float64 {
	runtime.GC()
	debug.FreeOSMemory()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc + m.StackInuse)
}

// BenchmarkCrowd measures what sockets cost. Run it with -benchtime 1x -cpu 3.
func BenchmarkCrowd(b *testing.B) {
	n, r := *crowdSize, newRig(b, func(cfg *Config) {
		if *crowdTLS {
			withTLS(cfg)
		}
	})
	r.onJoin = func(g *joined) {
		g.forget, g.Queries = true, nil
		g.Loaded()
		r.joins <- g
	}
	crowd := exec.CommandContext(b.Context(), os.Args[0])
	crowd.Env, crowd.Stderr = append(os.Environ(), crowdAddress+"="+r.address), os.Stderr
	orders, err := crowd.StdinPipe()
	must(b, err)
	must(b, crowd.Start())
	defer func() { orders.Close(); _ = crowd.Wait() }()

	empty, sockets := liveBytes(), make([]*socket, n)
	b.ReportMetric(cpuFor(n, func() {
		fmt.Fprintln(orders, n, *crowdTLS)
		for i := range sockets {
			sockets[i] = receive(b, r.joins).Socket.(*socket)
		}
	}), "µs/arrival")
	b.ReportMetric(cpuFor(n, func() {
		fmt.Fprintln(orders, n, 3000)
		for r.Stats()["received_messages"] < int64(2*n) {
			<-time.After(50 * time.Millisecond)
		}
	}), "µs/message")
	b.ReportMetric((liveBytes()-empty)/float64(n), "B/socket")
	b.ReportMetric(cpuFor(5*1000, func() {
		for range 5 {
			runtime.GC()
		}
	}), "ms/GC")
	measureSending(b, r, sockets)
}

func measureSending(b *testing.B, r *rig, sockets []*socket) {
	const frames, perSecond, tick = 75_000, 25_000, 5 * time.Millisecond
	patch := make([]byte, 200)
	b.ReportMetric(cpuFor(frames, func() {
		atRate(frames, perSecond, tick, func() { sockets[rand.N(len(sockets))].SendPatch(patch, false) })
	}), "µs/frame")
	var start time.Time
	b.ReportMetric(cpuFor(len(sockets), func() {
		start = time.Now()
		for _, s := range sockets {
			s.SendPatch(patch, false)
		}
		b.ReportMetric(float64(time.Since(start).Nanoseconds())/float64(len(sockets)), "ns/queued")
		r.await("sockets_queued", 0)
	}), "µs/burst-frame")
	b.ReportMetric(time.Since(start).Seconds()*1000, "ms/burst")
	b.ReportMetric(cpuFor(frames, func() {
		atRate(frames, perSecond, tick, func() { _, _ = sockets[rand.N(len(sockets))].Conn.TCP().Write(patch) })
	}), "µs/bare-write")
}

// BenchmarkBurst measures how a paced burst and ordinary frames delay each other. Run it with -benchtime 1x.
func BenchmarkBurst(b *testing.B) {
	const sockets, ordinaryPerSecond, ordinary, hot = 9000, 18_000, 0, 1
	peers, groups := newRig(b, func(cfg *Config) { cfg.Limits.FramesPerSecond = 40_000 }).connectMany(sockets)
	var mu sync.Mutex
	var delays [2][]time.Duration
	var unread sync.WaitGroup
	for _, p := range peers {
		go func() {
			for f, err := readFrame(p); err == nil && len(f.Payload) == 200; f, err = readFrame(p) {
				delay := uptime() - time.Duration(binary.BigEndian.Uint64(f.Payload[1:]))
				mu.Lock()
				delays[f.Payload[0]] = append(delays[f.Payload[0]], delay)
				mu.Unlock()
				unread.Done()
			}
		}()
	}
	send := func(g *joined, kind byte) {
		patch := [200]byte{kind}
		binary.BigEndian.PutUint64(patch[1:], uint64(uptime()))
		g.Socket.SendPatch(patch[:], kind == hot)
	}
	unread.Add(sockets + ordinaryPerSecond)
	runtime.GC()
	for _, g := range groups {
		send(g, hot)
	}
	atRate(ordinaryPerSecond, ordinaryPerSecond, 5*time.Millisecond, func() { send(groups[rand.N(sockets)], ordinary) })
	unread.Wait()
	slices.Sort(delays[ordinary])
	b.ReportMetric(delays[ordinary][ordinaryPerSecond*99/100].Seconds()*1000, "ms/ordinary-p99")
	b.ReportMetric(slices.Max(delays[hot]).Seconds()*1000, "ms/burst")
}
