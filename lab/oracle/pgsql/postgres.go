// Package pgsql puts a case's rows in Postgres, and asks its queries there, with their rules. It writes the SQL from the
// query's JSON, and shares no logic with the engine. A Postgres is for one goroutine.
package pgsql

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

type object = map[string]any

// Postgres answers a case's queries in a real database, whose default collation must be C, and leaves nothing behind.
type Postgres struct {
	Conn *pgx.Conn
}

// CitextSQL puts the type where any search path finds it. Several connections may run it at once.
const CitextSQL = "SELECT pg_advisory_xact_lock(1); CREATE EXTENSION IF NOT EXISTS citext SCHEMA pg_catalog"

// NewPostgres takes over a connection.
func NewPostgres(ctx context.Context, conn *pgx.Conn) (*Postgres, error) {
	p := &Postgres{Conn: conn}
	functions := strings.ReplaceAll(SearchSQL, "CREATE FUNCTION ", "CREATE OR REPLACE FUNCTION pg_temp.")
	if _, err := conn.Exec(ctx, "SET jit = off; SET timezone = 'UTC'; "+functions+CitextSQL); err != nil {
		return nil, err
	}
	return p, nil
}

// Question is a query put after some of a case's commits.
type Question struct {
	Of      *cases.Case // with the rules at that time
	Commits int
	Query   object
	cases.Binding
}

func (p *Postgres) SelectSQL(q Question) string {
	t := Translator{Case: q.Of, Binding: q.Binding}
	return "SELECT " + t.answer(q.Query, scope{})
}

// Answers makes the tables, runs the commits' changes, and puts each question in its place among them.
func (p *Postgres) Answers(ctx context.Context, c *cases.Case, commits [][]cases.Change, questions []Question) ([]string, error) {
	statements := append([]string{"BEGIN", "SET LOCAL search_path = pg_temp"}, CreateSQL(c.Tables, "TEMPORARY")...)
	places := make([]int, len(questions))
	for done := 0; done <= len(commits); done++ {
		if done > 0 {
			for _, change := range commits[done-1] {
				statements = append(statements, ChangeSQL(change))
			}
		}
		for i, q := range questions {
			if q.Commits == done {
				places[i], statements = len(statements), append(statements, p.SelectSQL(q))
			}
		}
	}
	results, err := p.Conn.PgConn().Exec(ctx, strings.Join(statements, ";\n")).ReadAll()
	if _, rollback := p.Conn.Exec(ctx, "ROLLBACK"); err != nil || rollback != nil {
		return nil, fmt.Errorf("postgres: %v, %v", err, rollback)
	}
	answers := make([]string, len(questions))
	for i, place := range places {
		answers[i] = string(results[place].Rows[0][0])
	}
	return answers, nil
}
