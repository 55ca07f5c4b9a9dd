package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
)

func TestReadersGetTheLogsHeartbeats(t *testing.T) {
	t.Parallel()
	urls := background(t, "postgres --port 0 --workload "+odd+" --dir "+filepath.Join(t.TempDir(), "pg"), 2)
	const secret = "a-secret-that-is-long-enough-to-sign-with"
	config, err := lab(t, "config --workload "+odd+" --secret "+secret+" --upstream "+urls[0]).Output()
	if err != nil {
		t.Fatal(err)
	}
	cluster := clustertest.Start(t, devcluster.Options{Config: config, Upstream: urls[1], LogServers: 1})
	output, err := lab(t, fmt.Sprintf(
		"readers --readers 5 --warmup 1s --for 3s --upstream %s --log nats://%s --cluster-secret %s",
		urls[0], cluster.Logs[0].Addr, cluster.Secret)).Output()
	var commits int
	if _, scanErr := fmt.Sscanf(string(output), "5 readers got the same %d commits", &commits); err != nil || commits == 0 {
		t.Fatalf("%s: %v, %v", output, err, scanErr)
	}
}
