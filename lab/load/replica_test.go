package load

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/lab/measure"
	"github.com/levada-sync/levada/protocol"
)

const testSchema = `{"tables": [{"id": 1, "name": "t", "key": [1], "columns": [
	{"name": "value", "type": {"kind": "text"}}, {"name": "key", "type": {"kind": "text"}}]}]}`

func keyOf(key string) row.Row { return row.Row{}.Append([]byte(key)) }

func rowOf(key, value string) row.Row { return keyOf(value).Append([]byte(key)) }

// source makes right patches for a replica of testSchema.
type source struct {
	node          *node
	rows          map[string]string
	version, step uint64
}

func newSource(t *testing.T) *source {
	n, err := (&crowd{clock: measure.NewClock()}).welcomed(&protocol.Welcome{Epoch: "e", SchemaID: "s", Schema: []byte(testSchema)})
	if err != nil {
		t.Fatal(err)
	}
	return &source{node: n, rows: map[string]string{}}
}

// patch deletes the keys whose value is empty, and puts the rest.
func (s *source) patch(version uint64, changes map[string]string) *protocol.Patch {
	p := &protocol.Patch{First: s.step == 0, Reset: s.step == 0, FromVersion: s.version, FromStep: s.step,
		Version: version}
	for key, value := range changes {
		s.rows[key] = value
		if value == "" {
			delete(s.rows, key)
			p.Deletes = p.Deletes.Append(1, keyOf(key))
		} else {
			p.Puts = p.Puts.Append(1, rowOf(key, value))
		}
	}
	for key, value := range s.rows {
		p.Digest += protocol.Hash(1, rowOf(key, value))
	}
	s.version, s.step = version, s.step+1
	return p
}

func TestWrongPatchesAreCaught(t *testing.T) {
	for name, spoil := range map[string]func(*protocol.Patch, *node){
		"":                  func(*protocol.Patch, *node) {},
		"a dropped delete":  func(p *protocol.Patch, _ *node) { p.Deletes = nil },
		"a dropped put":     func(p *protocol.Patch, _ *node) { p.Puts = nil },
		"a skipped step":    func(p *protocol.Patch, _ *node) { p.FromStep++ },
		"another start":     func(p *protocol.Patch, _ *node) { p.FromVersion-- },
		"a falling version": func(p *protocol.Patch, _ *node) { p.Version = 9 },
		"another epoch":     func(_ *protocol.Patch, n *node) { n.Epoch = "other" },
		"another history":   func(_ *protocol.Patch, n *node) { n.History = "other" },
		"a short row":       func(p *protocol.Patch, _ *node) { p.Puts = p.Puts.Append(1, keyOf("x")) },
		"an unknown table":  func(p *protocol.Patch, _ *node) { p.Deletes = p.Deletes.Append(2, keyOf("x")) },
	} {
		s, r := newSource(t), new(replica)
		if _, err := r.apply(s.patch(10, map[string]string{"a": "1", "b": "1"}), s.node); err != nil {
			t.Fatal(err)
		}
		p := s.patch(20, map[string]string{"a": "", "b": "2"})
		spoil(p, s.node)
		if _, err := r.apply(p, s.node); (err == nil) != (name == "") {
			t.Errorf("%q: got %v", name, err)
		}
	}
}

// A new epoch numbers its tables afresh, and the replica has no row to hash again.
func TestRowsKeptByContentFollowTheirTableToAnotherID(t *testing.T) {
	s, r := newSource(t), new(replica)
	if _, err := r.apply(s.patch(10, map[string]string{"a": "1", "b": "1"}), s.node); err != nil {
		t.Fatal(err)
	}
	renumbered := regexp.MustCompile(`"id": ?1`).ReplaceAllString(testSchema, `"id": 3`)
	next, err := (&crowd{clock: measure.NewClock()}).welcomed(&protocol.Welcome{Epoch: "f", SchemaID: "t", Schema: []byte(renumbered)})
	if err != nil {
		t.Fatal(err)
	}
	p := &protocol.Patch{
		First: true, FromVersion: 10, FromStep: 1, Version: 5, ByContent: true, Kept: protocol.NewBitmap(2),
		Digest: protocol.Hash(3, rowOf("a", "1")),
	}
	content, _ := r.content(false).Index()
	place, _ := content.Find(protocol.Fingerprint(s.node.schema.Tables[1].Name, rowOf("a", "1")))
	p.Kept.Set(place)
	if _, err := r.apply(p, next); err != nil || r.held().Digest != protocol.Hash(3, keyOf("a")) {
		t.Fatalf("it holds %d rows: %v", r.rows.len, err)
	}
}

// Whatever record a node has stored, and however late the replica hears of it, the two give the replica's keys.
func TestOfferAndRecordGiveTheKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s, r := newSource(t), new(replica)
	history, record, relative := []map[string]string{nil}, uint64(0), 0
	for range 5000 {
		changes := map[string]string{}
		for range 5 {
			changes[fmt.Sprint(random.IntN(60))] = []string{"", "1", "2"}[random.IntN(3)]
		}
		if _, err := r.apply(s.patch(s.version+1, changes), s.node); err != nil {
			t.Fatal(err)
		}
		history = append(history, maps.Clone(s.rows))
		if random.IntN(200) == 0 {
			record = max(record, s.step-random.Uint64N(min(s.step, 5)))
			r.recorded(record)
		}
		if r.stored != r.since {
			continue // it offers its content
		}
		relative++
		offer, keys, digest := r.held(), map[string]bool{}, uint32(0)
		for key := range history[record] {
			keys[string(keyOf(key))] = true
		}
		for _, key := range offer.Gained.All() {
			keys[string(key)] = true
		}
		for _, key := range offer.Lost.All() {
			delete(keys, string(key))
		}
		for key := range keys {
			digest += protocol.Hash(1, []byte(key))
		}
		if digest != offer.Digest || len(keys) != len(s.rows) {
			t.Fatalf("at step %d the offer gives %d keys of %d", s.step, len(keys), len(s.rows))
		}
	}
	if relative < 1000 || relative > 4990 || len(r.moves) > 10_000 {
		t.Errorf("%d offers used the record; %d bytes of moves are kept", relative, len(r.moves))
	}
}
