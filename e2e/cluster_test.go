package e2e

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// leakableSlots leaves out only the second tailer's, and only if it goes with its connection.
const leakableSlots = `FROM pg_replication_slots WHERE NOT (temporary AND slot_name LIKE 'levada\_%\_second')`

// untilConfirmed waits until the slot has let go of every commit so far, so that only the log has them.
func (w *world) untilConfirmed() {
	w.Helper()
	const sql = "SELECT bool_and(confirmed_flush_lsn >= $1::text::pg_lsn) FROM pg_replication_slots"
	now := w.value("SELECT pg_current_wal_lsn()")
	w.until("the slot is confirmed", func() bool { return w.value(sql, now) == "true" })
}

func TestRollingRestartOfEveryProcessNeedsNoResync(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 3, Tailers: 2, Nodes: 3, SeparateRecords: true})
	c := w.gather(24, nil)
	for _, p := range w.Processes() {
		w.restart(p)
		t.Logf("%s was restarted, and %v later all were current", p.Name, c.current().Round(time.Millisecond))
	}
	w.must(w.RecordPostgres.Restart(w.ctx()))
	w.must(w.Postgres.Restart(w.ctx()))
	c.finish(0)
	for _, p := range w.Logs {
		w.until(p.Name+" is healthy", func() bool { return status(p.Admin, "/healthz") == 200 })
	}
	if copies := w.stat("postgres_copies") + w.stat("checkpoints_taken"); copies > 0 {
		t.Errorf("%d nodes did not continue from their disks", copies)
	}
}

func TestTailerFailsOverWithinFiveSeconds(t *testing.T) {
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 2, Nodes: 3})
	c := w.gather(12, nil)
	sockets := c.sockets()
	check := func(after string) {
		took := c.current()
		t.Logf("after a %s, all were current in %v", after, took.Round(time.Millisecond))
		if took > 5*time.Second {
			t.Error("that is too long")
		}
	}

	killed := w.Holder()
	killed.Kill()
	check("kill")
	w.restart(killed)
	frozen := w.Holder()
	frozen.Pause()
	check("freeze")
	frozen.Resume()
	check("former tailer woke")
	c.finish(0)

	if c.sockets() != sockets {
		t.Errorf("%d clients reconnected", c.sockets()-sockets)
	}
	if slots := w.value("SELECT count(*) " + leakableSlots); slots != "1" {
		t.Errorf("Postgres has %s slots", slots)
	}
	w.exec("CREATE TABLE unsynced AS SELECT generate_series(1, 100000)")
	w.untilConfirmed()
}

func TestLogThatLosesServersOrDisksCostsOnlyTime(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 3, Nodes: 2})
	c := w.gather(12, nil)
	for _, p := range w.Logs { // one of them is the leader when it dies
		p.Kill()
		c.current()
		w.restart(p)
	}

	// This node can no longer get from the log what it misses.
	behind := w.Nodes[0]
	if w.Holder() == behind {
		behind = w.Nodes[1]
	}
	behind.Kill()
	c.current()
	w.untilConfirmed()
	wipeLog := func() {
		for _, p := range w.Logs {
			w.must(p.Wipe())
		}
		for _, p := range w.Logs {
			w.restart(p)
		}
	}
	wipeLog()
	c.current()
	other := w.Nodes[1-behind.Index]
	w.must(other.Stop()) // and its tailer forgets what it had in memory
	wipeLog()            // where it may have stored that again by now
	w.restart(other)
	w.restart(behind)
	if w.stat("checkpoints_taken", behind) != 1 {
		t.Error("the node with the old disk did not take a checkpoint")
	}
	c.current()
	other.Kill()
	c.finish(0)
}

// rewinder returns a function that puts a folder back as it is now. Nothing may be using the folder at either time.
func (w *world) rewinder(dir string) func() {
	saved := filepath.Join(w.TempDir(), "saved")
	w.must(exec.Command("cp", "-a", dir, saved).Run())
	return func() {
		w.must(os.RemoveAll(dir))
		w.must(exec.Command("cp", "-a", saved, dir).Run())
	}
}

