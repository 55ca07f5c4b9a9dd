package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
)

// inContainer returns a program that runs levada with mounts of its own, where it finds a limit of 512 MiB.
func inContainer(t *testing.T) string {
	const script = `#!/bin/sh
exec unshare -rm sh -ec 'mount -t tmpfs tmpfs /sys/fs/cgroup; cd /sys/fs/cgroup; mkdir memory
	echo 536870912 | tee memory.max >memory/memory.limit_in_bytes; cd "$OLDPWD"; exec "$@"' sh `
	program := filepath.Join(t.TempDir(), "levada")
	if err := os.WriteFile(program, []byte(script+"'"+clustertest.Binary(t)+`' "$@"`), 0o700); err != nil {
		t.Fatal(err)
	} else if said, err := exec.Command(program, "--help").CombinedOutput(); err != nil {
		t.Skipf("this machine gives a process no mounts of its own: %s", said)
	}
	return program
}

// Nothing enforces the limit. Mapped files do not count, since the kernel could take those back.
func TestAFirstCopyFitsInASmallContainer(t *testing.T) {
	const ddl = "CREATE TABLE doc (id int PRIMARY KEY, team int, body text); CREATE INDEX ON doc (team)"
	fourCores := func(p *devcluster.Process) { p.Env = append(p.Env, "GOMAXPROCS=4") }
	w := start(t, openTables(ddl, "doc"), devcluster.Options{Binary: inContainer(t), Tune: fourCores})
	node := w.Nodes[0]
	w.must(node.Wipe())
	const inUse = "SELECT count(active_pid) FROM pg_replication_slots"
	w.until("the slot is free", func() bool { return w.value(inUse) == "0" })
	w.exec("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	w.exec("INSERT INTO doc SELECT i, i % 200, repeat(md5(i::text), 30) FROM generate_series(1, 250000) i")
	w.must(node.Start())
	peak := 0
	w.until("the node is ready", func() bool {
		peak = max(peak, memory(node, "RssAnon"))
		return status(node.Addr, "/ready") == 200
	})
	if peak > 512 {
		t.Errorf("the first copy took %d MiB", peak)
	}
}
