package oracle

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Postgres answers a case's queries in a real database, whose default collation must be C, and leaves nothing behind.
type Postgres struct {
	conn *pgx.Conn
}

// citextSQL puts the type where any search path finds it. Several connections may run it at once.
const citextSQL = "SELECT pg_advisory_xact_lock(1); CREATE EXTENSION IF NOT EXISTS citext SCHEMA pg_catalog"

// NewPostgres takes over a connection.
func NewPostgres(ctx context.Context, conn *pgx.Conn) (*Postgres, error) {
	p := &Postgres{conn: conn}
	functions := strings.ReplaceAll(searchSQL, "CREATE FUNCTION ", "CREATE OR REPLACE FUNCTION pg_temp.")
	if _, err := conn.Exec(ctx, "SET jit = off; SET timezone = 'UTC'; "+functions+citextSQL); err != nil {
		return nil, err
	}
	return p, nil
}

// question is a query put after some of a case's commits.
type question struct {
	of      *Case // with the rules at that time
	commits int
	query   object
	binding
}

func (p *Postgres) selectSQL(q question) string {
	t := translator{Case: q.of, binding: q.binding}
	return "SELECT " + t.answer(q.query, scope{})
}

// answers makes the tables, runs the commits' changes, and puts each question in its place among them.
func (p *Postgres) answers(ctx context.Context, c *Case, commits [][]change, questions []question) ([]string, error) {
	statements := append([]string{"BEGIN", "SET LOCAL search_path = pg_temp"}, createSQL(c.Tables, "TEMPORARY")...)
	places := make([]int, len(questions))
	for done := 0; done <= len(commits); done++ {
		if done > 0 {
			for _, change := range commits[done-1] {
				statements = append(statements, changeSQL(change))
			}
		}
		for i, q := range questions {
			if q.commits == done {
				places[i], statements = len(statements), append(statements, p.selectSQL(q))
			}
		}
	}
	results, err := p.conn.PgConn().Exec(ctx, strings.Join(statements, ";\n")).ReadAll()
	if _, rollback := p.conn.Exec(ctx, "ROLLBACK"); err != nil || rollback != nil {
		return nil, fmt.Errorf("postgres: %v, %v", err, rollback)
	}
	answers := make([]string, len(questions))
	for i, place := range places {
		answers[i] = string(results[place].Rows[0][0])
	}
	return answers, nil
}
