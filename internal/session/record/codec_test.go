package record

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/session/resume"
	"github.com/levada-sync/levada/protocol"
)

// typical has 20 queries and 700 rows of five tables, with integer keys that lie in clusters.
func typical(client string, step uint64) *patch.Record {
	random := rand.New(rand.NewPCG(step, 1))
	r := &patch.Record{Client: client}
	r.Position = protocol.Position{Epoch: "3f2a9c01d4e5b678", Version: 1 << 33, Step: step}
	for id := range uint32(20) {
		r.Queries = append(r.Queries, patch.RecordedQuery{ID: id, Hash: random.Uint64()})
	}
	for cluster := range uint32(20) {
		id := 1<<24 + random.Uint32N(1<<24)
		for i := range uint32(35) {
			id += 1 + random.Uint32N(2000)
			r.Keys = r.Keys.Append(cluster%5, binary.BigEndian.AppendUint32([]byte{5}, id))
			r.Counts = append(r.Counts, 1+i/30)
		}
	}
	return r
}

func sameRecord(a, b *patch.Record) bool {
	rows := func(r *patch.Record) (all []string) {
		for table, key := range r.Keys.All() {
			all = append(all, fmt.Sprint(table, key, r.Counts[len(all)]))
		}
		slices.Sort(all)
		return all
	}
	return a != nil && b != nil && a.Client == b.Client && a.Position == b.Position &&
		reflect.DeepEqual(a.Queries, b.Queries) && slices.Equal(rows(a), rows(b))
}

func TestKeysOfEveryShapeComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		r := &patch.Record{Client: "c"}
		for range random.IntN(200) {
			key := make([]byte, random.IntN(20))
			for i := range key {
				key[i] = []byte{0, 1, 0xff, byte(random.Uint32())}[random.IntN(4)]
			}
			r.Keys, r.Counts = r.Keys.Append(random.Uint32N(3)<<30, key), append(r.Counts, random.Uint32N(3))
		}
		if got, err := Decode("c", Encode(r)); !sameRecord(got, r) {
			t.Fatalf("%v: got %v, want %v", err, got, r)
		}
	}
}

func TestATypicalRecordIsSmall(t *testing.T) {
	r := typical("c", 1)
	if size := len(Encode(r)); size > 2000 {
		t.Errorf("%d bytes of keys took %d", len(r.Keys), size)
	}
}

func TestDamageIsNoticed(t *testing.T) {
	value := Encode(typical("c", 1))
	if _, err := Decode("d", value); err == nil {
		t.Error("one client's record passed for another's")
	}
	for i := range value {
		changed := slices.Clone(value)
		changed[i] ^= 1 << (i % 8)
		for _, damaged := range [][]byte{changed, value[:i]} {
			if _, err := Decode("c", damaged); err == nil {
				t.Fatalf("damage at byte %d passed", i)
			}
		}
	}
}

// FuzzDecode adds the checksum itself, or it would never get past it.
func FuzzDecode(f *testing.F) {
	small := &patch.Record{Keys: protocol.Items{}.Append(1, []byte("a key of some length")), Counts: []uint32{2}}
	for _, r := range []*patch.Record{typical("", 1), small} {
		value := Encode(r)
		f.Add(value[:len(value)-4])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := Decode("", binary.LittleEndian.AppendUint32(slices.Clone(body), checksum("", body)))
		if err != nil {
			return
		}
		if len(r.Keys) > 16*len(body) {
			t.Fatalf("%d bytes became %d", len(body), len(r.Keys))
		}
		if again, err := Decode("", Encode(r)); !sameRecord(again, r) {
			t.Fatalf("%v: got %v, want %v", err, again, r)
		}
	})
}

// BenchmarkEncode adds 250 keys of two columns, and gives the keys in no order, as a group does.
func BenchmarkEncode(b *testing.B) {
	r, random := typical("c", 1), rand.New(rand.NewPCG(1, 2))
	type key struct {
		table uint32
		cells []byte
	}
	var keys []key
	for table, cells := range r.Keys.All() {
		keys = append(keys, key{table, cells})
	}
	for range 250 {
		pair := random.Uint64()&0x00ffffff_0003ffff | 0x04000000_04000000
		keys, r.Counts = append(keys, key{5, binary.BigEndian.AppendUint64(nil, pair)}), append(r.Counts, 1)
	}
	r.Keys = nil
	for _, i := range random.Perm(len(keys)) {
		r.Keys = r.Keys.Append(keys[i].table, keys[i].cells)
	}
	for b.Loop() {
		b.ReportMetric(float64(len(Encode(r))), "B/record")
	}
	b.ReportMetric(float64(len(r.Keys)+4*len(r.Counts)+12*len(r.Queries)), "B/plain")
}

// BenchmarkResume is all that a resume by record costs, but for the views. A fifth of the keys have moved since the record.
func BenchmarkResume(b *testing.B) {
	r, held := typical("c", 1), new(protocol.Held)
	var tables []*row.Table
	var rows []row.Row
	for table, key := range r.Keys.All() {
		if table == 0 {
			held.Lost, held.Gained = held.Lost.Append(table, key), held.Gained.Append(9, key)
		}
		tables, rows = append(tables, &row.Table{ID: table, Key: []int{0}}), append(rows, row.Row(key).Append(make([]byte, 40)))
	}
	value := Encode(r)
	b.ReportAllocs()
	for b.Loop() {
		stored, _ := Decode("c", value)
		keys := resume.Amend(stored.Keys, held.Gained, held.Lost)
		replica := keys.AtWithDigest(1, keys.Digest())
		for i := range rows {
			replica.Has(tables[i], rows[i], 1, 1)
		}
		if moved := replica.Finish(new(protocol.Patch)); moved != 2*len(rows)/5 || replica.Verify() == nil {
			b.Fatalf("%d keys moved", moved)
		}
	}
}
