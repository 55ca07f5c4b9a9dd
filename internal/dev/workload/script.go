package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// dialect is the program that a script was written for. They differ in one way that matters: pgbench replaces
// variables inside strings too, and psql does not.
type dialect int

const (
	psql dialect = iota
	pgbench
)

// script is a file of SQL, split into steps.
type script struct {
	file  string
	steps []step
}

// step is one statement, or one \set.
type step struct {
	line    int
	verb    string // a statement's first word, in lower case
	pieces  []piece
	several bool // statements, joined by \;

	variable string     // that a \set sets: to its pieces in psql, to its formula in pgbench
	formula  expression // nil in psql
}

// piece is text, or a variable. One that is not set stays as its text: it may be the bound of an array slice.
type piece struct {
	text     string
	variable string
	quote    byte // ' or " for psql's :'name' and :"name"
}

type variables map[string]string

func (w *Workload) readScript(folder fs.FS, file string, d dialect) (*script, error) {
	text, err := fs.ReadFile(folder, file)
	if err != nil {
		return nil, err
	}
	w.Files[file] = text
	steps, err := split(string(text), d)
	if err != nil {
		return nil, fmt.Errorf("%s:%w", file, err)
	}
	return &script{file: file, steps: steps}, nil
}

func (s *step) render(vars variables) string {
	var text strings.Builder
	for _, p := range s.pieces {
		value, set := vars[p.variable]
		switch quote := string(p.quote); {
		case !set:
			text.WriteString(p.text)
		case p.quote != 0:
			text.WriteString(quote + strings.ReplaceAll(value, quote, quote+quote) + quote)
		default:
			text.WriteString(value)
		}
	}
	return text.String()
}

// each calls do with every statement in turn. Only a script for pgbench draws from random.
func (s *script) each(given variables, random *rand.Rand, do func(step *step, sql string) error) error {
	vars := maps.Clone(given)
	for i := range s.steps {
		step := &s.steps[i]
		switch {
		case step.formula != nil:
			value, err := step.formula(vars, random)
			if err != nil {
				return fmt.Errorf("%s:%d: %w", s.file, step.line, err)
			}
			vars[step.variable] = strconv.FormatInt(value, 10)
		case step.variable != "":
			vars[step.variable] = step.render(vars)
		default:
			sql := step.render(vars)
			if err := do(step, sql); err != nil {
				return fmt.Errorf("%s:%d: %w", s.file, step.line+linesBefore(err, sql), err)
			}
		}
	}
	return nil
}

// linesBefore counts the lines of a statement before the place where Postgres found a mistake.
func linesBefore(err error, sql string) int {
	var failure *pgconn.PgError
	if !errors.As(err, &failure) {
		return 0
	}
	runes := []rune(sql)
	return strings.Count(string(runes[:min(len(runes), int(failure.Position))]), "\n")
}

// exec sends a statement by itself, as both programs do, so that VACUUM and its like are outside a transaction.
func exec(ctx context.Context, conn *pgconn.PgConn, sql string) error {
	return conn.Exec(ctx, sql).Close()
}

func connect(ctx context.Context, url string) (*pgconn.PgConn, error) {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.RuntimeParams["application_name"] = "workload"
	return pgconn.ConnectConfig(ctx, config)
}
