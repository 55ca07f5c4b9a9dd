//lint:file-ignore U1000 Some of these serve only the tests of open bugs, which are behind a build tag.

package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// postgresOfVersion returns the binaries of a major version, which it installs in the checkout if need be.
func postgresOfVersion(t *testing.T, major string) string {
	bin, err := exec.Command("../scripts/postgres.sh", major).Output()
	if err != nil {
		t.Fatalf("no Postgres %s: %v", major, err)
	}
	return strings.TrimSpace(string(bin))
}

// openTables makes an app that syncs these tables, and the table mark, for everybody. Each is "name" or `"name": {...}`.
func openTables(ddl string, tables ...string) app {
	listed, rules := []string{`"mark": {}`}, []string{`"mark": {"read": true}`}
	for _, table := range tables {
		if !strings.HasPrefix(table, `"`) {
			table = fmt.Sprintf("%q: {}", table)
		}
		name, _, _ := strings.Cut(table, ":")
		listed, rules = append(listed, table), append(rules, name+`: {"read": true, `+allColumns+`, "write": true}`)
	}
	return app{
		ddl:    "CREATE TABLE mark (id int PRIMARY KEY, n int); INSERT INTO mark VALUES (1, 0);" + ddl,
		config: fmt.Sprintf(`{"tables": {%s}, "rules": {%s}}`, strings.Join(listed, ", "), strings.Join(rules, ", ")),
	}
}

// startInDatabase starts a node on a database that is made with these options. Unless superuser is set, its role may not create
// event triggers.
func startInDatabase(t *testing.T, a app, bin, databaseOptions string, superuser bool) *world {
	return startInCluster(t, a, bin, databaseOptions, superuser, devcluster.Options{})
}

func startInCluster(t *testing.T, a app, bin, databaseOptions string, superuser bool, options devcluster.Options) *world {
	server := pgtest.Server(t, localpg.Options{Bin: bin, Settings: map[string]string{"shared_buffers": "32MB"}})
	role := "CREATE ROLE app LOGIN REPLICATION"
	if superuser {
		role += " SUPERUSER"
	} else {
		a = a.with("poll_for_migrations", "true")
	}
	pgtest.Exec(t, server.URL("postgres"), role, "CREATE DATABASE app OWNER app TEMPLATE template0 "+databaseOptions)
	url := strings.Replace(server.URL("app"), "postgres@", "app@", 1)
	pgtest.Exec(t, url, a.ddl)
	options.Upstream = url
	return start(t, app{config: a.config}, options)
}

// tableHolder is a client that holds all of one table, and the table mark.
type tableHolder struct {
	*user
	rows, mark *client.Query
}

func (w *world) holdTable(query string) *tableHolder {
	u := w.connect(1, client.Options{})
	return &tableHolder{user: u, mark: u.complete(`{"from": "mark"}`, nil), rows: u.complete(query, nil)}
}

// commitMark commits a change of the table mark, and returns the first snapshot that has it, or nil if none comes in time.
func (v *tableHolder) commitMark(within time.Duration) *client.Snapshot {
	v.world.exec("UPDATE mark SET n = n + 1")
	want := v.rowsInPostgres("SELECT * FROM mark")
	ctx, cancel := context.WithTimeout(v.world.Context(), within)
	defer cancel()
	s, err := v.Wait(ctx, func(s *client.Snapshot) bool { return show(s.Results[v.mark.ID()]) == want })
	if err != nil {
		return nil
	}
	return s
}

func (v *tableHolder) rowsInPostgres(sql string) string {
	return canonical([]byte(v.world.value("SELECT coalesce(json_agg(r), '[]') FROM (" + sql + ") r")))
}

// wantRowsWithin checks that the query comes to have Postgres's answer, with no step by an operator.
func (v *tableHolder) wantRowsWithin(within time.Duration, sql string) bool {
	v.world.Helper()
	want := v.rowsInPostgres(sql)
	ctx, cancel := context.WithTimeout(v.world.Context(), within)
	defer cancel()
	_, err := v.Wait(ctx, func(s *client.Snapshot) bool {
		r := s.Results[v.rows.ID()]
		return r.State == client.Complete && show(r) == want
	})
	if r := v.rows.Result(); err != nil {
		v.world.Errorf("after %v the query is %v (%v) with %.300s, but Postgres has %.300s", within, r.State, r.Reason, show(r), want)
	}
	return err == nil
}
