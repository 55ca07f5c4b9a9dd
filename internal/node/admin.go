package node

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// serveAdmin asks for no credentials, which is why its address is on loopback unless the operator chooses another.
func (n *Node) serveAdmin(ctx context.Context) error {
	if n.admin == nil {
		return nil
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		statsCollector(n.Stats), collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /stats", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(n.Stats()) // fails only if the asker has gone
	})
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)

	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return server.Serve(n.admin)
}

// statsCollector shows each counter of /stats as levada_NAME.
type statsCollector func() map[string]int64

// Describe names nothing ahead, since some counters appear only once they have counted.
func (statsCollector) Describe(chan<- *prometheus.Desc) {}

func (stats statsCollector) Collect(metrics chan<- prometheus.Metric) {
	for name, value := range stats() {
		desc := prometheus.NewDesc("levada_"+name, "", nil, nil)
		metrics <- prometheus.MustNewConstMetric(desc, prometheus.UntypedValue, float64(value))
	}
}
