package e2e

import (
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// valve is a TCP proxy that can hold back all traffic, with its connections left open.
type valve struct {
	net.Listener
	shut sync.RWMutex
}

// newValve passes each connection to the next of its targets, like an ordinary load balancer.
func newValve(t *testing.T, targets ...string) *valve {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	v := &valve{Listener: listener}
	go func() {
		for turn := 0; ; turn++ {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			if out, err := net.Dial("tcp", targets[turn%len(targets)]); err != nil {
				in.Close()
			} else {
				go v.pass(in, out)
				go v.pass(out, in)
			}
		}
	}()
	return v
}

func (v *valve) pass(from, to net.Conn) {
	defer to.Close()
	_, _ = io.Copy(writerFunc(func(p []byte) (int, error) {
		v.shut.RLock()
		defer v.shut.RUnlock()
		return to.Write(p)
	}), from)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func status(addr, path string) int {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + addr + path)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestClientsLeaveAFrozenNodeWithinFiveSeconds(t *testing.T) {
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2})
	c := w.gather(24, nil)
	frozen := w.Nodes[0]
	stranded := c.on(frozen.Addr)
	frozen.Pause()
	took := w.until("its clients have noticed", func() bool { return len(c.on(frozen.Addr)) == 0 })
	t.Logf("%d clients noticed in %v, and were current %v later", len(stranded), took, c.current())
	if len(stranded) == 0 || took > 5*time.Second {
		t.Error("that is too few, or too long")
	}

	// It wakes believing that it owns those groups, with their writes in hand and their records to store.
	frozen.Resume()
	w.until("it has let them go", func() bool { return w.stat("sockets", frozen) == 0 })
	w.Nodes[1].Kill()
	c.finish(0)
}

func TestClientsBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Nodes: 3})
	balancer := newValve(t, w.Addrs()...)
	c := w.gather(12, func(int) []string { return []string{balancer.Addr().String()} })
	for _, node := range w.Nodes { // one of them holds the slot when it dies
		node.Kill()
		c.current()
		w.restart(node)
	}
	c.finish(0)
}

// startToCutOff starts nodes, and returns a function that cuts the first few off from the log and from Postgres.
func startToCutOff(t *testing.T, nodes, few int) (w *world, cutOff func() (reopen func())) {
	var valves []*valve
	through := func(targets ...string) string {
		valves = append(valves, newValve(t, targets...))
		return valves[len(valves)-1].Addr().String()
	}
	isChosen := func(p *devcluster.Process) bool { return p.Role == devcluster.Node && p.Index < few }
	w = start(t, bank, devcluster.Options{
		LogServers: 1, Tailers: 1, Nodes: nodes,
		Tune: func(p *devcluster.Process) {
			if isChosen(p) {
				upstream, _ := url.Parse(p.Args[1])
				upstream.Host = through(upstream.Host)
				p.Args[1] = upstream.String()
			}
		},
		ViaLog: func(p *devcluster.Process, servers []string) []string {
			if isChosen(p) {
				return []string{through(servers...)}
			}
			return servers
		},
	})
	return w, func() func() {
		for _, v := range valves {
			v.shut.Lock()
		}
		return sync.OnceFunc(func() {
			for _, v := range valves {
				v.shut.Unlock()
			}
		})
	}
}

// Two nodes are cut off, and from Postgres too. Otherwise each would take itself to be stale, and turn every client away.
func TestNodeCutOffFromTheLog(t *testing.T) {
	t.Parallel()
	w, cutOff := startToCutOff(t, 3, 2)
	stale, fresh := w.Nodes[:2], w.Nodes[2]
	c := w.gather(24, nil)
	reopen := cutOff()
	defer reopen()
	c.current() // so their clients have moved

	// Now they must resume on a node that is behind them, which may only make them wait.
	before := w.stat("received_messages", stale...)
	fresh.Kill()
	w.until("they have tried", func() bool { return w.stat("received_messages", stale...) >= before+24 })
	reopen()
	c.finish(0)
}

