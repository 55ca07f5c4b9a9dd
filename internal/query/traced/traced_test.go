package traced

import (
	"errors"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/row"
)

type words []string

func (w words) Append(dst []byte, name any) []byte { return append(dst, w[name.(int)]...) }

type order struct{}

func (order) Answer(a, b row.Row) int { return strings.Compare(string(a), string(b)) }

type upper struct{}

func (upper) Append(dst []byte, of row.Row) ([]byte, error) {
	if len(of) == 0 {
		return dst, errors.New("empty")
	}
	return append(dst, strings.ToUpper(string(of))...), nil
}

// joiner joins two different words in order, with the first in capitals. It counts how often it has had to work that out.
type joiner struct {
	tree     Tree[Place]
	computed int
	peeks    bool
}

func (j *joiner) join(in ...string) string {
	var f Frame
	if place, found := j.tree.Find(&f, words(in)); found {
		return string(f.At(place))
	}
	j.computed++
	t := New()
	a, b := t.Read(words(in), 0), t.Read(words(in), 1)
	if order := Compare(order{}, a, b); order > 0 {
		a, b = b, a
	} else if order == 0 || j.peeks && string(b.Bytes()) == "secret" {
		b = Value{}
	}
	first, err := Derive(upper{}, a)
	out, size := Concat(first, Constant([]byte("-")), b), t.Meter(12)
	if size.Add(out); size.Over() || err != nil {
		out = Constant([]byte("refused"))
	}
	place := t.Keep(out)
	j.tree.Add(t, place)
	return string(t.Finish().At(place))
}

func (j *joiner) expect(t *testing.T, a, b, want string, computed int) {
	t.Helper()
	if got := j.join(a, b); got != want || j.computed != computed {
		t.Errorf("%q and %q give %q after %d computations, want %q after %d", a, b, got, j.computed, want, computed)
	}
}

func TestAnOutcomeServesAllInputsThatGiveTheSameAnswers(t *testing.T) {
	var j joiner
	j.expect(t, "a", "b", "A-b", 1)
	j.expect(t, "x", "y", "X-y", 1)
	j.expect(t, "y", "x", "X-y", 2)
	j.expect(t, "q", "q", "Q-", 3)
	j.expect(t, "d", "c", "C-d", 3)
	j.expect(t, "r", "r", "R-", 3)
}

func TestARefusalIsNeitherMissedNorReused(t *testing.T) {
	var j joiner
	j.expect(t, "a", "far too long", "refused", 1)
	j.expect(t, "", "b", "refused", 2)
	j.expect(t, "a", "b", "A-b", 3)
	j.expect(t, "a", "far too long", "refused", 4)
	j.expect(t, "", "b", "refused", 5)
	j.expect(t, "c", "d", "C-d", 5)
}

func TestAComputationThatLooksAtAValueIsNeverReused(t *testing.T) {
	j := joiner{peeks: true}
	j.expect(t, "a", "b", "A-b", 1)
	j.expect(t, "a", "secret", "A-", 2)
	j.expect(t, "a", "b", "A-b", 3)
}
