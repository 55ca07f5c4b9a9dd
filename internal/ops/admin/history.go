package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/engine/waits"
	"github.com/levada-sync/levada/internal/ops/explain"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/protocol"
)

const (
	sampleEvery = 2 * time.Second
	keptPoints  = int(15 * time.Minute / sampleEvery)
	shownShapes = 12
	shapeMemory = 20 * time.Second // of a shape's rates
	slotMemory  = 20 * time.Second // which bridges the gaps between a Prometheus's visits
	longestName = 400
)

// Point is one sample of a node, by series. "time" is in Unix seconds, and rates are for one second.
type Point map[string]float64

// Shape is what the queries of one plan cost a node.
type Shape struct {
	Name string `json:"name"`
	// Declared has the declared queries that it was first opened for, each with its params, as in "issues(project, words)".
	Declared []string `json:"declared"`
	Views    int64    `json:"views"`
	Size     int64    `json:"size"` // in bytes
	Refused  int64    `json:"refused"`

	// These are for one second, lately. Work is in rows read and changes looked at.
	Hydrations    float64 `json:"hydrations"`
	HydrationWork float64 `json:"hydration_work"`
	RepairWork    float64 `json:"repair_work"`

	cost views.Cost // at the last sample
}

// history is a node's recent past. Only Watch adds to it.
type history struct {
	mu      sync.Mutex
	points  []Point
	shapes  map[unique.Handle[string]]Shape
	indexes []explain.LocalIndex // at the last sample
}

// Watch samples the node, and answers other nodes that ask how it is, until the context ends.
func (s *Server) Watch(ctx context.Context) error {
	stop, err := s.answerPeers()
	if err != nil {
		return err
	}
	defer stop()
	before, then := map[string]int64{}, time.Now()
	for ticker := time.Tick(sampleEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker:
		}
		stats, costs, now := s.config.Stats(), s.config.Engine.Costs(), time.Now()
		s.history.add(s.point(stats, before, now, now.Sub(then)), costs, now.Sub(then))
		s.history.setIndexes(explain.LocalIndexes(s.config.Indexes()))
		before, then = stats, now
	}
}

func (s *Server) point(stats, before map[string]int64, now time.Time, span time.Duration) Point {
	rate := func(name string) float64 { return growth(before[name], stats[name]) / span.Seconds() }
	p := Point{
		"time":     float64(now.UnixMilli()) / 1e3,
		"busy":     min(1, rate("engine_busy_us")/1e6/max(1, float64(stats["engine_workers"]))),
		"rejected": rate("writes_rejected"), "saved": rate("writes_saved"),
	}
	for _, name := range []string{"clients", "queries", "views", "copy_bytes", "writes_held"} {
		p[name] = float64(stats[name])
	}
	for _, name := range []string{"patches", "hydrations", "refusals", "resets", "resumes"} {
		p[name] = rate(name)
	}
	if state := s.config.Engine.State(); state.Ready {
		mean, worst := s.config.Lag.take(state.Behind)
		p["lag_mean"], p["lag_worst"] = mean.Seconds(), worst.Seconds()
	}
	if slot := s.slot.peek(slotMemory); slot != nil {
		p["slot_kept"], p["slot_unconfirmed"] = float64(slot.Kept), float64(slot.Unconfirmed)
	}
	return p
}

// growth allows for a counter that has started again, as the engine's do with each new copy.
func growth(before, after int64) float64 {
	if after < before {
		return float64(after)
	}
	return float64(after - before)
}

func (h *history) add(p Point, costs []views.Cost, span time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.points = append(h.points[max(0, len(h.points)+1-keptPoints):], p)

	shapes, weight := make(map[unique.Handle[string]]Shape, len(costs)), 1-math.Exp(-span.Seconds()/shapeMemory.Seconds())
	blend := func(rate float64, before, after int64) float64 {
		return rate + weight*(growth(before, after)/span.Seconds()-rate)
	}
	for _, c := range costs {
		was := h.shapes[c.Form.Key.Shape]
		shapes[c.Form.Key.Shape] = Shape{
			Views: c.Views, Size: c.Memory, Refused: c.Failures, cost: c,
			Hydrations:    blend(was.Hydrations, was.cost.Hydrations, c.Hydrations),
			HydrationWork: blend(was.HydrationWork, was.cost.HydrationWork, c.HydrationWork),
			RepairWork:    blend(was.RepairWork, was.cost.RepairWork, c.RepairWork),
		}
	}
	h.shapes = shapes
}

func (h *history) setIndexes(indexes []explain.LocalIndex) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.indexes = indexes
}

func (h *history) lastIndexes() []explain.LocalIndex {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.indexes
}

func (h *history) last() Point {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.points) == 0 {
		return nil
	}
	return h.points[len(h.points)-1]
}

// Recent is what the page shows of its own node.
type Recent struct {
	Node     NodeStatus         `json:"node"`
	Points   []Point            `json:"points"`
	Shapes   []Shape            `json:"shapes"` // the costliest
	Users    []waits.UserReport `json:"users"`  // who wait, or have waited
	Refusals []protocol.Error   `json:"refusals"`
	Messages []Message          `json:"messages"`
}

func (s *Server) recent(after float64) Recent {
	r := Recent{Node: s.own(), Users: s.config.Engine.Users(shownUsers), Messages: s.config.Messages.list()}
	for _, state := range s.config.Engine.Refusals() {
		r.Refusals = append(r.Refusals, protocol.Error{Code: state.Code, Message: state.Message})
	}
	s.history.mu.Lock()
	if i := slices.IndexFunc(s.history.points, func(p Point) bool { return p["time"] > after }); i >= 0 {
		r.Points = slices.Clone(s.history.points[i:])
	}
	r.Shapes = slices.Collect(maps.Values(s.history.shapes))
	s.history.mu.Unlock()

	slices.SortFunc(r.Shapes, func(a, b Shape) int {
		return cmp.Or(cmp.Compare(b.HydrationWork+b.RepairWork, a.HydrationWork+a.RepairWork), cmp.Compare(b.Size, a.Size))
	})
	r.Shapes = r.Shapes[:min(len(r.Shapes), shownShapes)]
	schema := s.config.Engine.State().Epoch.Schema
	if schema == nil {
		r.Shapes = nil
		return r
	}
	declared := declare.Of(schema, nil)
	for i, shape := range r.Shapes {
		r.Shapes[i].Name = fmt.Sprintf("%.*s", longestName, explain.Shape(shape.cost.Form))
		r.Shapes[i].Declared = explain.Declarations(declared, shape.cost.Form)
	}
	return r
}
