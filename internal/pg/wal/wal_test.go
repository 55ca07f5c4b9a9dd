package wal

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
)

// Package mend compares what real servers' WAL gives with SQL. These tests are about WAL that is not as expected.

var columns = []Column{{Length: -1, Align: 4}, {Length: 4, Align: 4, Place: 1, Send: "int4send"}}

// deletion is a record that deletes the row (NULL, 7) from page 3 of file 2 in database 1.
func deletion() []byte {
	b := le.AppendUint32(make([]byte, 4), 100)
	b = append(b, 0, 0, 0, 0, 0, 0, 0, 0, remove, managerHeap, 0, 0, 0, 0, 0, 0)
	b = append(b, 0, 0, 0, 0, 9, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0, 255, 18)
	b = append(b, 0, 0, 0, 0, 1, 0, 0, 4, 2, 0, 1, 0, 24, 0b10, 7, 0, 0, 0)
	return sealed(b)
}

func sealed(b []byte) []byte {
	le.PutUint32(b, uint32(len(b)))
	le.PutUint32(b[checksumAt:], crc32.Update(crc32.Checksum(b[recordHeader:], castagnoli), castagnoli, b[:checksumAt]))
	return b
}

func surveyed(b []byte) (*Heap, error) {
	h := &Heap{Columns: columns}
	r := reader{from: bytes.NewReader(append(b, make([]byte, 8)...)), at: 64, segmentBytes: 16 << 20}
	next, err := r.next()
	if err == nil {
		(&survey{heaps: map[uint32]*Heap{2: h}, database: 1, room: mostKeyBytes}).take(next)
	}
	return h, err
}

func TestADamagedRecordIsAnError(t *testing.T) {
	whole := deletion()
	if h, err := surveyed(whole); err != nil || h.Doubt != nil || len(h.Keys) != 1 || !bytes.Equal(h.Keys[0][0], []byte{0, 0, 0, 7}) {
		t.Fatalf("got %+v and %v", h, err)
	}
	for i := range 8 * len(whole) {
		damaged := bytes.Clone(whole)
		damaged[i/8] ^= 1 << (i % 8)
		if _, err := surveyed(damaged); err == nil {
			t.Errorf("bit %d may be wrong", i)
		}
	}
}

// Some hosts change Postgres's records, and keep its magic number.
func TestARecordOfAnotherKindLeavesADoubt(t *testing.T) {
	const managerAt, mainLengthAt, mainAt = 17, 45, 46
	for name, change := range map[string]func([]byte) []byte{
		"another manager": func(b []byte) []byte { b[managerAt] = 134; return b },
		"a further field": func(b []byte) []byte { b[mainLengthAt] += 4; return slices.Insert(b, mainAt+deleteBytes, 1, 0, 0, 0) },
		"no old key": func(b []byte) []byte {
			b[mainLengthAt], b[mainAt+flagsAt] = deleteBytes, 0
			return b[:mainAt+deleteBytes]
		},
		"a longer row": func(b []byte) []byte { b[mainLengthAt]++; return append(b, 0) },
	} {
		if h, err := surveyed(sealed(change(deletion()))); err != nil || h.Doubt == nil {
			t.Errorf("%s: got %+v and %v", name, h, err)
		}
	}
}

func TestAnyRecordGivesAWholeKeyOrNone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		b := deletion()
		for range 1 + random.IntN(3) {
			b[random.IntN(len(b))] = byte(random.Uint32() >> random.IntN(32))
		}
		h, _ := surveyed(sealed(b[:len(b)-random.IntN(2)]))
		if slices.ContainsFunc(h.Keys, func(key Key) bool { return len(key) != 1 || len(key[0]) != 4 }) {
			t.Fatalf("%x gave %v", b, h.Keys)
		}
	}
}
