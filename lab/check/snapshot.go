package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
	"github.com/levada-sync/levada/lab/history"
	"github.com/levada-sync/levada/protocol"
)

// spotChecks returns a hearing for each snapshot. After a gap in Postgres's history there are none: a snapshot does not
// say which of the two histories its version belongs to, and the run has failed anyway.
func (k *checker) spotChecks(ctx context.Context) (all []hearing, err error) {
	paths, err := filepath.Glob(filepath.Join(k.config.Histories, "*"+history.SnapshotExtension))
	if err != nil || k.manifest.Gap != "" {
		return nil, err
	}
	for _, path := range paths {
		snapshots, err := history.ReadSnapshots(path)
		if err != nil {
			return nil, err
		}
		for _, s := range snapshots {
			version := s.Version
			if s.Final {
				version = k.manifest.End
			}
			all = append(all, hearing{version: version, decide: func(j *judge) ([]verdict.Violation, error) { return j.spotCheck(ctx, s) }})
		}
	}
	return all, nil
}

// spotCheck is the comparison of one snapshot with SQL. The snapshot must have exactly the rows that its queries need,
// each with the hash of Postgres's row. It follows that each query gives Postgres's answer on the replica alone.
type spotCheck struct {
	trial
	snapshot *history.Snapshot
	needed   map[string]*translate.Asked // by tag; a row is taken out when it is found in the snapshot
}

// keyedHash is a row of a snapshot.
type keyedHash struct {
	key  []pgdata.Cell
	hash uint32
}

// part is a table, or one column family of it.
type part struct {
	table  uint32
	family translate.Families
}

func (j *judge) spotCheck(ctx context.Context, s *history.Snapshot) ([]verdict.Violation, error) {
	// A trial takes from its state only what names a violation.
	named := &state{
		client: &client{name: s.Client}, position: protocol.Position{Version: s.Version},
		final: s.Final, checkAt: j.manifest.End,
	}
	c := &spotCheck{trial: trial{judge: j, state: named}, snapshot: s, needed: map[string]*translate.Asked{}}
	err := c.run(ctx)
	if errors.As(err, new(nonsense)) || strings.HasPrefix(capture.SqlState(err), dataException) {
		c.violate(verdict.OneVersion, "", "it cannot be compared with Postgres: %v", err)
	} else if err != nil {
		return nil, fmt.Errorf("checking a snapshot of %s at version %d: %w", s.Client, s.Version, err)
	}
	j.findings.Count(func(r *verdict.Result) {
		r.SpotChecks++
		r.SpotCheckedRows += len(s.Hashes)
		if s.Final {
			r.FinalSpotChecks++
		}
		if err == nil && len(c.needed) > 0 {
			r.LackedRowsAt = append(r.LackedRowsAt, s.Micros)
		}
	})
	return c.violations, nil
}

