package follow

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/follow/peer"
	"github.com/levada-sync/levada/internal/pg/install"
)

const (
	failoverBound = 5 * time.Second
	// An election takes 4 s at the least. A frozen server is noticed after 1.5 s at the most.
	electionBound = 3900 * time.Millisecond
)

// stream waits until the stream has a leader and has stored a version, and describes it.
func (w *world) stream(version uint64) (info *jetstream.StreamInfo) {
	api, err := jetstream.New(w.connect().Bus(), jetstream.WithDefaultTimeout(time.Second))
	must(w.t, err)
	await(w.t, "the stream", func() bool {
		stream, err := api.Stream(w.t.Context(), "LEVADA")
		if err != nil {
			return false
		}
		info = stream.CachedInfo()
		head, err := stream.GetLastMsgForSubject(w.t.Context(), "levada.stored.*")
		if err != nil {
			return false
		}
		last, _ := strconv.ParseUint(head.Header.Get("Levada-Last"), 10, 64)
		return last >= version && (len(w.servers) == 1 || info.Cluster.Leader != "")
	})
	return info
}

func (w *world) leader() *process {
	name := w.stream(0).Cluster.Leader
	return w.servers[slices.IndexFunc(w.servers, func(p *process) bool { return p.role.Name == name })]
}

// measure starts the nodes' timings afresh.
func measure(nodes ...*node) {
	for _, n := range nodes {
		n.mu.Lock()
		n.seen.longestStall, n.seen.waits = 0, nil
		n.mu.Unlock()
	}
}

// wantNoStall waits for a new commit, and checks the longest time without a tick since measure.
func (w *world) wantNoStall(bound time.Duration, nodes ...*node) {
	w.t.Helper()
	count, longest := w.grow(1), time.Duration(0)
	for _, n := range nodes {
		longest = max(longest, n.awaitCount(count).longestStall)
	}
	w.t.Logf("longest stall: %v", longest)
	if longest > bound {
		w.t.Errorf("no tick for %v; the bound is %v", longest, bound)
	}
}

func TestLosingTheLogsLeaderDelaysNobody(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			w.write(5 * time.Millisecond)
			nodes := []*node{w.current(), w.current(), w.current(), w.current()}
			leader := w.leader()
			measure(nodes...)
			leader.signal(signal)
			w.wantNoStall(electionBound, nodes...)
			if replicas := w.stream(nodes[0].state().version).Config.Replicas; replicas != 3 {
				t.Errorf("%d replicas", replicas)
			}
			w.wantNoStall(electionBound, nodes...)
			nodes[0].want(0, 1, 0)
			for _, n := range nodes[1:] {
				n.want(0, 0, 1)
			}
		})
	}
}

func (w *world) killServers(then func(dir string)) {
	for _, server := range w.servers {
		server.kill()
	}
	for _, server := range w.servers {
		then(server.role.Dir)
	}
}

func (w *world) startServers() {
	for _, server := range w.servers {
		server.start()
	}
}

func TestLogThatLosesAllItsDisks(t *testing.T) {
	w := newWorld(t, 3)
	w.write(5 * time.Millisecond)
	live, old := w.current(), w.current()
	old.stop()
	w.awaitConfirmed(live.awaitCount(w.grow(1)).version)
	w.tailers[0].kill() // and with it the batches in its memory
	w.killServers(func(dir string) { must(t, os.RemoveAll(dir)) })
	w.startServers()
	w.addTailer()

	missed := w.grow(1)
	live.awaitCount(missed)
	live.want(0, 1, 0)
	old = w.restart(old)
	if s := old.awaitCount(w.grow(1)); s.begunAt < missed || old.Stats()["log_gaps"] != 1 {
		t.Errorf("began with %d of %d rows, after %d gaps", s.begunAt, missed, old.Stats()["log_gaps"])
	}
	old.want(0, 0, 1)
}

// The stream goes back to an earlier state of its disk, with batches that it had acknowledged.
func TestLogThatLosesItsTail(t *testing.T) {
	w := newWorld(t, 1)
	w.write(5 * time.Millisecond)
	live, old := w.current(), w.current()
	old.stop()
	w.stream(old.state().version)
	earlier := t.TempDir()
	w.killServers(func(dir string) { must(t, os.CopyFS(earlier, os.DirFS(dir))) })
	w.startServers()
	w.stream(live.awaitCount(w.grow(1)).version)
	w.killServers(func(dir string) { must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(earlier)))) })
	w.startServers()

	w.stream(live.awaitCount(w.grow(1)).version)
	w.awaitConfirmed(live.state().version)
	w.tailers[0].kill() // so that only the stream has what the old node lacks
	w.addTailer()
	old = w.restart(old)
	old.awaitCount(w.grow(1))
	old.want(0, 0, 0)
	live.want(0, 1, 0)
}

