package admin

import (
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
)

var needsOperator = metric{name: "needs_operator", label: "kind",
	help: "1 while Levada waits for a person. levada status says why, and gives the command."}.desc()

type needsCollector struct{ needs *cached[[]pg.Need] }

func newNeedsCollector(in *install.Installation) needsCollector {
	return needsCollector{&cached[[]pg.Need]{life: slotLife, fetch: func(ctx context.Context) ([]pg.Need, error) { return inspect.Needs(ctx, in) }}}
}

func (needsCollector) Describe(descs chan<- *prometheus.Desc) { descs <- needsOperator }

// Collect leaves out a kind of which Postgres could tell nothing.
func (c needsCollector) Collect(out chan<- prometheus.Metric) {
	needs, err := c.needs.get()
	for _, kind := range inspect.NeedKinds() {
		waits := slices.ContainsFunc(needs, func(n pg.Need) bool { return n.Kind == kind })
		if waits || err == nil {
			out <- prometheus.MustNewConstMetric(needsOperator, prometheus.GaugeValue, truth(waits), kind)
		}
	}
}
