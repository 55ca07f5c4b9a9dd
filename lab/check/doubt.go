package check

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/protocol"
)

// Doubt is some rows that reached a client long after the commit that last changed them. Either the patch was late, or the
// rows were out of sight until a later commit let them in. Only the client's rules and queries can tell.
type Doubt struct {
	Commit, Patch uint64 // their versions
	Claims        json.RawMessage
	Queries       []protocol.Query // all that the client may have had meanwhile
	Rows          []uint64         // by Config.RowID

	// RuleOnly takes each row that the user may read for needed, whatever the queries. That is quick, and excuses less.
	RuleOnly bool

	// Access asks instead whether the commit itself changed which rows the queries need, as a grant or a revocation does.
	// If it did, the answer in Result.LetIn is the commit's own time.
	Access bool
}

// probeAges are the times before a patch's version at which SQL is asked whether the client needed the row.
var probeAges = []time.Duration{
	30 * time.Second, 8 * time.Second, 2 * time.Second, 500 * time.Millisecond, 120 * time.Millisecond,
	30 * time.Millisecond, 0,
}

// maxDoubtedRows bounds the cost of one doubt. One of more rows stands.
const maxDoubtedRows = 20_000

// inquiry is the work on one Doubt. The commit was owed from when the client first needed any of the rows.
type inquiry struct {
	Doubt
	changes []capture.Change // of the Rows
	probes  []probe          // in order; the last is at the patch's version
	letIn   *int64           // in the Result
	// inSight is one more than the place of a probe that has not found the rows unneeded, or 0. Only the probes before that count,
	// and the last if there are any.
	inSight atomic.Int32

	needs [2]map[string]*translate.Asked // for Access: the rows before the commit, and after it; nil if SQL could not say
}

// probe is what SQL says of the row at one version. With an error it says neither: a query may be one that was refused.
type probe struct {
	needed, unneeded bool
	next             int64 // the time of the following commit, which is the earliest that can have let it in
}

func (k *checker) openInquiries() {
	k.inquiries, k.findings.Result.LetIn = map[uint64][]*inquiry{}, make([]int64, len(k.config.Doubts))
	for i, d := range k.config.Doubts {
		k.inquiries[d.Commit] = append(k.inquiries[d.Commit], &inquiry{Doubt: d, letIn: &k.findings.Result.LetIn[i]})
	}
}

// readDoubted gives each inquiry into a commit the changes of its rows.
func (k *checker) readDoubted(tx *capture.Transaction) error {
	if len(tx.Marks) > 0 {
		k.marked = append(k.marked, len(k.commits)-1)
	}
	if !slices.ContainsFunc(k.inquiries[tx.End], func(q *inquiry) bool { return len(q.Rows) > 0 }) {
		return nil
	}
	byID := map[uint64]capture.Change{}
	for _, c := range tx.Changes {
		if t := k.eraAt(tx.End).catalog[c.Table]; !t.Own && c.Values != nil {
			touches, err := c.Touches(t)
			if err != nil {
				return err
			}
			byID[k.config.RowID(t.Name, touches[len(touches)-1].Key)] = c
		}
	}
	for _, q := range k.inquiries[tx.End] {
		for _, id := range q.Rows {
			if c, found := byID[id]; found {
				q.changes = append(q.changes, c)
			}
		}
	}
	return nil
}

// probePlaces chooses the commits between two places after which SQL is asked: some by their age, and the one before each
// marked commit, since those are the likeliest to let rows in.
func (k *checker) probePlaces(first, last int) []int {
	var places []int
	for _, age := range probeAges {
		after, _ := slices.BinarySearch(k.micros[:last], k.micros[last]-age.Microseconds())
		places = append(places, after-1)
	}
	for _, place := range k.marked {
		places = append(places, place-1)
	}
	places = append(slices.DeleteFunc(places, func(place int) bool { return place < first || place > last }), first, last)
	slices.Sort(places)
	return slices.Compact(places)
}

// probes returns the hearings of all inquiries.
func (k *checker) probes(ctx context.Context) (all []hearing) {
	for _, q := range slices.Concat(slices.Collect(maps.Values(k.inquiries))...) {
		first, known := slices.BinarySearch(k.commits, q.Commit)
		last, reached := slices.BinarySearch(k.commits, q.Patch)
		if known && q.Access {
			all = append(all, q.accessProbes(ctx)...)
			continue
		}
		if !known || !reached || len(q.changes) < len(q.Rows) || len(q.changes) > maxDoubtedRows {
			continue
		}
		places := k.probePlaces(first, last)
		q.probes = make([]probe, len(places))
		for i, place := range places {
			p := &q.probes[i]
			p.next = k.micros[min(place+1, last)]
			moot := func() bool { at := int(q.inSight.Load()); return at == 1 || at > 0 && at <= i && i < len(places)-1 }
			all = append(all, hearing{version: k.commits[place], moot: moot, decide: func(j *judge) ([]verdict.Violation, error) {
				needed, err := q.isNeeded(ctx, j)
				if err != nil && (ctx.Err() != nil || j.conn.IsClosed()) {
					return nil, err
				}
				if p.needed, p.unneeded = needed, !needed && err == nil; !p.unneeded {
					q.inSight.CompareAndSwap(0, int32(i+1))
				}
				return nil, nil
			}})
		}
	}
	return all
}