// loseLog leaves a gap that the slot cannot fill.
func (w *world) loseLog() {
	w.awaitConfirmed(uint64(w.number("select pg_current_wal_insert_lsn() - '0/0' from grow(5)")))
	w.tailers[0].kill()
	w.killServers(func(dir string) { must(w.t, os.RemoveAll(dir)) })
	w.startServers()
	w.addTailer()
}

func TestGapThatNoNodeCanFillIsFilledFromPostgres(t *testing.T) {
	w := newWorld(t, 1)
	n := w.current()
	n.stop()
	w.loseLog()
	n = w.restart(n)
	n.awaitCount(w.grow(1))
	n.want(0, 1, 0)
}

const (
	holder = `select coalesce(max(active_pid), 0) from pg_replication_slots
		where database = current_database() and not temporary`
	secondHolder = `select coalesce(max(active_pid), 0) from pg_replication_slots
		where database = current_database() and slot_name like '%\_second'`
)

// Postgres leaves the slot with a frozen holder for 2 s, and for good here, since its sender is frozen too.
func TestSecondTailerDeliversWhileTheSlotIsStuck(t *testing.T) {
	w := newWorld(t, 1)
	n := w.current()
	w.addTailer()
	await(t, "a second tailer", func() bool { return w.number(secondHolder) != 0 })
	sender := int(w.number(holder))
	must(t, syscall.Kill(sender, syscall.SIGSTOP))
	defer syscall.Kill(sender, syscall.SIGCONT)
	w.tailers[0].signal(syscall.SIGSTOP)
	n.awaitCount(w.grow(1))
	n.awaitCount(w.grow(50_000))
	if w.number(holder) != int64(sender) {
		t.Fatal("the slot changed hands")
	}

	must(t, syscall.Kill(sender, syscall.SIGCONT))
	await(t, "the second to hold the slot, and only that", func() bool {
		return w.number(secondHolder) == 0 && w.number(holder) != 0 && w.number(holder) != int64(sender)
	})
	w.tailers[0].signal(syscall.SIGCONT)
	await(t, "the former holder to be the second", func() bool { return w.number(secondHolder) != 0 })
	w.awaitConfirmed(n.awaitCount(w.grow(1)).version)
	n.want(0, 1, 0)
}

func TestTailerFailsOver(t *testing.T) {
	w := newWorld(t, 1)
	w.write(5 * time.Millisecond)
	n := w.current()
	first, second := w.tailers[0], w.addTailer()
	// What the former holder had already sent can still make a tick, so each step waits for the slot to change hands.
	step := func(fault func()) {
		before := w.number(holder)
		measure(n)
		fault()
		await(t, "another holder", func() bool { now := w.number(holder); return now != 0 && now != before })
		w.wantNoStall(failoverBound, n)
	}
	step(func() { first.signal(syscall.SIGSTOP) })
	first.signal(syscall.SIGCONT)
	w.awaitConfirmed(n.awaitCount(w.grow(1)).version)
	step(second.kill)
	n.want(0, 1, 0)
	// The one tailer that is left holds the slot, so it must give up the second.
	const count = "select count(*) from pg_replication_slots where database = current_database()"
	await(t, "the second slot to go", func() bool { return w.number(count+" and temporary") == 0 })
	if slots := w.number(count); slots != 1 {
		t.Errorf("%d slots", slots)
	}
}

func TestTailerCutOffFromTheLogGivesUpTheSlot(t *testing.T) {
	t.Parallel()
	w := installedWorld(t, pgtest.Database(t))
	w.servers, w.urls = startLogServers(t, 3)
	startProcess(t, role{Upstream: w.url, Log: "nats://" + w.servers[0].role.Listen})
	n := w.current()
	w.addTailer()
	w.awaitConfirmed(n.state().version)
	measure(n)
	w.servers[0].kill()
	w.wantNoStall(failoverBound, n)
	n.want(0, 1, 0)
}

// The source dies with its checkpoint half sent. No other node has one.
func TestCutCheckpointFallsBackToPostgres(t *testing.T) {
	w := newWorld(t, 1)
	w.grow(50_000)
	var giving atomic.Bool
	cut := make(chan struct{})
	source := startNode(t, w.url, t.TempDir(), w.connect(), func(c *Config) {
		c.Strain = func() Strain { giving.Store(true); <-cut; return Strain{} } // so the transfer cannot end by itself
	})
	source.awaitCount(1)
	n := w.node()
	await(t, "a transfer", giving.Load)
	source.peers.Close()
	close(cut)
	source.stop()
	n.awaitCount(w.grow(1))
	n.want(0, 1, 0)
}

