package admin

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/levada-sync/levada/internal/pg/upstream"
)

var needsOperator = metric{name: "needs_operator", label: "kind",
	help: "1 while Levada waits for a person. levada status says why, and gives the command."}.desc()

type needsCollector struct{ needs *cached[[]upstream.Need] }

func newNeedsCollector(db *upstream.DB) needsCollector {
	return needsCollector{&cached[[]upstream.Need]{life: slotLife, fetch: db.Needs}}
}

func (needsCollector) Describe(descs chan<- *prometheus.Desc) { descs <- needsOperator }

// Collect leaves out a kind of which Postgres could tell nothing.
func (c needsCollector) Collect(out chan<- prometheus.Metric) {
	needs, err := c.needs.get()
	for _, kind := range upstream.NeedKinds() {
		waits := slices.ContainsFunc(needs, func(n upstream.Need) bool { return n.Kind == kind })
		if waits || err == nil {
			out <- prometheus.MustNewConstMetric(needsOperator, prometheus.GaugeValue, truth(waits), kind)
		}
	}
}
