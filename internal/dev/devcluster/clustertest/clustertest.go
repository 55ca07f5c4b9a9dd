// Package clustertest starts clusters for tests. Any goroutine of a test may use it.
package clustertest

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

const startPatience = 3 * time.Minute

// The binary has a fixed place in the checkout, so that go build does nothing when it is up to date.
var build = sync.OnceValues(func() (string, error) {
	if binary := os.Getenv("LEVADA_TEST_BINARY"); binary != "" {
		return binary, nil
	}
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	// Test packages run at the same time, and none may replace a binary that another is starting.
	binary := filepath.Join(root, ".tools", "test", filepath.Base(os.Args[0]), "levada")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "./cmd/levada")
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build levada: %w\n%s", err, output)
	}
	return binary, nil
})

// Binary returns the path of levada, built once from this checkout, or $LEVADA_TEST_BINARY.
func Binary(t testing.TB) string {
	t.Helper()
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start starts a cluster that stops with the test. If the test failed, it shows the end of each process's output.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = Binary(t)
	}
	settings := map[string]string{"timezone": pgtest.TimeZone}
	maps.Copy(settings, options.Postgres.Settings)
	options.Postgres.Settings = settings
	ctx, cancel := context.WithTimeout(t.Context(), startPatience)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, p := range cluster.Processes() {
				t.Logf("the output of %s ends:\n%s", p.Name, p.Tail())
			}
		}
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}
