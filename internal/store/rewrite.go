package store

import (
	"context"
	"errors"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/pager"
)

var errOvertaken = errors.New("the table has changed again")

// nextRewrite returns the rewrite of the smallest outdated run, or nil if there is none.
func (c *compactor) nextRewrite() *compaction {
	e, l := c.engine, c.engine.current.layout
	var input *runFile
	var table *row.Table
	for id, t := range l.schema.Tables {
		for _, r := range l.tables[id].runs {
			if e.beingCopied[r.Run] == nil && outdated(t)(r.Run) && (input == nil || r.Seal.Size < input.Seal.Size) {
				input, table = r, t
			}
		}
	}
	if input == nil {
		return nil
	}
	return &compaction{
		inputs: []*runFile{input}, large: input.Seal.Size > e.smallMerge,
		warning: "the copy cannot be rewritten after a migration, so new indexes go unused",
		do:      func(ctx context.Context, tick uint64) error { return c.rewrite(ctx, input, table, tick) },
	}
}

// rewrite gives an outdated run the cells and indexes of its table. The manifest names the old run or the new, so a crash
// costs only the rewrite that is under way.
func (c *compactor) rewrite(ctx context.Context, input *runFile, t *row.Table, tick uint64) error {
	e := c.engine
	pace, largest, err := c.prepare(ctx, []*runFile{input})
	if err != nil {
		return err
	}
	spec, id := e.folder.NewRun(t, func() error {
		now := e.snapshot()
		heir := now.layout.schema.Heir(t)
		now.Release()
		if heir == nil || !heir.From(t).Idle {
			return errOvertaken
		}
		return pace()
	})
	spec.Floor, spec.Rows, spec.Largest = input.Floor(), input.Rows(), largest
	made, err := run.Build(spec, e.spillBytes, func(add run.AddRow) (err error) {
		scan := run.Scan{Turn: pager.NewTurn(pager.Background)}
		cast := t.From(input.Table)
		more := scan.Start(input.Index(0), nil, []byte{0xff}, filter.Any, false, tick)
		for ; more && err == nil; more = scan.Next() {
			cells, version := scan.Row()
			err = add(scan.Key(), cast.Row(cells), version)
		}
		return err
	})
	if err != nil {
		return err
	}
	r := newReplacement([]layer{input.Run}, tick, id, made)
	defer r.release()
	return e.install(r, pace)
}

// overtaken reports whether the run is a rewritten one and already outdated.
// It could then lack an index that its source has.
func (r *replacement) overtaken(l *layout) bool {
	if r.run == nil || !outdated(r.run.Table)(r.sources[0]) {
		return false
	}
	return outdated(l.schema.Heir(r.run.Table))(r.run.Run)
}
