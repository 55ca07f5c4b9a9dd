//go:build knownbugs

package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/devcluster"
)

// A running node loses its files. It may recover, or exit so that it is started again, but not stay up and useless.
func TestANodeOutlivesItsEmptiedFolderOrExits(t *testing.T) {
	for name, pattern := range map[string]string{"control: only the runs": "copy/copy/*", "the folder is emptied": "*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := start(t, bank, devcluster.Options{LogServers: 1})
			n := w.Nodes[0]
			paths, _ := filepath.Glob(filepath.Join(n.Data, pattern))
			for _, path := range paths {
				w.must(os.RemoveAll(path))
			}
			time.Sleep(25 * time.Second) // until the copy is next saved
			w.exec("INSERT INTO tally VALUES (1, 7)")
			u := w.connect(1, client.Options{})
			q := u.open(myTally, nil)
			ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
			defer cancel()
			_, err := u.Wait(ctx, func(s *client.Snapshot) bool { return len(s.Results[q.ID()].Rows) == 1 })
			if err != nil && n.Running() {
				output := n.Output()
				last, _, _ := strings.Cut(output[max(strings.LastIndex(output, "stopped following"), 0):], "\n")
				t.Errorf("70 s later the node serves nobody; /live answers %d and /ready %d: %s",
					status(n.Addr, "/live"), status(n.Addr, "/ready"), last)
			}
		})
	}
}
