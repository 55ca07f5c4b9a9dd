package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
)

const needsGap = 5 * time.Second

// logNeeds says once when Levada begins to wait for a person, and once when that ends. It runs beside each tailer.
func logNeeds(ctx context.Context, in *install.Installation, log *slog.Logger) {
	var said []pg.Need
	for ticker := time.Tick(needsGap); ; {
		asking, cancel := context.WithTimeout(ctx, needsGap)
		needs, err := inspect.Needs(asking, in)
		cancel()
		for _, need := range needs {
			if !slices.Contains(said, need) {
				log.Warn(need.String(), "needs", need.Kind)
				said = append(said, need)
			}
		}
		if err == nil { // the tailer reports a Postgres that does not answer
			if len(said) > 0 && len(needs) == 0 {
				log.Info("nothing waits for an operator any more")
			}
			said = needs
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker:
		}
	}
}