func (q *inquiry) accessProbes(ctx context.Context) (both []hearing) {
	for i, version := range []uint64{q.Commit - 1, q.Commit} {
		both = append(both, hearing{version: version, decide: func(j *judge) (_ []verdict.Violation, err error) {
			q.needs[i], err = q.needed(ctx, j, func(string) bool { return true }, nil)
			if err != nil && (ctx.Err() != nil || j.conn.IsClosed()) {
				return nil, err
			}
			return nil, nil
		}})
	}
	return both
}

// closeInquiries excuses the time until a row was first needed. If SQL does not find it needed even at the patch, the
// question was the wrong one, and nothing is excused.
func (k *checker) closeInquiries() {
	for _, q := range slices.Concat(slices.Collect(maps.Values(k.inquiries))...) {
		same := func(*translate.Asked, *translate.Asked) bool { return true }
		if before, after := q.needs[0], q.needs[1]; before != nil && after != nil && !maps.EqualFunc(before, after, same) {
			place, _ := slices.BinarySearch(k.commits, q.Commit)
			*q.letIn = k.micros[place]
		}
		for i := 0; i < len(q.probes) && q.probes[i].unneeded && q.probes[len(q.probes)-1].needed; i++ {
			*q.letIn = q.probes[i].next
		}
	}
}

func (q *inquiry) isNeeded(ctx context.Context, j *judge) (bool, error) {
	tables, tags, err := q.readableRows(ctx, j)
	if err != nil || len(tags) == 0 || q.RuleOnly {
		return len(tags) > 0, err
	}
	needed, err := q.needed(ctx, j, func(table string) bool { return slices.Contains(tables, table) }, tags)
	return hasAny(needed, tags), err
}

func hasAny(needed map[string]*translate.Asked, tags []string) bool {
	return slices.ContainsFunc(tags, func(tag string) bool { return needed[tag] != nil })
}

// needed returns the rows, by their tags, that are needed by those of the client's queries that read a wanted table. It asks no
// further query once one of some rows is among them.
func (q *inquiry) needed(ctx context.Context, j *judge, wanted func(table string) bool, sought []string) (map[string]*translate.Asked, error) {
	t := &trial{judge: j}
	if err := json.Unmarshal(q.Claims, &t.claims); err != nil {
		return nil, err
	}
	needed := map[string]*translate.Asked{}
	for _, opened := range q.Queries {
		a := j.queries.Ask(opened.Query, opened.Params)
		if a.Err != nil || !slices.ContainsFunc(a.Query.Tables(nil), wanted) {
			continue
		}
		answer, err := t.ask(ctx, a, false)
		if err != nil {
			return nil, err
		}
		if answer.Needs(needed, a); hasAny(needed, sought) {
			break
		}
	}
	return needed, nil
}

// readableRows names those of the rows that the user may read, and their tables.
func (q *inquiry) readableRows(ctx context.Context, j *judge) (tables, tags []string, err error) {
	var claims map[string]json.RawMessage
	if err := json.Unmarshal(q.Claims, &claims); err != nil {
		return nil, nil, err
	}
	keys := map[*pgdata.Table][]string{}
	for _, c := range q.changes {
		t := j.eraAt(q.Commit).catalog[c.Table]
		key := c.NewKey(t)
		for i, position := range t.Key {
			key[i] = pgdata.Quote(key[i]) + "::" + t.Columns[position].Type.SQL
		}
		keys[t] = append(keys[t], "("+strings.Join(key, ", ")+")")
	}
	for t, listed := range keys {
		x := j.translation(&translate.Asked{}, claims, false)
		s := x.Source(t.Name, false)
		sql := fmt.Sprintf("SELECT ARRAY(SELECT %s FROM %s WHERE (%s) IN (VALUES %s) AND %s)",
			s.Tag(), x.From(s), strings.Join(s.Key(), ", "), strings.Join(listed, ", "), x.Readable(s))
		if x.Err != nil {
			return nil, nil, x.Err
		}
		var found []string
		if err := j.conn.QueryRow(ctx, sql, x.Arguments.Values...).Scan(&found); err != nil {
			return nil, nil, err
		}
		tables, tags = append(tables, t.Name), append(tags, found...)
	}
	return tables, tags, nil
}
