package observe

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/sys/redact"
	"github.com/levada-sync/levada/lab/measure"
)

// NodeStats is a node's own counters at one time.
type NodeStats struct {
	Node     int // in Config.Admins
	Time     measure.Time
	Counters map[string]float64
}

func (o *observer) watchNodes(ctx context.Context) {
	for node, admin := range o.Admins {
		go func() {
			for measure.Sleep(ctx, time.Second) {
				stats := NodeStats{Node: node, Time: o.clock.Now()}
				err := get(ctx, admin, "/stats", 3*time.Second, func(body io.Reader) error {
					return json.NewDecoder(body).Decode(&stats.Counters)
				})
				if err == nil { // a node may be down on purpose
					o.gather(func(seen *Observation) { seen.Stats = append(seen.Stats, stats) })
				}
			}
		}()
	}
}

// awaitNodes returns when every node that answers has reached a version. A client cannot tell that a row is yet to
// enter its replica, so its time to converge counts from here. A node that stays behind shows in its clients' rows.
func (o *observer) awaitNodes(ctx context.Context, version uint64) {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	var all sync.WaitGroup
	for _, admin := range o.Admins {
		all.Go(func() {
			var stats struct{ Version uint64 }
			read := func(body io.Reader) error { return json.NewDecoder(body).Decode(&stats) }
			for get(ctx, admin, "/stats", 10*time.Second, read) == nil && stats.Version < version &&
				measure.Sleep(ctx, 50*time.Millisecond) {
			}
		})
	}
	all.Wait()
}

var liveHeap = regexp.MustCompile(`# HeapAlloc = (\d+)`)

// idleHeap has each node collect its garbage, and adds up what is left. Resident memory would not do as the measure of
// an idle node: it still has the garbage of the first copy, which clients then fill without seeming to cost anything.
func (o *observer) idleHeap(ctx context.Context) (total int64) {
	for _, admin := range o.Admins {
		err := get(ctx, admin, "/debug/pprof/heap?gc=1&debug=1", 30*time.Second, func(body io.Reader) error {
			text, err := io.ReadAll(body)
			if match := liveHeap.FindSubmatch(text); match != nil {
				bytes, _ := strconv.ParseInt(string(match[1]), 10, 64)
				total += bytes
			}
			return err
		})
		if err != nil {
			slog.Warn("all of this node's anonymous memory will be counted as the clients'", "node", redact.URLs("http://"+admin), "error", err)
		}
	}
	return total
}

// profile takes the CPU over the measured seconds, and the rest at their end, while the clients are still there. The heap is
// also taken at their start, so that pprof -base shows what was allocated in them.
func (o *observer) profile(ctx context.Context, admin, name string) {
	for _, profile := range [][2]string{
		{"heap-before", "heap"}, {"cpu", fmt.Sprint("profile?seconds=", o.Plan.Seconds)},
		{"heap", "heap"}, {"goroutine", "goroutine"},
	} {
		patience := time.Duration(o.Plan.Seconds)*time.Second + time.Minute
		err := get(ctx, admin, "/debug/pprof/"+profile[1], patience, func(body io.Reader) error {
			data, err := io.ReadAll(body)
			return errors.Join(err, os.MkdirAll(o.ProfileDir, 0o755),
				os.WriteFile(filepath.Join(o.ProfileDir, name+"."+profile[0]+".pprof"), data, 0o644))
		})
		if err != nil {
			slog.Warn("a profile is missing", "node", name, "profile", profile[0], "error", err)
		}
	}
}

func get(ctx context.Context, addr, path string, patience time.Duration, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", path, response.Status)
	}
	return read(response.Body)
}
