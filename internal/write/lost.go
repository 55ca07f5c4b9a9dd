package write

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/write/ledger"
	"github.com/levada-sync/levada/protocol"
)

// A write says which rows its device had seen. If Postgres has lost those, an id in the write may now be another row's.
// The judgement is Postgres's: see upstream's sql/78-doubts.sql.

var errLostRow = protocol.Errorf(protocol.MissingID, "it was made before a restore, and uses the id of a row that may have been lost")

// lostRowConstraint is what a mutator that uses such a row violates at its commit.
const lostRowConstraint = "levada_row_lost_in_restore"

// cut lies between Postgres and the versions of some line that come after Past, and not after Until unless that is 0.
type cut struct{ Cut, Past, Until int64 }

// pasts judges the writes of one queue. It has the cuts of the last line that it asked about, which hold for as long as
// the node's own line does. Only the goroutine that runs the queue's writes uses it.
type pasts struct {
	writer     *Writer
	line, from string
	cuts       []cut
}

// known returns the cuts between what a write's device had seen and Postgres, unless it must ask for them.
func (s *pasts) known(write *protocol.Write) (between []string, known bool) {
	line, version, ok := protocol.SplitBasis(write.Basis)
	if !ok || s == nil || s.writer.config.Line == nil {
		return nil, true
	}
	if own := s.writer.config.Line(); line == own || line != s.line || own != s.from {
		return nil, line == own
	}
	for _, c := range s.cuts {
		if seen := int64(min(version, math.MaxInt64)); seen > c.Past && (c.Until == 0 || seen <= c.Until) {
			between = append(between, strconv.FormatInt(c.Cut, 10))
		}
	}
	return between, true
}

// isSound reports whether Postgres is known to have all that a write's device had seen.
func (s *pasts) isSound(write *protocol.Write) bool {
	between, known := s.known(write)
	return known && len(between) == 0
}

func (s *pasts) between(ctx context.Context, p pending, patient bool) ([]string, error) {
	for {
		if between, known := s.known(p.write); known {
			return between, nil
		}
		line, _, _ := protocol.SplitBasis(p.write.Basis)
		from, seen := s.writer.config.Line(), upstream.ParseLine(line)
		list, err := s.ask(ctx, p, patient, "SELECT coalesce(json_agg(c), '[]') FROM levada.cuts_since($1, $2) c",
			fmt.Append(nil, seen.History), fmt.Append(nil, seen.Cut))
		var cuts []cut
		if err == nil {
			err = json.Unmarshal([]byte(list), &cuts)
		}
		if err != nil {
			return nil, err
		}
		s.line, s.from, s.cuts = line, from, cuts
	}
}

// judge rejects row operations that may name a lost row. For a mutator it returns what Ticket.Doubts is to be.
func (s *pasts) judge(ctx context.Context, p pending, patient bool) (doubts []byte, _ outcome) {
	between, err := s.between(ctx, p, patient)
	if err != nil || len(between) == 0 {
		return nil, outcome{retry: err}
	}
	cuts, made, who := sqlList(between), p.write.AsMade(), []byte(ledger.OwnerOf(p.user()))
	policy, err := s.writer.policyFor(p.schema())
	if err != nil {
		return nil, outcome{retry: err}
	}
	if p.write.Mutator != "" {
		doubts, err := s.ask(ctx, p, patient,
			"SELECT coalesce(levada.with_built_keys(levada.doubt_arguments($1, $2, $3, $4, $5), $6), '{}')",
			cuts, sqlList(numbersIn(made.Args)), sqlList(textsIn(made.Args)), who, joinsText(policy.Joins()),
			sqlList(textsIn(p.write.Args)))
		if err != nil || doubts == "{}" {
			return nil, outcome{retry: err}
		}
		return []byte(doubts), outcome{}
	}
	if err := policy.Awaits(made.Ops); err != nil {
		return nil, outcome{retry: err}
	}
	names, _ := json.Marshal(rowsNamedBy(p.write, policy.Schema, policy.Joins())) // cannot fail
	lost, err := s.ask(ctx, p, patient, "SELECT levada.names_lost_row($1, $2, $3)", cuts, names, who)
	if err == nil && lost == "t" {
		return nil, outcome{rejection: errLostRow}
	}
	return nil, outcome{retry: err}
}

var errSuspectDeleted = errors.New("a row that its arguments could name was deleted while it ran")

// unlessAnothersDelete has a mutator that was refused run again, if it may have been blamed for a row that has really gone.
func (s *pasts) unlessAnothersDelete(ctx context.Context, p pending, doubts []byte, patient bool) outcome {
	remain, err := s.ask(ctx, p, patient, "SELECT levada.present($1) >= ($1->'present')::bigint", doubts)
	if err == nil && remain == "t" {
		return outcome{rejection: errLostRow}
	}
	return outcome{retry: cmp.Or(err, errSuspectDeleted)}
}

func (s *pasts) ask(ctx context.Context, p pending, patient bool, sql string, args ...[]byte) (string, error) {
	r := s.writer.pool.run(ctx, attempt{user: p.user(), patient: patient, statements: []statement{
		s.writer.history.expectLedger(), {sql: upstream.BeginRunSQL}, {sql: sql, args: args},
	}})
	return r.verdict, r.err
}

func sqlList(numbers []string) []byte { return []byte("{" + strings.Join(numbers, ",") + "}") }

// joinsText is what levada.stores_lost_id takes.
func joinsText(joins declare.Joins) []byte {
	list := [][4]string{}
	for from, others := range joins {
		for _, to := range others {
			list = append(list, [4]string{from.Table, from.Name, to.Table, to.Name})
		}
	}
	text, _ := json.Marshal(list) // cannot fail
	return text
}
