package changelog

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/ports/porttest"
)

func startCluster(t *testing.T, secure *tls.Config) (servers []*Server, urls []string) {
	routes := []string{porttest.Addr(t), porttest.Addr(t), porttest.Addr(t)}
	for i, route := range routes {
		config := ServerConfig{Name: fmt.Sprint("log", i), RouteListen: route, Routes: routes, TLS: secure}
		config.Listen = porttest.Addr(t) // for it to come back on
		servers = append(servers, startServer(t, config))
		urls = append(urls, servers[i].URL())
	}
	return servers, urls
}

// wire leads to a server. While it is locked it holds all bytes, as a machine that has died does.
type wire struct {
	sync.RWMutex
	url string
}

func layWire(t *testing.T, to string) *wire {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	w := &wire{url: "nats://" + listener.Addr().String()}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", strings.TrimPrefix(to, "nats://")); err == nil {
				go w.carry(near, far)
				go w.carry(far, near)
			}
		}
	}()
	return w
}

func (w *wire) carry(to io.WriteCloser, from io.Reader) {
	defer to.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		w.RLock()
		_, writeErr := to.Write(buffer[:n])
		w.RUnlock()
		if err != nil || writeErr != nil {
			return
		}
	}
}

// connectByWires returns the wire of the home connection too.
func connectByWires(t *testing.T, urls []string) (*Log, *wire) {
	wires, through := map[string]*wire{}, ""
	for _, url := range urls {
		w := layWire(t, url)
		wires[w.url], through = w, through+w.url+","
	}
	l := connect(t, Config{URLs: through})
	for _, n := range l.failover.all {
		await(t, "a connection", n.up.Load)
	}
	return l, wires[l.failover.all[0].conn.ConnectedUrl()]
}

func TestSilentServerIsLeftBeforeItsPingsFailAndTakenBackAfter(t *testing.T) {
	t.Parallel()
	_, urls := startCluster(t, nil)
	tailer, tailers := connectByWires(t, urls)
	reader, readers := connectByWires(t, urls)
	s, r, version := startScript(t, tailer, "e", 1, 0), newReader(t, reader, 1), uint64(1)
	deliver := func() {
		version++
		s.send(commit(version, 1))
		wantRead(t, r, commit(version, 1))
	}
	for l, w := range map[*Log]*wire{tailer: tailers, reader: readers} {
		home := l.failover.all[0]
		atHome := func() bool { deliver(); return l.failover.selection.Load().serverConn == home }
		await(t, "the home connection", atHome)
		w.Lock()
		deliver()
		deliver()
		if !home.up.Load() {
			t.Error("the commits waited for the pings")
		}
		w.Unlock()
		await(t, "the home connection again", atHome)
	}
}

func TestNeedlessMovesMakeTheNextSlowerForAWhile(t *testing.T) {
	var d flapDamping
	move := func(at, extra time.Duration) time.Duration {
		d.left = at
		d.cameBack(at + extra)
		return d.timeout(at + extra)
	}
	for i, want := range []time.Duration{1, 1, 2, 2, 2, 4, 4, 4, 4} {
		if got := move(time.Duration(i)*time.Second, keepaliveGap); got != want*failoverAfter {
			t.Errorf("after %d needless moves: %v", i+1, got)
		}
	}
	if got := move(time.Minute, 5*time.Second); got != failoverAfter {
		t.Errorf("much later, after a real outage: %v", got)
	}
}