func (c *spotCheck) run(ctx context.Context) error {
	if _, real := slices.BinarySearch(c.commits, c.snapshot.Version); !real && c.snapshot.Version > c.manifest.Start {
		c.violate(verdict.OneVersion, "", "no commit ends at its version")
	}
	tables, err := replica.ParseSchema(c.snapshot.Schema, c.era.catalog)
	if err != nil {
		return nonsense{fmt.Errorf("its schema is not Postgres's at that version: %w", err)}
	}
	if err := json.Unmarshal(c.snapshot.Claims, &c.claims); err != nil {
		return err
	}
	if err := c.findNeeded(ctx); err != nil {
		return err
	}
	held, err := c.heldByTable(tables)
	if err != nil {
		return nonsense{err}
	}
	c.compareTotals(held[part{aggregateTable, 1}])
	for _, id := range slices.Sorted(maps.Keys(tables)) {
		for _, family := range tables[id].All().Each() {
			if rows := held[part{id, family}]; rows == nil {
				continue
			} else if err := c.compareTable(ctx, tables[id], family, rows); err != nil {
				return err
			}
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(c.needed)) {
		c.violate(verdict.OneVersion, tag, "it is missing, and needed by %s", c.needed[tag].Text)
	}
	return nil
}

func (c *spotCheck) findNeeded(ctx context.Context) error {
	done := map[string]bool{}
	for _, q := range c.snapshot.Queries {
		a := c.queries.Ask(q.Query, q.Params)
		if a.Err != nil {
			return nonsense{fmt.Errorf("a complete query is not well formed: %w", a.Err)}
		}
		if done[a.Text] {
			continue
		}
		answer, err := c.ask(ctx, a, false)
		if err != nil {
			return err
		}
		answer.Needs(c.needed, a)
		if err := c.findTotals(a.Query, answer, a); err != nil {
			return err
		}
		done[a.Text] = true
	}
	return nil
}

func (c *spotCheck) heldByTable(tables replica.Schema) (_ map[part][]keyedHash, err error) {
	held, hashes := map[part][]keyedHash{}, c.snapshot.Hashes
	for id, data := range c.snapshot.Keys.All() {
		of := part{id, 1}
		if t := tables[id]; t != nil {
			if data, of.family, err = t.SplitPiece(data); err != nil {
				return nil, err
			}
		}
		key, err := pgdata.SplitCells(data)
		fits := id == aggregateTable && len(key) == 2 || tables[id] != nil && len(key) == len(tables[id].KeyCells)
		if err != nil || !fits || len(hashes) == 0 {
			return nil, fmt.Errorf("it has a malformed key of table %d", id)
		}
		held[of], hashes = append(held[of], keyedHash{key, hashes[0]}), hashes[1:]
	}
	return held, nil
}

// compareTable reads Postgres's row for each held key, as text, and encodes it as the protocol would.
func (c *spotCheck) compareTable(ctx context.Context, t *replica.Table, family translate.Families, held []keyedHash) error {
	x := c.translation(&translate.Asked{}, c.claims, false)
	sql, err := rowsByKeySQL(x, t, family, held)
	if err != nil {
		return nonsense{err}
	}
	rows, _ := c.conn.Query(ctx, sql, append([]any{pgx.QueryResultFormats{pgx.TextFormatCode}}, x.Arguments.Values...)...)
	defer rows.Close()
	for i := 0; rows.Next(); i++ {
		values := rows.RawValues()
		tag, readable, texts := translate.PieceTag(string(values[0]), family), string(values[1]), values[2:]
		switch {
		case readable == "":
			c.violate(verdict.OneVersion, tag, "Postgres has no such row at this version")
		case readable == "f":
			c.violate(verdict.OnlyReadable, tag, "the read rule denies it to this user")
		case c.needed[tag] == nil:
			c.violate(verdict.OnlyNeeded, tag, "no complete query needs it")
		case len(t.Nameless) > 0: // its hash covers a cell that Postgres no longer has
		default:
			if hash, err := t.HashOf(texts, family); err != nil {
				return fmt.Errorf("%s: %w", tag, err)
			} else if hash != held[i].hash {
				c.violate(verdict.OneVersion, tag, "its values are not those that Postgres has")
			}
		}
		delete(c.needed, tag)
	}
	return rows.Err()
}

// rowsByKeySQL selects, for each key in order, the row's tag, whether the user may read it, and its columns. All but the
// tag are NULL if there is no such row.
func rowsByKeySQL(x *translate.Translation, t *replica.Table, family translate.Families, held []keyedHash) (string, error) {
	real := x.Source(t.Name, false)
	readable := x.Readable(real)
	var columns, arrays, fields, key, sameKey []string
	var ruled translate.Families // as the rules have them, whatever the node's schema says
	for i, c := range t.Sent {
		columns = append(columns, real.Alias+"."+c.SQL())
		if t.FamilyOf(i)&family != 0 {
			ruled |= x.Rules[t.Name].FamilyOf(c.Name)
		}
	}
	readable = "(" + readable + " AND " + x.Has(real, ruled) + ")"
	for i, position := range t.KeyCells {
		c, texts := t.Sent[position], make(pgtype.FlatArray[string], len(held))
		for n, row := range held {
			var err error
			if texts[n], err = c.Type.Text(row.key[i]); err != nil {
				return "", fmt.Errorf("a key of %s: %w", t.Name, err)
			}
		}
		x.Arguments.Values = append(x.Arguments.Values, texts)
		arrays, fields = append(arrays, fmt.Sprintf("$%d::text[]", len(x.Arguments.Values))), append(fields, fmt.Sprintf("k%d", i))
		key = append(key, fmt.Sprintf("held.k%d::%s", i, c.Type.SQL))
		sameKey = append(sameKey, fmt.Sprintf("%s::%s = %s", columns[position], c.Type.SQL, key[i]))
	}
	return fmt.Sprintf("SELECT %s, p.* FROM unnest(%s) WITH ORDINALITY held (%s, n) "+
		"LEFT JOIN LATERAL (SELECT %s IS TRUE, %s FROM %s WHERE %s OFFSET 0) p ON true ORDER BY held.n",
		translate.TagOf(t.Table, key), strings.Join(arrays, ", "), strings.Join(fields, ", "),
		readable, strings.Join(columns, ", "), x.From(real), strings.Join(sameKey, " AND ")), x.Err
}