// The log loses all that it has before the node that has fetched a checkpoint reads it.
func TestANodeCatchesUpThoughTheLogNoLongerReachesItsCheckpoint(t *testing.T) {
	w := newWorld(t, 1)
	source := w.current()
	await(t, "a mark", func() bool { return w.number("select count(*) from levada.mark") > 0 })
	source.awaitCount(w.grow(1))
	f, err := Open(Config{Dir: t.TempDir(), Upstream: database(w.url), Log: w.connect(), Secret: clusterSecret, Logger: testLogger(t)})
	must(t, err)
	current, err := f.awaitPostgres(t.Context())
	must(t, err)
	_, err = f.fetcher.Replace(t.Context(), current.origin, current.secret, ErrNewEpoch)
	must(t, err)
	source.stop()
	w.loseLog()
	n := runNode(t, f)
	n.awaitCount(w.grow(1))
	if n.want(0, 0, 1); n.Stats()["copy_repairs"] != 1 {
		t.Errorf("%d repairs", n.Stats()["copy_repairs"])
	}
}

// It has a server of its own, or every other test's slot would read through its rows too.
func TestMillionRowTransactionCutByATailersDeath(t *testing.T) {
	t.Parallel()
	w := startWorld(t, pgtest.Server(t, localpg.Options{}).URL("postgres"), 1)
	n := w.current()
	before := w.stream(n.state().version).State.Bytes
	pgtest.Exec(t, w.url, "alter table item add extra int; select grow(1000000)")
	count := w.number("select n from item where id = 0")
	await(t, "parts in the stream", func() bool { return w.stream(0).State.Bytes > before+1<<20 })
	w.tailers[0].kill()
	t.Logf("killed the tailer with %d bytes in the stream", w.stream(0).State.Bytes)
	w.addTailer()
	if s := n.awaitCount(count); s.pieces < 10 || s.largestTick > 100_000 {
		t.Errorf("%d pieces, and at most %d changes in a tick", s.pieces, s.largestTick)
	}
	n.awaitCount(w.grow(1))
	n.want(0, 1, 0)
}

func TestHundredNodesStartAtOnceWithOneCopyFromPostgres(t *testing.T) {
	w := newWorld(t, 1)
	w.write(100 * time.Millisecond)
	var nodes []*node
	for range 100 {
		nodes = append(nodes, w.node())
	}
	var copies, checkpoints int64
	for _, n := range nodes {
		n.awaitCount(1)
		copies, checkpoints = copies+n.Stats()["postgres_copies"], checkpoints+n.Stats()["checkpoints_taken"]
	}
	if copies != 1 || checkpoints != 99 {
		t.Errorf("%d copies from Postgres and %d checkpoints", copies, checkpoints)
	}
	count := w.grow(10)
	for _, n := range nodes {
		if s := n.awaitCount(count); len(s.ends) > 0 {
			t.Errorf("a node ended for %v", s.ends)
		}
	}
}

func TestCheckpointOverTLS(t *testing.T) {
	w := newWorld(t, 1)
	issuer := httptest.NewTLSServer(nil) // for its certificate
	defer issuer.Close()
	trusted := x509.NewCertPool()
	trusted.AddCert(issuer.Certificate())
	start := func(roots *x509.CertPool) *node {
		n := startNode(t, w.url, t.TempDir(), w.connect(), func(c *Config) {
			c.TLS = &tls.Config{Certificates: issuer.TLS.Certificates, RootCAs: roots}
		})
		n.awaitCount(1)
		return n
	}
	start(trusted).want(0, 1, 0)
	start(trusted).want(0, 0, 1)
	start(x509.NewCertPool()).want(0, 1, 0)
}

func TestCheckpointNeedsBothSecrets(t *testing.T) {
	w := newWorld(t, 1)
	source := w.current().peers
	identity, err := install.New(database(w.url)).Identity(t.Context())
	must(t, err)
	for authorization, want := range map[string]int{
		"": http.StatusUnauthorized,
		peer.Credential(nil, clusterSecret, source.Nonce):             http.StatusUnauthorized,
		peer.Credential(identity.Secret, "", source.Nonce):            http.StatusUnauthorized,
		peer.Credential(identity.Secret, clusterSecret, "another's"):  http.StatusUnauthorized,
		peer.Credential(identity.Secret, clusterSecret, source.Nonce): http.StatusOK,
	} {
		request, _ := http.NewRequest(http.MethodGet, source.URL+"/checkpoint", nil)
		request.Header.Set("Authorization", authorization)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("%q got %s", authorization, response.Status)
		}
	}
}
