package oracle

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// history is every version of a case's database, and what the reference has said of them.
type history struct {
	*model
	versions []*version
	born     map[*record]uint64
	known    map[questionKey]*expectation
	asked    []*expectation // those that a client's answer was compared with
	counts   Counts
}

type version struct {
	*schemaVersion
	migration *Migration

	commits int // that led to it
	number  uint64
	db      database
	changes []change
	ledger  map[string]protocol.Ledger
	settles *row.Op // the change of the ledger, if it is a client's write
}

// opening is a query with its params.
type opening struct {
	query, params object
	text          string
}

func newOpening(query, params object) *opening {
	return &opening{query, params, string(encode(query)) + " with " + string(encode(params))}
}

// identity is a token's claims.
type identity struct {
	claims object
	text   string
}

type questionKey struct {
	commits         int
	opening, claims string
}

type expectation struct {
	question
	answer string
	needs  []*record
	asked  bool
}

func newHistory(c *Case) *history {
	return &history{
		model: newModel(c), versions: []*version{{schemaVersion: firstSchemaVersion(c), number: 1, ledger: map[string]protocol.Ledger{}}},
		born: map[*record]uint64{}, known: map[questionKey]*expectation{}, counts: Counts{},
	}
}

func (h *history) latest() *version { return h.versions[len(h.versions)-1] }

func (h *history) add(ops []Op) *version {
	last := h.latest()
	v := &version{schemaVersion: last.schemaVersion, commits: last.commits + 1, number: last.number + 10, ledger: maps.Clone(last.ledger)}
	v.db, v.changes = h.apply(last.db, ops)
	for _, c := range v.changes {
		h.born[c.new] = v.number
	}
	h.versions = append(h.versions, v)
	h.counts["commits"]++
	return v
}

func (h *history) at(number uint64) *version {
	i := slices.IndexFunc(h.versions, func(v *version) bool { return v.number == number })
	if i < 0 {
		fail("version", "%d is no commit", number)
	}
	return h.versions[i]
}

func (h *history) expect(v *version, o *opening, who identity) *expectation {
	key := questionKey{v.commits, o.text, who.text}
	if h.known[key] == nil {
		b := binding{o.params, who.claims}
		r := newReference(v.Case, v.db, b)
		h.known[key] = &expectation{
			question: question{v.Case, v.commits, o.query, b}, answer: r.answer(o.query, nil), needs: r.needs(o.query, nil),
		}
	}
	return h.known[key]
}

// needed returns the rows that a replica with these complete queries must hold, by label.
func (h *history) needed(v *version, openings []*opening, who identity) map[string]*record {
	rows := map[string]*record{}
	for _, o := range openings {
		for _, r := range h.expect(v, o, who).needs {
			rows[r.label] = r
		}
	}
	return rows
}

// checkAnswer compares a client's answer with the reference's, which Verify will compare with Postgres's.
func (h *history) checkAnswer(v *version, o *opening, who identity, rows []replica.Row) {
	want := h.expect(v, o, who)
	if got := render(rows, func(r replica.Row) string { return labelAmong(v.db[r.Table()], r) }); got != want.answer {
		fail("answer", "at version %d, %s for %s\n got %s\nwant %s", v.number, o.text, who.text, got, want.answer)
	}
	h.counts["answers"]++
	if want.asked {
		return
	}
	want.asked, h.asked = true, append(h.asked, want)
	h.counts["distinct answers"]++
	if hasAggregate(o.query) {
		h.counts["distinct answers with aggregates"]++
	}
	if strings.Contains(want.answer, "]{") {
		h.counts["distinct answers that lack columns"]++
	}
	if want.answer != "" {
		h.counts["distinct answers with rows"]++
	}
	if slices.ContainsFunc(want.needs, func(r *record) bool { return !strings.Contains(want.answer, cmp.Or(r.whole, r).label) }) {
		h.counts["distinct answers with evidence"]++
	}
}

// render writes a client's rows as reference.answer does.
func render(rows []replica.Row, label func(replica.Row) string) string {
	texts := make([]string, len(rows))
	for i, r := range rows {
		if r.Table() == "" {
			texts[i] = renderAggregate(r)
			continue
		}
		texts[i] = label(r)
		for _, name := range r.Relations() {
			texts[i] += "(" + name + ": " + render(r.Related(name), label) + ")"
		}
	}
	return strings.Join(texts, " ")
}

// Verify runs the same commits in Postgres, and compares its answer with each that a client gave.
func (r *Report) Verify(ctx context.Context, pg *Postgres) *Failure {
	h := r.history
	var commits [][]change
	for _, v := range h.versions[1:] {
		commits = append(commits, v.changes)
	}
	questions := make([]question, len(h.asked))
	for i, e := range h.asked {
		questions[i] = e.question
	}
	answers, err := pg.answers(ctx, h.Case, commits, questions)
	if err != nil {
		return &Failure{"sql", err.Error()}
	}
	for i, e := range h.asked {
		if answers[i] != e.answer {
			sql := pg.selectSQL(e.question)
			return &Failure{"postgres", sql + "\n got " + e.answer + "\nwant " + answers[i]}
		}
	}
	r.Counts["answers from Postgres"] += len(answers)
	return nil
}

// Dump returns the run's questions for another engine to answer; testdata/corpus/README.md has the form.
func (r *Report) Dump() []byte {
	h := r.history
	schema, _ := h.engine.Public()
	checks, cells := []object{}, object{}
	note := func(r *record) { cells[r.label] = object{"table": r.table.Name, "cells": []byte(r.cells)} }
	for _, e := range h.asked {
		if string(encode(e.of.Families)) != string(encode(h.Families)) {
			continue // the dump has only the first schema
		}
		rows := func(records []*record) (labels []string) {
			for _, r := range records {
				note(r)
				labels = append(labels, r.label)
			}
			return slices.Compact(slices.Sorted(slices.Values(append(labels, ""))))[1:]
		}
		reference := newReference(e.of, h.versions[e.commits].db, e.binding)
		var readable, whole []*record
		for _, t := range h.Tables {
			for _, r := range reference.readable(t.Name) {
				readable, whole = append(readable, reference.sentWhole(r)...), append(whole, r)
			}
		}
		needed := e.needs
		if hasAggregate(e.query) { // which an engine without a node can only work out from the rows
			needed = readable
		}
		checks = append(checks, object{
			"query": e.query, "params": e.params, "claims": e.claims, "answer": e.answer,
			"needed": rows(needed), "readable": rows(readable), "whole": rows(whole),
		})
	}
	for r := range h.born {
		if r != nil {
			note(r)
		}
	}
	return encode(object{"seed": h.Seed, "schema": schema, "rows": cells, "checks": checks})
}
