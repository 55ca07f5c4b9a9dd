package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"
)

// Client is a line of clients.sql.
type Client struct {
	Claims json.RawMessage              `json:"claims"`
	Panes  map[string][]json.RawMessage `json:"panes"` // each entry is an object of params; no list is empty
}

const clientsPerStatement = 500

// ListClients returns the clients from first to last, counted from 1.
func (w *Workload) ListClients(ctx context.Context, url string, data Data, first, last int) ([]Client, error) {
	clients := make([]Client, max(0, last-first+1))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	for start := 0; start < len(clients); start += clientsPerStatement {
		group.Go(func() error {
			return w.listInto(ctx, url, data, first+start, clients[start:min(len(clients), start+clientsPerStatement)])
		})
	}
	return clients, group.Wait()
}

func (w *Workload) listInto(ctx context.Context, url string, data Data, first int, clients []Client) error {
	conn, err := connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	vars := data.variables()
	vars["first"], vars["last"] = strconv.Itoa(first), strconv.Itoa(first+len(clients)-1)
	var lines [][]byte
	err = w.clients.each(vars, nil, func(_ *step, sql string) error {
		results, err := conn.Exec(ctx, sql).ReadAll()
		for _, result := range results {
			for _, row := range result.Rows {
				if len(row) > 0 && bytes.HasPrefix(bytes.TrimSpace(row[0]), []byte("{")) {
					lines = append(lines, row[0])
				}
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(lines) != len(clients) {
		return fmt.Errorf("clients.sql: it gave %d JSON lines for the clients from %d to %s", len(lines), first,
			vars["last"])
	}
	for i, line := range lines {
		if err := w.readClient(line, &clients[i]); err != nil {
			return fmt.Errorf("clients.sql: client %d: %w", first+i, err)
		}
	}
	return nil
}

func (w *Workload) readClient(line []byte, client *Client) error {
	var compact bytes.Buffer
	if err := json.Compact(&compact, line); err != nil {
		return err
	}
	if err := json.Unmarshal(compact.Bytes(), client); err != nil {
		return err
	}
	var claims Values
	if json.Unmarshal(client.Claims, &claims) != nil || claims["sub"] == nil {
		return fmt.Errorf(`"claims" must be an object with a "sub"`)
	}
	maps.DeleteFunc(client.Panes, func(_ string, entries []json.RawMessage) bool { return len(entries) == 0 })
	for name, entries := range client.Panes {
		if w.Panes[name] == nil {
			return fmt.Errorf("%s has no pane %q", manifest, name)
		}
		for i, entry := range entries {
			var params Values
			if err := json.Unmarshal(entry, &params); err != nil {
				return fmt.Errorf("panes.%s[%d] must be an object of params", name, i)
			}
			for param, place := range w.Panes[name].params {
				if params[param] == nil {
					return fmt.Errorf("panes.%s[%d] lacks the param %q, for %s: %s", name, i, param, manifest, place)
				}
			}
		}
	}
	return nil
}
