package admin

import (
	"cmp"
	"maps"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/protocol"
)

// metric shows counters of /stats to Prometheus. Every label's values are listed, so no client can add a series.
type metric struct {
	name, help string
	label      string
	stats      map[string]string // by the label's value
}

func one(name, stat, help string) metric {
	return metric{name: name, help: help, stats: map[string]string{"": stat}}
}

func by(name, label, prefix, values, help string) metric {
	m := metric{name: name, help: help, label: label, stats: map[string]string{}}
	for value := range strings.FieldsSeq(values) {
		m.stats[value] = prefix + value
	}
	return m
}

// A name that ends in _total is a counter's, and any other a gauge's.
var metrics = []metric{
	one("behind_seconds", "behind_ms", "Age of the copy's latest commit. Heartbeats keep it under 0.3."),
	one("engine_busy_seconds_total", "engine_busy_us",
		"Time at work of the workers that run views and groups. At a rate near engine_workers, the node is full."),
	one("engine_workers", "engine_workers", "Workers that run views and groups: one for each core."),
	one("busy_hold_seconds", "busy_hold_ms", "How long the changes of a client that gets many are held to share a patch."),
	one("tasks_waiting", "tasks_waiting", "Tasks that wait for a worker."),
	one("tasks_late_seconds", "tasks_late_ms",
		"How long tasks wait beyond their due times. Users who are over their share cannot raise it."),
	{name: "work_seconds_total", help: "Work done for users, as it was charged to them.", label: "class", stats: map[string]string{
		"upkeep": "work_upkeep_us", "awaited": "work_awaited_us", "opening": "work_opening_us", "bulk": "work_bulk_us",
		"rebinding": "work_rebinding_us", "arriving": "work_arriving_us", "long": "work_long_us", "background": "work_background_us",
	}},
	one("schema", "schema", "Migrations that the node has followed in this epoch."),
	one("groups_migrating", "groups_migrating", "Groups that have yet to move on to the latest schema."),
	one("ticks_total", "ticks", "Steps of the views to a later version."),
	one("repairs_total", "repairs", "Times that a view took in a tick."),
	one("vain_repairs_total", "vain_repairs", "Those of them that changed nothing."),
	one("repair_work_total", "repair_work", "Changes looked at and rows read to keep views current."),

	one("clients", "clients", "Connected client groups."),
	by("clients_arriving", "stage", "clients_", "waiting loading", "Clients that have not had their first patch."),
	one("connections", "connections", "Open connections on the clients' port."),
	one("first_loads_total", "joined_by_reset", "Clients that were sent everything: new ones, and resyncs."),
	one("resyncs_total", "resets", "Clients that had a replica, and were sent everything again."),
	by("resumes_total", "by", "resumed_by_", "record hello asking",
		"Clients that kept their replica, by how the node learned what that holds."),
	one("clients_steered_total", "clients_steered", "Arrivals that were sent on to a node with less than its share."),
	one("clients_sent_on_total", "clients_sent_on", "Waiting clients that were sent on to a node that could serve them sooner."),
	one("clients_sent_home_total", "clients_sent_home", "New clients that were sent to a node with others who share their rows."),
	by("sockets_closed_total", "code", "closed_", socketCodes(), "Sockets that the node closed, by the error's code."),
	by("unusable_claims_total", "reason", "claims_", "missing mistyped",
		"Tokens that lack a claim which the rules read, or have it in another type. It grants them nothing."),
	one("presence_rooms", "presence_rooms", "Rooms that this node's clients are in."),
	one("presence_seats", "presence_seats", "Places that those clients have in rooms, or wait for."),
	one("presence_frames_total", "presence_frames", "Messages of presence sent to clients."),
	one("presence_bytes_total", "presence_bytes", "Bytes of those messages."),
	one("presence_refusals_total", "presence_refusals", "Times that a client was told that it is outside a room."),
	one("unfit", "unfit", "1 while the node is behind or cannot reach Postgres, and another node is better off."),
	one("moves_asked_total", "moves_asked", "Times that a client was asked to move to another node."),
	one("handovers_total", "clients_prepared", "Clients whose views were opened here while another node served them."),
	one("dials_waiting", "dials_waiting", "Connections that wait before their handshake, as the line to load is long."),
	one("dials_expired_total", "dials_expired",
		"Those that left without a turn: after 12 s, as their clients had gone, or for want of files."),
	one("handshakes_waiting", "handshakes_waiting", "Connections that wait for their TLS handshake to be computed."),
	one("handshakes_skipped_total", "handshakes_skipped", "TLS handshakes not computed, as their clients had given up waiting."),
	one("spares", "spares", "Idle sockets on which other nodes' clients would hear that their node has died."),
	one("clients_watched", "clients_watched", "Clients that have such a socket to another node."),
	one("spares_alarmed_total", "spares_alarmed", "Spare sockets that were told of a silent node."),
	one("spares_refused_total", "spares_refused", "Clients not taken from another socket, as this node was late or not ready."),
	one("http_reads_total", "http_reads", "Reads by the HTTP API."),
	one("http_writes_total", "http_writes", "Writes and mutators by the HTTP API."),
	one("http_following", "http_following", "Queries that are being followed as server-sent events."),
	one("tunnels", "tunnels", "Clients that are served by HTTP requests, as their network refuses WebSockets."),
	one("tunnel_requests_total", "tunnel_requests", "Requests from such clients."),
	one("tunnel_requests_passed_on_total", "tunnel_requests_passed_on", "Those that were for a client of another node."),
	one("compression_saved_bytes_total", "saved_bytes", "Bytes that were not sent, because patches were compressed."),
	one("beats_total", "beats", "Heartbeats sent to clients."),
	one("throttled_messages_total", "throttled_messages", "Messages read late, as their socket sent too many."),

	one("queries", "queries", "Open queries, with those in their grace period."),
	one("queries_waiting", "queries_waiting", "Queries that wait for their view."),
	by("long_waits_total", "cause", "long_waits_", "connection node_full own_work shared_work",
		"Times that a user waited a second or more for an answer or a patch, or until a query was refused."),
	by("queries_refused_total", "code", "refused_", "over_budget overloaded bad_query internal", "Refused queries."),
	one("views", "views", "Running views, each shared by equal queries."),
	one("views_polled", "views_polled", "Views that look at every tick, because routing changes to them cost too much."),
	one("views_hydrating", "views_hydrating", "Views whose rows are being read, or that wait for that."),
	one("hydrations_total", "hydrations", "Times that a view's rows were read from nothing."),
	one("rehydrations_total", "rehydrations", "Those of them that were for a view that had fallen behind."),
	one("hydration_work_total", "hydration_work", "Rows read from the copy for those."),
	one("rows_held", "rows_held", "Rows that views hold. One that two views need counts twice."),
	one("slab_bytes", "slab_bytes", "Memory of the rows and views that lie outside Go's heap."),
	one("slab_used_bytes", "slab_used_bytes", "Of that, what rows and views use now. The rest is routes, and room between blocks."),
	one("view_memory_bytes", "view_bytes", "Memory of views and queries, as it counts against budget.node_mib."),

	one("patches_total", "patches", "Patches made."),
	one("patch_edits_total", "edits", "Rows that were put as an edit of the row that the client held."),
	{name: "patch_rows_total", help: "Rows in patches.", label: "op",
		stats: map[string]string{"put": "puts", "delete": "deletes"}},
	one("sent_bytes_total", "sent_bytes", "Bytes sent to clients."),
	one("received_bytes_total", "received_bytes", "Bytes received from clients."),
	one("link_waits_total", "link_waits", "Times that sending stopped for a moment, as the link was backed up."),
	one("link_pace", "link_pace", "The writes a second that the link is taken to carry for this node."),
	one("sockets_queued", "sockets_queued", "Sockets with frames that wait to be sent."),

	by("writes_total", "outcome", "writes_", "saved rejected held repeated", "Clients' writes, by their outcome."),
	one("write_retries_total", "write_retries", "Attempts at a write that failed for a passing reason."),
	one("writes_paced_total", "writes_paced", "Writes that waited because their user had written very long rows, or had too many rejected."),
	one("writes_given_up_total", "writes_given_up", "Of the rejected, those that kept failing or timing out."),
	one("write_wait_seconds", "write_wait_ms", "How long the oldest write that is being tried has waited."),
	one("postgres_lost_seconds", "postgres_lost_ms", "Time since Postgres last answered on the writes' way. Normally under 1."),
	one("write_connections_replaced_total", "write_connections_replaced", "Connections to Postgres that went silent."),
	one("writes_queued", "writes_queued", "Writes that wait for Postgres or for the mutators' backend."),

	by("records_total", "event", "records_", "written fenced dropped found missing damaged collected",
		"What became of records."),
	one("record_failures_total", "record_failures", "Statements that the record database failed."),
	one("records_queued", "records_queued", "Records that wait to be written."),

	one("copy_bytes", "copy_bytes", "Size of the copy's files."),
	one("copy_outdated_bytes", "copy_outdated_bytes", "Of those, the ones to be rewritten after a migration."),
	one("copy_budget_bytes", "copy_budget_bytes", "How much of the copy and its indexes may be in memory."),
	one("copy_cached_bytes", "copy_cached_bytes", "How much is."),
	one("copy_uncached_bytes", "copy_uncached_bytes", "How much is only on the disk."),
	one("copy_reads_total", "copy_reads", "Reads of parts of the copy that were not in memory."),
	one("copy_read_bytes_total", "copy_read_bytes", "Their size."),
	one("copy_read_wait_seconds_total", "copy_read_wait_ms", "Time for which ticks have waited for such reads."),
	one("copy_index_bytes", "copy_index_bytes", "Size of the indexes that the node has built for itself, beside the copy."),
	one("copy_unindexed_scans_total", "copy_unindexed_scans", "Scans that read a whole table because their index was gone."),
	one("copy_waits_total", "copy_waits", "Ticks that waited for the disk."),
	{name: "copy_replacements_total", help: "Times that the node took a new copy.", label: "source",
		stats: map[string]string{"postgres": "postgres_copies", "node": "checkpoints_taken"}},
	one("copy_repairs_total", "copy_repairs", "Times that the node repaired its copy in place, as after a lost slot."),
	one("copy_repair_scans_total", "postgres_scans", "Scans of Postgres that it began for that."),
	one("copy_rows_read_total", "postgres_rows", "Rows and keys that its copies and repairs have read from Postgres."),
	one("log_fetches_total", "log_fetches", "Questions for batches that did not come live."),
	one("log_fetched_bytes_total", "log_fetched_bytes", "Bytes of the answers."),
	one("log_fetch_timeouts_total", "log_fetch_timeouts", "Such questions that got no answer in time."),
	one("log_moves_total", "log_moves", "Times that the node tried another of the log's servers after a silence."),
	one("log_gaps_total", "log_gaps", "Times that the log no longer had what the node needed."),
}

