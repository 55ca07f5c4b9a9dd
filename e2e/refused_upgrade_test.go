package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// The running node stands for one of an earlier release, which could sync nothing after an upgrade.
func TestACommandThatIsRefusedUpgradesNothing(t *testing.T) {
	t.Parallel()
	const serve = "levada serve --listen 127.0.0.1:0 --admin '' --any-query --allow-weak-secrets"
	misspelt := app{config: `{"tables": {"itme": {}}, "rules": {}}`}
	for _, c := range []struct {
		name, command, says string
		file                app
		stopped             bool // the earlier release's node
	}{
		{"apply", "levada apply", "itme", misspelt, false},
		{"serve", serve, "another process is serving", openItems, false},
		{"serve alone", serve, "itme", misspelt, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			w := start(t, app{"CREATE TABLE item (id int PRIMARY KEY)", openItems.config}, devcluster.Options{})
			if c.stopped {
				w.Nodes[0].Interrupt()
			}
			const installed = "SELECT version || ' ' || (SELECT id FROM levada.epoch) FROM levada.meta"
			pgtest.Exec(t, w.Upstream, "UPDATE levada.meta SET version = version - 1")
			before := w.value(installed)

			s := w.shell("LEVADA_UPSTREAM=" + w.Upstream)
			w.must(os.WriteFile(filepath.Join(s.dir, "levada.json"), c.file.configText(), 0o600))
			s.run(c.command).want(1, c.says)
			if after := w.value(installed); after != before {
				t.Errorf("the installation went from %s to %s", before, after)
			}
		})
	}
}
