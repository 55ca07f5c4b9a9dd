package sim

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/pgsql"
	"github.com/levada-sync/levada/lab/oracle/reference"
	"github.com/levada-sync/levada/protocol"
)

// History is every version of a case's database, and what the reference has said of them.
type History struct {
	*cases.Model
	Versions []*Version
	born     map[*cases.Record]uint64
	known    map[questionKey]*expectation
	asked    []*expectation // those that a client's answer was compared with
	Counts   Counts
}

type Version struct {
	*schemaVersion
	migration *cases.Migration

	Commits int // that led to it
	number  uint64
	db      cases.Database
	Changes []cases.Change
	ledger  map[string]protocol.Ledger
	settles *row.Op // the change of the ledger, if it is a client's write
}

// Opening is a query with its params.
type Opening struct {
	Query, Params object
	text          string
}

func NewOpening(query, params object) *Opening {
	return &Opening{query, params, string(cases.Encode(query)) + " with " + string(cases.Encode(params))}
}

// identity is a token's claims.
type identity struct {
	claims object
	Text   string
}

type questionKey struct {
	commits         int
	opening, claims string
}

type expectation struct {
	pgsql.Question
	answer string
	needs  reference.Needs
	asked  bool
}

func NewHistory(c *cases.Case) *History {
	return &History{
		Model: cases.NewModel(c), Versions: []*Version{{schemaVersion: firstSchemaVersion(c), number: 1, ledger: map[string]protocol.Ledger{}}},
		born: map[*cases.Record]uint64{}, known: map[questionKey]*expectation{}, Counts: Counts{},
	}
}

func (h *History) Latest() *Version { return h.Versions[len(h.Versions)-1] }

func (h *History) Add(ops []cases.Op) *Version {
	last := h.Latest()
	v := &Version{schemaVersion: last.schemaVersion, Commits: last.Commits + 1, number: last.number + 10, ledger: maps.Clone(last.ledger)}
	v.db, v.Changes = h.Apply(last.db, ops)
	for _, c := range v.Changes {
		h.born[c.New] = v.number
	}
	h.Versions = append(h.Versions, v)
	h.Counts["commits"]++
	return v
}

func (h *History) at(number uint64) *Version {
	i := slices.IndexFunc(h.Versions, func(v *Version) bool { return v.number == number })
	if i < 0 {
		cases.Fail("version", "%d is no commit", number)
	}
	return h.Versions[i]
}

func (h *History) expect(v *Version, o *Opening, who identity) *expectation {
	key := questionKey{v.Commits, o.text, who.Text}
	if h.known[key] == nil {
		b := cases.Binding{Params: o.Params, Claims: who.claims}
		r := reference.New(v.Case, v.db, b)
		h.known[key] = &expectation{
			Question: pgsql.Question{Of: v.Case, Commits: v.Commits, Query: o.Query, Binding: b}, answer: r.Answer(o.Query, nil), needs: r.Needs(o.Query),
		}
	}
	return h.known[key]
}

// needed returns the rows that a replica with these complete queries must hold, by label.
func (h *History) needed(v *Version, openings []*Opening, who identity) map[string]*cases.Record {
	rows := map[string]*cases.Record{}
	for _, o := range openings {
		for _, r := range h.expect(v, o, who).needs.Rows {
			rows[r.Label] = r
		}
	}
	return rows
}

// checkAnswer compares a client's answer with the reference's, which Verify will compare with Postgres's.
func (h *History) checkAnswer(v *Version, o *Opening, who identity, rows []replica.Row) {
	want := h.expect(v, o, who)
	if got := Render(rows, func(r replica.Row) string { return reference.LabelAmong(v.db[r.Table()], r) }); got != want.answer {
		cases.Fail("answer", "at version %d, %s for %s\n got %s\nwant %s", v.number, o.text, who.Text, got, want.answer)
	}
	h.Counts["answers"]++
	if want.asked {
		return
	}
	want.asked, h.asked = true, append(h.asked, want)
	h.Counts["distinct answers"]++
	if reference.HasAggregate(o.Query) {
		h.Counts["distinct answers with aggregates"]++
	}
	if len(want.needs.Assertions) > 0 {
		h.Counts["distinct answers with assertions"]++
	}
	if strings.Contains(want.answer, "]{") {
		h.Counts["distinct answers that lack columns"]++
	}
	if want.answer != "" && strings.Contains(o.text, `"computed"`) {
		h.Counts["distinct answers with rows and computed columns"]++
	}
	if want.answer != "" && strings.Contains(o.text, `"expr"`) {
		h.Counts["distinct answers with rows that compare columns"]++
	}
	if want.answer != "" && reference.IsRanked(o.Query) {
		h.Counts["distinct answers with rows in the order of a relation"]++
	}
	if want.answer != "" && reference.IsMeasured(o.Query) {
		h.Counts["distinct answers with rows that totals choose"]++
	}
	if want.answer != "" {
		h.Counts["distinct answers with rows"]++
	}
	if slices.ContainsFunc(want.needs.Rows, func(r *cases.Record) bool { return !strings.Contains(want.answer, cmp.Or(r.Whole, r).Label) }) {
		h.Counts["distinct answers with evidence"]++
	}
}