func TestStallOfPostgresOrTheLogMovesNobody(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 3})
	c := w.gather(24, nil)
	sockets := c.sockets()
	stall := func(signal func(syscall.Signal)) {
		signal(syscall.SIGSTOP)
		defer signal(syscall.SIGCONT)
		w.until("the nodes are far behind", func() bool { return w.stat("behind_ms") > 3*8000 })
	}

	stall(func(s syscall.Signal) { _ = syscall.Kill(w.Logs[0].PID(), s) })
	c.current()
	backends := strings.Fields(w.value("SELECT string_agg(pid::text, ' ') FROM pg_stat_activity"))
	stall(func(s syscall.Signal) {
		_ = syscall.Kill(w.Postgres.PID(), s)
		for _, backend := range backends {
			pid, _ := strconv.Atoi(backend)
			_ = syscall.Kill(pid, s)
		}
	})
	c.finish(0)
	for _, p := range c.people {
		if c.sockets() != sockets && p.Stats().Sockets > 1 {
			t.Errorf("person %d reconnected after %s", p.person, p.closed())
		}
	}
}

func TestNewNodeGetsItsShareAndDrainsGradually(t *testing.T) {
	t.Parallel()
	const people = 160
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2})
	old, added := w.Nodes[0], w.Nodes[1]
	w.must(added.Wipe())
	var mu sync.Mutex
	var drained []time.Time
	var users []*user
	for i := range people {
		u := w.connect(i+1, client.Options{Observer: client.Observer{Received: func(frame []byte, binary bool) {
			mu.Lock()
			if !binary && strings.Contains(string(frame), `"type":"move"`) {
				drained = append(drained, time.Now())
			}
			mu.Unlock()
		}}})
		u.open(teamAccounts, u.team())
		users = append(users, u)
	}
	allLive := func() bool { return !slices.ContainsFunc(users, func(u *user) bool { return !u.Snapshot().Live }) }
	w.until("all are connected", allLive)

	w.restart(added)
	took := w.until("it has a quarter", func() bool { return w.stat("sockets", added) >= people/4 })
	if took < 3*time.Second {
		t.Errorf("that took only %v", took)
	}

	mu.Lock()
	drained = nil
	mu.Unlock()
	w.must(old.Stop())
	w.until("all have moved", func() bool { return allLive() && w.stat("sockets", added) == people })
	mu.Lock()
	defer mu.Unlock()
	if len(drained) < people/3 || drained[len(drained)-1].Sub(drained[0]) < 50*time.Millisecond {
		t.Errorf("clients were told to leave at %v", drained)
	}
	for _, u := range users {
		if puts, _ := u.received(); puts != 20 {
			t.Errorf("person %d was sent %d rows in all, of 20", u.person, puts)
		}
		if closed := u.closed(); strings.Contains(closed, "draining") {
			t.Errorf("person %d was disconnected: %s", u.person, closed)
		}
	}
}

func TestArrivalsBeyondTheLimitAreToldWhenToRetry(t *testing.T) {
	t.Parallel()
	w := start(t, bank.with("limits", `{"loading": 1, "waiting": 1}`), devcluster.Options{})
	c := w.gather(4, nil)
	sockets := c.sockets()
	var arrivals []*user
	for i := range 100 {
		u := w.connect(100+i, client.Options{})
		u.open(teamNotes, u.team())
		arrivals = append(arrivals, u)
	}
	for _, u := range arrivals {
		u.await("it is admitted", func(s *client.Snapshot) bool { return s.Live })
	}
	c.finish(0)
	if refused := w.stat("closed_overloaded"); refused == 0 || c.sockets() != sockets {
		t.Errorf("%d were turned away, and %d who were connected reconnected", refused, c.sockets()-sockets)
	}
}

func TestLivenessAndReadinessTellTheTruth(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{})
	node := w.Nodes[0]
	if live, ready := status(node.Addr, "/live"), status(node.Addr, "/ready"); live != 200 || ready != 200 {
		t.Errorf("a healthy node answers %d and %d", live, ready)
	}
	for _, path := range []string{"/metrics", "/stats", "/debug/pprof/heap"} {
		if admin, public := status(node.Admin, path), status(node.Addr, path); admin != 200 || public != 404 {
			t.Errorf("%s answers %d on the admin port, and %d on the public one", path, admin, public)
		}
	}
	node.Kill()
	w.Postgres.Shutdown()
	w.must(node.Start())
	w.until("it is live", func() bool { return status(node.Addr, "/live") == 200 })
	if ready := status(node.Addr, "/ready"); ready != 503 {
		t.Errorf("a node that has not reached Postgres answers %d", ready)
	}
	w.must(w.Postgres.Restart(w.ctx()))
	w.must(node.WaitReady(w.ctx()))
}
