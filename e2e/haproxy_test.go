package e2e

import (
	"errors"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

// startHAProxy runs the documented configuration in front of three nodes, and returns its address.
func (w *world) startHAProxy() string {
	w.Helper()
	script := exec.Command("../scripts/program.sh", "haproxy")
	script.Stderr = os.Stderr
	binary, err := script.Output()
	w.must(err)
	documented, err := os.ReadFile("../examples/haproxy/haproxy.cfg")
	w.must(err)
	addr, file := porttest.Addr(w), filepath.Join(w.TempDir(), "haproxy.cfg")
	config := strings.NewReplacer(
		"bind :7700", "bind "+addr, "a:7700", w.Nodes[0].Addr, "b:7700", w.Nodes[1].Addr, "c:7700", w.Nodes[2].Addr,
	).Replace(string(documented))
	w.must(os.WriteFile(file, []byte(config), 0o600))
	// The limit on connections keeps it from asking for more open files than the machine allows.
	proxy := exec.CommandContext(w.Context(), strings.TrimSpace(string(binary)), "-db", "-n", "1000", "-f", file)
	proxy.Stderr = w.Output()
	w.must(proxy.Start())
	w.Cleanup(func() { _ = proxy.Wait() }) // the end of the test's context kills it
	w.until("HAProxy answers", func() bool { return status(addr, "/ready") == 200 })
	return addr
}

// severable is three nodes, of which the first reaches the log and Postgres through valves, and a crowd of clients.
type severable struct {
	*crowd
	toLog, toPostgres *valve
}

func startSeverable(t *testing.T, behindHAProxy bool) *severable {
	s := new(severable)
	w := start(t, growingBank, devcluster.Options{
		LogServers: 1, Tailers: 1, Nodes: 3,
		Tune: func(p *devcluster.Process) {
			if p.Name != "node0" {
				return
			}
			via := func(flag string) *valve {
				value := &p.Args[slices.Index(p.Args, flag)+1]
				address, _ := url.Parse(*value)
				v := newValve(t, address.Host)
				address.Host = v.Addr().String()
				*value = address.String()
				return v
			}
			s.toLog, s.toPostgres = via("--log"), via("--upstream")
		},
	})
	addrs := w.Addrs()
	if behindHAProxy {
		addrs = []string{w.startHAProxy()}
	}
	s.crowd = w.gather(36, func(int) []string { return addrs })
	w.until("the first node has saved a write", func() bool { return w.stat("writes_saved", w.Nodes[0]) > 0 })
	return s
}

// currentAndWriting waits until everybody has seen a later commit and has had a later write saved.
func (c *crowd) currentAndWriting() time.Duration {
	c.Helper()
	began := time.Now()
	var writes []*client.Write
	for _, p := range c.people {
		writes = append(writes, p.write(client.Update("note", client.Values{"id": 100 + p.person, "body": "still here"})))
	}
	c.current()
	for _, write := range writes {
		c.must(write.Wait(c.ctx()))
	}
	return time.Since(began)
}

func (c *crowd) wantNoDisconnection() {
	c.Helper()
	for _, p := range c.people {
		if closed := p.closed(); closed != "[]" {
			c.Errorf("person %d was disconnected: %s", p.person, closed)
		}
	}
}

func TestClientsOfANodeThatIsCutOffAreServedElsewhereWithinFiveSeconds(t *testing.T) {
	for _, test := range []struct {
		name, status string
		log, proxied bool
	}{
		{"from the log, behind HAProxy", "is running, but is cut off from the log", true, true},
		{"from Postgres, behind HAProxy", "has not reached Postgres", false, true},
		{"from the log, with a list of addresses", "is running, but is cut off from the log", true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startSeverable(t, test.proxied)
			node, cut := s.Nodes[0], s.toPostgres
			if test.log {
				cut = s.toLog
			}
			clients := s.stat("sockets", node)
			cut.shut.Lock()
			mend := sync.OnceFunc(cut.shut.Unlock)
			defer mend()
			took := s.currentAndWriting()
			t.Logf("its %d clients were current and writing after %v", clients, took)
			if clients == 0 || took > 5*time.Second {
				t.Error("that is too few, or too long")
			}
			if ready := status(node.Addr, "/ready"); ready != 503 {
				t.Errorf("it answers /ready with %d", ready)
			}
			_, port, _ := strings.Cut(node.Addr, ":")
			s.until("levada status tells of it", func() bool {
				return strings.Contains(s.levada("status", "--admin", s.Nodes[1].Admin).text, port+" "+test.status)
			})
			mend()
			s.must(node.WaitReady(s.ctx()))
			s.finish(0)
			s.wantNoDisconnection()
		})
	}
}

// The migration hides a column until its new values have come through the log, from which the first node is cut off.
func TestAClientLacksAColumnOnlyWhileItsOnlyNodeIsCutOff(t *testing.T) {
	s := startSeverable(t, false)
	s.exec("ALTER TABLE note ADD stars int4 NOT NULL DEFAULT 5")
	confined := s.connect(101, client.Options{Addrs: s.Addrs()[:1]})
	notes := confined.open(teamNotes, confined.team())
	confined.agree(notes, teamNotesSQL, 1)
	before := show(notes.Result())

	s.toLog.shut.Lock()
	mend := sync.OnceFunc(s.toLog.shut.Unlock)
	defer mend()
	s.exec("ALTER TABLE note ALTER stars TYPE int8 USING stars + id")
	for _, p := range s.people { // those of the first node have other addresses
		p.agree(p.notes, teamNotesSQL, p.person%4)
	}
	if now := show(notes.Result()); now != before {
		t.Fatalf("the node was not cut off: %.200s", now)
	}
	mend()
	confined.agree(notes, teamNotesSQL, 1)
	s.settled()
	s.finish(0)
	if resets := confined.Stats().Resets; resets > 0 {
		t.Errorf("the column came back only with %d full resyncs", resets)
	}
}

func TestARollingRestartBehindHAProxyDisconnectsNobody(t *testing.T) {
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 3})
	proxy := w.startHAProxy()
	c := w.gather(36, func(int) []string { return []string{proxy} })
	restarted := make(chan error, 1)
	go func() {
		var err error
		for _, node := range w.Nodes {
			err = errors.Join(err, node.Restart(w.Context()))
		}
		restarted <- err
	}()
	var longest time.Duration
	for len(restarted) == 0 {
		longest = max(longest, whileRunning(func() { c.currentAndWriting() }))
	}
	w.must(<-restarted)
	c.finish(0)
	c.wantNoDisconnection()
	t.Logf("the longest wait for a commit or a write was %v", longest)
	if longest > time.Second || c.sockets() < 2*len(c.people) {
		t.Errorf("that is too long, or %d sockets are too few for everybody to have moved", c.sockets())
	}
}