// Render writes a client's rows as reference.answer does.
func Render(rows []replica.Row, label func(replica.Row) string) string {
	texts := make([]string, len(rows))
	for i, r := range rows {
		if r.Table() == "" {
			texts[i] = reference.RenderAggregate(r)
			continue
		}
		texts[i] = label(r)
		for _, name := range r.Relations() {
			texts[i] += "(" + name + ": " + Render(r.Related(name), label) + ")"
		}
	}
	return strings.Join(texts, " ")
}

// Verify runs the same commits in Postgres, and compares its answer with each that a client gave.
func (r *Report) Verify(ctx context.Context, pg *pgsql.Postgres) *cases.Failure {
	h := r.History
	var commits [][]cases.Change
	for _, v := range h.Versions[1:] {
		commits = append(commits, v.Changes)
	}
	questions := make([]pgsql.Question, len(h.asked))
	for i, e := range h.asked {
		questions[i] = e.Question
	}
	answers, err := pg.Answers(ctx, h.Case, commits, questions)
	if err != nil {
		return &cases.Failure{Kind: "sql", Detail: err.Error()}
	}
	for i, e := range h.asked {
		if answers[i] != e.answer {
			sql := pg.SelectSQL(e.Question)
			return &cases.Failure{Kind: "postgres", Detail: sql + "\n got " + e.answer + "\nwant " + answers[i]}
		}
	}
	r.Counts["answers from Postgres"] += len(answers)
	return nil
}

// Dump returns the run's questions for another engine to answer; testdata/corpus/README.md has the form.
func (r *Report) Dump() []byte {
	h := r.History
	schema, _ := h.Engine.Public()
	checks, cells := []object{}, object{}
	note := func(r *cases.Record) { cells[r.Label] = object{"table": r.Table.Name, "cells": []byte(r.Cells)} }
	for _, e := range h.asked {
		if string(cases.Encode(e.Of.Families)) != string(cases.Encode(h.Families)) {
			continue // the dump has only the first schema
		}
		rows := func(records []*cases.Record) (labels []string) {
			for _, r := range records {
				note(r)
				labels = append(labels, r.Label)
			}
			return slices.Compact(slices.Sorted(slices.Values(append(labels, ""))))[1:]
		}
		naive := reference.New(e.Of, h.Versions[e.Commits].db, e.Binding)
		var readable, whole []*cases.Record
		for _, t := range h.Tables {
			for _, r := range naive.Readable(t.Name) {
				readable, whole = append(readable, naive.SentWhole(r)...), append(whole, r)
			}
		}
		needed, asserted := e.needs.Rows, []object{}
		for _, a := range e.needs.Assertions {
			asserted = append(asserted, object{"path": a.Path, "key": h.Engine.Table(a.Listed.Table.Name).AppendKey(nil, a.Listed.Cells)})
		}
		if reference.HasAggregate(e.Query) { // which an engine without a node can only work out from the rows
			needed, asserted = readable, nil
		}
		checks = append(checks, object{
			"query": e.Query, "params": e.Params, "claims": e.Claims, "answer": e.answer,
			"needed": rows(needed), "readable": rows(readable), "whole": rows(whole), "asserted": asserted,
		})
	}
	for r := range h.born {
		if r != nil {
			note(r)
		}
	}
	return cases.Encode(object{"seed": h.Seed, "schema": schema, "rows": cells, "checks": checks})
}
