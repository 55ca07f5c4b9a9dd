package gateway

import (
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/upstream"
	"github.com/levada-sync/levada/internal/workload"
	"github.com/levada-sync/levada/protocol"
)

// BenchmarkEncoding compares a patch of 700 random Tallyboard rows as cells, and as the tersest JSON: lists of values.
func BenchmarkEncoding(b *testing.B) {
	ctx, url, log := b.Context(), pgtest.Database(b), slog.New(slog.DiscardHandler)
	w, err := workload.Load(os.DirFS("../../examples/tallyboard/workload"))
	must(b, err)
	must(b, w.Seed(ctx, url, workload.Data{Scale: 0.005, Seed: 1}, log))
	var tables []upstream.Table
	for _, name := range w.Tables() {
		tables = append(tables, upstream.Table{Name: name})
	}
	db, err := upstream.New(url, tables, log)
	must(b, err)
	_, err = db.Install(ctx)
	must(b, err)
	tail, err := db.Tail(ctx, upstream.TailOptions{})
	must(b, err)
	defer tail.Close()
	var all []protocol.Items
	_, err = db.Copy(ctx, tail.Epoch(), upstream.CopyOptions{Sink: func(_ int, t *row.Table, r row.Row) error {
		all = append(all, protocol.Items{}.Append(t.ID, r))
		return nil
	}})
	must(b, err)
	var rows protocol.Items
	for range 700 {
		rows = append(rows, all[rand.N(len(all))]...)
	}
	var text, frame []byte
	b.Run("json/encode", func(b *testing.B) {
		for b.Loop() {
			text = text[:0]
			for table, r := range rows.All() {
				t := tail.Epoch().Schema.Tables[table]
				text = strconv.AppendInt(append(text, ",["...), int64(table), 10)
				for column, rest := 0, row.Row(r); len(rest) > 0; column++ {
					var cell row.Cell
					cell, rest = rest.Next()
					text = t.Type(column).AppendJSON(append(text, ','), cell)
				}
				text = append(text, ']')
			}
			text = append(text, ']')
			text[0] = '['
		}
		b.ReportMetric(float64(len(text)), "B/patch")
	})
	b.Run("json/split", func(b *testing.B) {
		for b.Loop() {
			must(b, json.Unmarshal(text, new([][]json.RawMessage)))
		}
	})
	b.Run("binary/encode", func(b *testing.B) {
		for b.Loop() {
			p := protocol.Patch{PutCount: 700, Puts: make(protocol.Items, 0, len(rows))}
			for table, r := range rows.All() {
				p.Puts = p.Puts.Append(table, r)
			}
			frame = p.Append(frame[:0])
		}
		b.ReportMetric(float64(len(frame)), "B/patch")
	})
	b.Run("binary/split", func(b *testing.B) {
		for b.Loop() {
			var p protocol.Patch
			must(b, p.Decode(frame))
			for _, r := range p.Puts.All() {
				row.Row(r).Count()
			}
		}
	})
}