func socketCodes() (names string) {
	for _, code := range protocol.SocketCodes {
		names += string(code) + " "
	}
	return names
}

func (m metric) desc() *prometheus.Desc {
	return prometheus.NewDesc("levada_"+m.name, m.help, strings.Fields(m.label), nil)
}

func newRegistry(slot *cached[*inspect.Slot], more ...prometheus.Collector) *prometheus.Registry {
	build := prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "levada_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": Version()},
	})
	build.Set(1)
	registry := prometheus.NewRegistry()
	registry.MustRegister(build, slotCollector{slot},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(more...)
	return registry
}

// The linker sets release in the builds of make release, and commit in those of make build.
var release, commit string

// Version names this build: by its release, or else by its commit or its tag, if those are known.
func Version() string {
	if release != "" || commit != "" {
		return cmp.Or(release, commit)
	}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "unknown"
}

func (s *Server) readiness() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "levada_serving", Help: "1 while the node has a copy and is not draining."}
	return prometheus.NewGaugeFunc(options, func() float64 { return truth(s.config.Phase() == Serving) })
}

func truth(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

type statsCollector func() map[string]int64

func (statsCollector) Describe(descs chan<- *prometheus.Desc) {
	for _, m := range metrics {
		descs <- m.desc()
	}
}

// Collect gives a counter that has not counted yet as 0, so that its first step shows in a rate.
func (read statsCollector) Collect(out chan<- prometheus.Metric) {
	stats := read()
	for _, m := range metrics {
		desc, kind := m.desc(), prometheus.GaugeValue
		if strings.HasSuffix(m.name, "_total") {
			kind = prometheus.CounterValue
		}
		for label, stat := range m.stats {
			value := float64(stats[stat])
			if strings.HasSuffix(stat, "_ms") {
				value /= 1e3
			} else if strings.HasSuffix(stat, "_us") {
				value /= 1e6
			}
			out <- prometheus.MustNewConstMetric(desc, kind, value, strings.Fields(label)...)
		}
	}
}

var (
	postgresUp = one("postgres_up", "", "1 if Postgres answered; the slot's metrics are missing otherwise.").desc()
	slotHeld   = one("slot_held", "", "1 while a tailer reads the slot.").desc()
	secondHeld = one("second_tailer", "", "1 while a second tailer stands ready to hide the first's death.").desc()
	slotKept   = one("slot_wal_bytes", "", "WAL that Postgres keeps because of the slot.").desc()
	slotBehind = one("slot_unconfirmed_bytes", "", "WAL that the tailer has not confirmed.").desc()
)

type slotCollector struct{ slot *cached[*inspect.Slot] }

func (slotCollector) Describe(descs chan<- *prometheus.Desc) {
	for _, desc := range []*prometheus.Desc{postgresUp, slotHeld, secondHeld, slotKept, slotBehind} {
		descs <- desc
	}
}

func (c slotCollector) Collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value float64) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value)
	}
	slot, err := c.slot.get()
	gauge(postgresUp, truth(err == nil))
	if err != nil {
		return
	}
	if slot == nil {
		slot = new(inspect.Slot)
	}
	gauge(slotHeld, truth(slot.Owner != ""))
	gauge(secondHeld, truth(slot.Second != ""))
	gauge(slotKept, float64(slot.Kept))
	gauge(slotBehind, float64(slot.Unconfirmed))
}

var logStoring = one("log_storing", "", "1 if the log answers, and has stored a batch in the last 3 s.").desc()

type streamCollector struct{ stream *cached[*changelog.Stream] }

func (streamCollector) Describe(descs chan<- *prometheus.Desc) { descs <- logStoring }

func (c streamCollector) Collect(out chan<- prometheus.Metric) {
	stream, _ := c.stream.get()
	out <- prometheus.MustNewConstMetric(logStoring, prometheus.GaugeValue, truth(stream != nil && !stream.Stalled()))
}

// Sources lists the counters of /stats that metrics show.
func Sources() (names []string) {
	for _, m := range metrics {
		names = slices.AppendSeq(names, maps.Values(m.stats))
	}
	return names
}
