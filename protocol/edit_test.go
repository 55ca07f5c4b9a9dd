package protocol

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func cellsOf(values ...string) (cells []byte) {
	for _, v := range values {
		if v == "NULL" {
			cells = append(cells, 0)
		} else {
			cells = append(binary.AppendUvarint(cells, uint64(len(v)+1)), v...)
		}
	}
	return cells
}

// sendEdit takes a client from one row to another, and returns the size of the edit.
func sendEdit(t *testing.T, old, new []byte) int {
	t.Helper()
	edit, other := AppendEdit(nil, []byte("k"), Splices(old, new), new), Items{}.Append(2, cellsOf("other"))
	frame := (&Patch{Puts: other, PutCount: 1, Edits: Items{}.Append(3, edit), EditCount: 1}).Append(nil)
	sent := bytes.Clone(frame)
	var p Patch
	if err := p.Decode(frame); err != nil {
		t.Fatal(err)
	}
	err := p.Expand(func(table uint32, key []byte) []byte {
		return map[string][]byte{"3k": old}[fmt.Sprint(table, string(key))]
	})
	if err != nil || p.PutCount != 2 || !bytes.Equal(p.Puts, other.Append(3, new)) || !bytes.Equal(frame, sent) {
		t.Fatalf("from %q to %q gave %q, %v", old, new, p.Puts, err)
	}
	return len(edit)
}

func TestASmallChangeIsASmallEdit(t *testing.T) {
	var text string
	for i := range 1000 {
		text += fmt.Sprint(" word", i)
	}
	same := strings.Repeat("na", 4000)
	for name, c := range map[string]struct {
		old, new []byte
		most     int
	}{
		"an append":        {cellsOf("1", text, "x"), cellsOf("1", text+" more", "x"), 16},
		"two narrow cells": {cellsOf("1", "open", text, "NULL"), cellsOf("1", "done", text, "now"), 18},
		"a cut":            {cellsOf("1", text), cellsOf("1", text[:100]+text[5000:]), 12},
		"both ends of JSON": {
			cellsOf("1", `{"n": 9, "text": "`+text+`"}`), cellsOf("1", `{"n": 10, "text": "`+text+` more"}`), 22,
		},
		"four places":       {cellsOf("1", text), cellsOf("1", "A"+text[:900]+text[905:3940]+"B"+text[3940:]+"C"), 26},
		"text that repeats": {cellsOf("1", "a"+same+"b"), cellsOf("1", "c"+same+"d"), 12},
	} {
		if size := sendEdit(t, c.old, c.new); size > c.most {
			t.Errorf("%s took %d bytes, want at most %d", name, size, c.most)
		}
	}
}

func TestAnyChangeSurvivesAsAnEdit(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	noise := func(most int) string {
		b := make([]byte, r.IntN(1+most>>r.IntN(8)))
		for i := range b {
			b[i] = byte(r.IntN(2) << r.IntN(8))
		}
		return string(b)
	}
	for range 2000 {
		old := []string{noise(10), noise(2000), "NULL", noise(2000)}
		new := slices.Clone(old)
		for range r.IntN(12) {
			v := &new[r.IntN(len(new))]
			at := r.IntN(len(*v) + 1)
			*v = (*v)[:at] + noise(200) + (*v)[at+r.IntN(1+(len(*v)-at)>>r.IntN(8)):]
		}
		sendEdit(t, cellsOf(old...), cellsOf(new...))
		sendEdit(t, cellsOf(new...), cellsOf(old...))
	}
}

func TestAnEditThatDoesNotFitIsRefused(t *testing.T) {
	for name, edit := range map[string]string{
		"another key": "\x01j\x00\x00\x01x", "it keeps too much": "\x01k\x04\x00\x00", "it drops too much": "\x01k\x02\x02\x00",
		"it is cut short": "\x01k\x00\x00\x02x", "it is empty": "",
	} {
		p := Patch{Edits: Items{}.Append(1, []byte(edit)), EditCount: 1}
		if p.Expand(func(_ uint32, key []byte) []byte { return map[string][]byte{"k": []byte("old")}[string(key)] }) == nil {
			t.Errorf("%s: got the puts %q", name, p.Puts)
		}
	}
}