func TestLogThatLosesItsTail(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 2})
	c := w.gather(12, nil)
	log, absent := w.Logs[0], w.Nodes[0]
	w.must(log.Stop())
	rewind := w.rewinder(log.Data)
	w.restart(log)
	absent.Kill()
	c.current()
	w.untilConfirmed()

	w.Tailers[0].Kill()
	log.Kill()
	rewind()
	for _, p := range []*devcluster.Process{log, w.Tailers[0], absent} {
		w.restart(p)
	}
	c.current()
	w.Nodes[1].Kill()
	c.finish(0)
}

func TestLogKeepsOnlySoMuch(t *testing.T) {
	t.Parallel()
	const mib = 8
	w := start(t, bank, devcluster.Options{LogServers: 1, Tune: func(p *devcluster.Process) {
		p.Env = append(p.Env, fmt.Sprint("LEVADA_LOG_MIB=", mib))
	}})
	c := w.gather(4, nil)
	for i := range 40 { // about 20 MB, even compressed
		w.exec(fmt.Sprintf(`INSERT INTO note SELECT 1000 + %d * 1000 + n, 9,
			(SELECT string_agg(md5(random()::text || n + k), '') FROM generate_series(1, 32) k)
			FROM generate_series(1, 1000) n`, i))
	}
	c.finish(0)
	w.untilConfirmed()
	response, err := http.Get("http://" + w.Logs[0].Admin + "/jsz")
	w.must(err)
	defer response.Body.Close()
	var stored struct{ Bytes int }
	w.must(json.NewDecoder(response.Body).Decode(&stored))
	if stored.Bytes < mib<<19 || stored.Bytes > mib<<20 {
		t.Errorf("the log holds %d bytes", stored.Bytes)
	}
}

func TestNodeWithABadDiskTakesACheckpoint(t *testing.T) {
	t.Parallel()
	w := start(t, bank, devcluster.Options{LogServers: 1, Tailers: 1, Nodes: 4})
	if copies := w.stat("postgres_copies"); copies != 1 {
		t.Errorf("four nodes starting at once made %d copies from Postgres", copies)
	}
	c := w.gather(12, nil)
	empty, damaged := w.Nodes[0], w.Nodes[1]
	w.must(empty.Wipe())
	damaged.Interrupt()
	w.must(filepath.WalkDir(damaged.Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for i := 0; i < len(data); i += 64 {
			data[i] ^= 0x10
		}
		return os.WriteFile(path, data, 0o600)
	}))
	for _, node := range []*devcluster.Process{empty, damaged} {
		w.restart(node)
		if w.stat("checkpoints_taken", node) != 1 || w.stat("postgres_copies", node) != 0 {
			t.Errorf("%s is ready without a checkpoint", node.Name)
		}
	}
	w.Nodes[2].Kill()
	w.Nodes[3].Kill()
	c.finish(0)
}

// LEVADA_E2E_NODES=100 is the full size, which needs more than two cores.
func TestManyNodesFollowOneLog(t *testing.T) {
	nodes := 20
	if text := os.Getenv("LEVADA_E2E_NODES"); text != "" {
		nodes, _ = strconv.Atoi(text)
	}
	began := time.Now()
	options := devcluster.Options{LogServers: 3, Tailers: 2, Nodes: nodes, SeparateRecords: true}
	options.Postgres.Settings = map[string]string{"max_connections": strconv.Itoa(100 + 5*nodes)}
	options.Tune = func(p *devcluster.Process) { p.Env = append(p.Env, "GOMAXPROCS=2") }
	w := start(t, bank, options)
	t.Logf("%d nodes were ready in %v", nodes, time.Since(began).Round(time.Millisecond))
	c := w.gather(2*nodes, func(i int) []string { return w.Addrs()[i%nodes:][:1] })
	var times []string
	for range 10 {
		times = append(times, c.current().Round(time.Millisecond).String())
	}
	t.Logf("a commit reached the last client in %s", strings.Join(times, ", "))
	c.finish(0)
	slots, copies := w.value("SELECT count(*) "+leakableSlots), w.stat("postgres_copies")
	if slots != "1" || copies != 1 {
		t.Errorf("Postgres has %s slots, and gave %d copies", slots, copies)
	}
}
