package replica

import (
	"errors"
	"testing"

	"github.com/levada-sync/levada/protocol"
)

func TestAReadIsCertainOnlyIfTheDeviceHasItsWholeAnswer(t *testing.T) {
	const (
		all   = `{"from": "t"}`
		first = `{"from": "t", "limit": 1}`
		a     = `{"from": "t", "where": ["id", "=", "a"]}`
		z     = `{"from": "t", "where": ["id", "=", "z"]}`
	)
	for _, c := range []struct {
		read, open string
		deletesA   bool
		certain    bool
	}{
		{read: a, certain: true},
		{read: a, deletesA: true, certain: true},
		{read: `{"from": "t", "where": ["id", "in", ["a", "b"]]}`, certain: true},
		{read: first, open: first, certain: true},
		{read: z, open: z, certain: true},
		{read: z, open: all, certain: true},
		{read: z},
		{read: `{"from": "t", "where": ["id", "in", ["a", "z"]]}`},
		{read: all, open: first},
		{read: first, open: first, deletesA: true},
	} {
		r := keyedBy(t, `"kind": "text"`)
		rowA, rowB := []byte("\x02a"), []byte("\x02b")
		puts := protocol.Items{}.Append(1, rowA).Append(1, rowB)
		if _, err := r.Apply(&protocol.Patch{Puts: puts, Digest: protocol.Hash(1, rowA) + protocol.Hash(1, rowB)}); err != nil {
			t.Fatal(err)
		}
		if c.deletesA {
			if err := try(r, protocol.Op{Delete: "t"}, `"a"`); err != nil {
				t.Fatal(err)
			}
		}
		gaveUp := errors.New("the guess fails, but the write is still sent")
		err := r.Try(nil, func(tx *Tx) error {
			if _, err := tx.Query([]byte(c.read), nil); err != nil {
				return err
			}
			return gaveUp
		})
		if !errors.Is(err, gaveUp) {
			t.Fatal(err)
		}
		if c.open != "" {
			if !r.HasUncertainRead() {
				t.Errorf("%+v: it is certain before the node has answered", c)
			}
			q, err := r.Compile([]byte(c.open), nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			r.CompleteQueries = func() []*Query { return []*Query{q} }
		}
		if r.HasUncertainRead() == c.certain {
			t.Errorf("%+v: it is judged otherwise", c)
		}
		if r.Rewind(); r.HasUncertainRead() {
			t.Errorf("%+v: it outlasts its write", c)
		}
	}
}
