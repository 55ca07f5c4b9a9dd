// Command rig runs a real Postgres and real nodes for the TypeScript client's tests, and the checker for its histories.
//
// It reads one request a line from its input, answers each with a line of JSON, and stops everything when its input
// ends. It has one goroutine.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/lab/check"
	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/verdict"
)

type request struct {
	Do     string
	SQL    string
	Node   int
	Nodes  int
	Equal  bool // the nodes carry the log themselves
	Binary string
	Config json.RawMessage
	Dir    string // of histories
}

type rig struct {
	cluster *devcluster.Cluster
	rules   json.RawMessage
	capture *capture.Capture
}

func main() {
	if err := serve(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "rig:", err)
		os.Exit(1)
	}
}

func serve(ctx context.Context) (err error) {
	var r rig
	defer func() {
		if r.cluster != nil {
			err = errors.Join(err, r.cluster.Stop())
		}
	}()
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for {
		var q request
		if err := in.Decode(&q); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		value, err := r.do(ctx, q)
		answer := map[string]any{"value": value}
		if err != nil {
			answer["error"] = err.Error()
		}
		if err := out.Encode(answer); err != nil {
			return err
		}
	}
}

func (r *rig) do(ctx context.Context, q request) (value any, err error) {
	switch q.Do {
	case "start":
		return r.start(ctx, q)
	case "sql":
		return sql(ctx, r.cluster.Upstream, q.SQL)
	case "apply":
		err = r.cluster.Apply(ctx, q.Config)
	case "levada resume":
		err = r.cluster.Resume(ctx)
	case "kill":
		r.cluster.Nodes[q.Node].Kill()
	case "pause":
		r.cluster.Nodes[q.Node].Pause()
	case "resume":
		r.cluster.Nodes[q.Node].Resume()
	case "restart":
		err = r.cluster.Nodes[q.Node].Restart(ctx)
	case "capture":
		r.capture, err = capture.Start(ctx, capture.Config{
			Upstream: r.cluster.Upstream, Dir: r.captureDir(), KeepBase: true,
		})
	case "check":
		return r.check(ctx, q.Dir)
	default:
		err = fmt.Errorf("no request is called %q", q.Do)
	}
	return nil, err
}

func (r *rig) captureDir() string { return filepath.Join(r.cluster.Dir, "capture") }

func (r *rig) start(ctx context.Context, q request) (started map[string]any, err error) {
	var config struct{ Rules json.RawMessage }
	if err := json.Unmarshal(q.Config, &config); err != nil {
		return nil, err
	}
	r.rules = config.Rules
	apart := min(q.Nodes-1, 1)
	if q.Equal {
		apart = 0
	}
	r.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Binary: q.Binary, Config: q.Config, Nodes: q.Nodes, CarriedLog: q.Equal, LogServers: apart, Tailers: apart,
		Tune: func(p *devcluster.Process) { p.Env = append(p.Env, "LEVADA_NO_COMPRESSION=false") },
		Prepare: func(ctx context.Context, url string) error {
			_, err := sql(ctx, url, q.SQL)
			return err
		},
	})
	if err != nil {
		return nil, err
	}
	return map[string]any{
		"addresses": r.cluster.Addrs(), "admin": r.cluster.Nodes[0].Admin, "upstream": r.cluster.Upstream, "files": r.cluster.Dir,
	}, nil
}

// sql runs statements, and returns the first column of the last one's rows, as text.
func sql(ctx context.Context, url, statements string) ([]string, error) {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	results, err := conn.PgConn().Exec(ctx, statements).ReadAll()
	if err != nil {
		return nil, err
	}
	column := []string{}
	for _, row := range results[len(results)-1].Rows {
		column = append(column, string(row[0]))
	}
	return column, nil
}

// check ends the nodes, since it rewinds their database.
func (r *rig) check(ctx context.Context, histories string) (*verdict.Result, error) {
	if err := r.capture.Finish(ctx); err != nil {
		return nil, err
	}
	for _, p := range r.cluster.Processes() {
		p.Kill()
	}
	if err := capture.Rewind(ctx, r.cluster.Upstream, r.captureDir()); err != nil {
		return nil, err
	}
	return check.Run(ctx, check.Config{
		Capture: r.captureDir(), Histories: histories, Rules: r.rules, Replay: r.cluster.Upstream, Workers: 2,
	})
}
