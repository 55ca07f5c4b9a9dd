package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// LeastEditedBytes is the length of the shortest row that a patch may edit. A shorter one is cheaper to send again.
const LeastEditedBytes = 128

// Splice is one step from a row to its next version: so many bytes stay, so many go, and so many come in their place.
// It has no bytes of either row, so it is safe to keep and to share between users.
type Splice struct{ Keep, Drop, Add int }

// Splices returns the steps from one well-formed row to another of its table. What follows the last step stays.
func Splices(old, new []byte) []Splice {
	s := splicer{}
	for len(old) > 0 && len(new) > 0 {
		oldHead, oldEnd := cellBounds(old)
		newHead, newEnd := cellBounds(new)
		s.compare(old[:oldHead], new[:newHead], 0)
		s.compare(old[oldHead:oldEnd], new[newHead:newEnd], mostHalvings)
		old, new = old[oldEnd:], new[newEnd:]
	}
	s.replace(len(old), len(new))
	return s.steps
}

func cellBounds(cells []byte) (head, end int) {
	size, head := binary.Uvarint(cells)
	return head, head + int(max(size, 1)) - 1
}

const (
	// A value that changed in several places is divided at an anchor, which is a run of bytes that both versions have.
	anchorBytes = 24
	// mostHalvings bounds the passes over a value, and so the changed places that are told apart in it.
	mostHalvings = 6
	// stepBytes is the least that a step takes in a patch, so a shorter gap between two is not worth keeping.
	stepBytes = 3
)

type splicer struct {
	steps []Splice
	kept  int // since the last step
}

func (s *splicer) compare(old, new []byte, halvings int) {
	prefix := commonPrefix(old, new)
	old, new = old[prefix:], new[prefix:]
	suffix := commonSuffix(old, new)
	old, new = old[:len(old)-suffix], new[:len(new)-suffix]
	s.kept += prefix
	if inOld, inNew, found := anchor(old, new, halvings); found {
		s.compare(old[:inOld], new[:inNew], halvings-1)
		s.compare(old[inOld:], new[inNew:], halvings-1)
	} else {
		s.replace(len(old), len(new))
	}
	s.kept += suffix
}

func (s *splicer) replace(drop, add int) {
	if drop+add == 0 {
		return
	}
	if n := len(s.steps); n > 0 && s.kept < stepBytes {
		s.steps[n-1].Drop += s.kept + drop
		s.steps[n-1].Add += s.kept + add
	} else {
		s.steps = append(s.steps, Splice{s.kept, drop, add})
	}
	s.kept = 0
}

// anchor finds a run of old in new. In text that repeats itself, the first match is seldom the right one, so the search
// starts where the run would be if all that the value has lost came before it.
func anchor(old, new []byte, halvings int) (inOld, inNew int, found bool) {
	if halvings == 0 || min(len(old), len(new)) < anchorBytes {
		return 0, 0, false
	}
	for _, quarters := range [...]int{2, 1, 3} {
		inOld = (len(old) - anchorBytes) * quarters / 4
		run, from := old[inOld:inOld+anchorBytes], max(0, inOld-max(0, len(old)-len(new)))
		if at := bytes.Index(new[from:], run); at >= 0 {
			return inOld, from + at, true
		} else if at := bytes.Index(new[:min(len(new), from+anchorBytes)], run); at >= 0 {
			return inOld, at, true
		}
	}
	return 0, 0, false
}

// stride is how many bytes are compared at once, by the processor's vector instructions.
const stride = 256

func commonPrefix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for n+stride <= most && bytes.Equal(a[n:n+stride], b[n:n+stride]) {
		n += stride
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

func commonSuffix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for n+stride <= most && bytes.Equal(a[len(a)-n-stride:len(a)-n], b[len(b)-n-stride:len(b)-n]) {
		n += stride
	}
	for n < most && a[len(a)-n-1] == b[len(b)-n-1] {
		n++
	}
	return n
}

// AppendEdit adds the bytes of an edit: the key of a row, and the steps that lead to its new version.
func AppendEdit(dst, key []byte, steps []Splice, new []byte) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(len(key))), key...)
	for _, s := range steps {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.Keep)), uint64(s.Drop))
		dst = append(binary.AppendUvarint(dst, uint64(s.Add)), new[s.Keep:s.Keep+s.Add]...)
		new = new[s.Keep+s.Add:]
	}
	return dst
}

// ErrBadEdit is returned for an edit that is malformed, or does not fit a row of the replica.
var ErrBadEdit = errors.New("an edit does not fit the replica")

// Expand turns the patch's edits into puts of whole rows. Held returns the confirmed row with a key, or nil.
func (p *Patch) Expand(held func(table uint32, key []byte) []byte) error {
	if p.EditCount == 0 {
		return nil
	}
	puts, whole := slices.Clip(p.Puts), make([]byte, 0, 4*LeastEditedBytes) // the puts lie in the frame, before the edits
	for table, edit := range p.Edits.All() {
		steps := reader{rest: edit}
		old := reader{rest: held(table, steps.take(steps.uvarint()))}
		if len(old.rest) == 0 {
			return ErrBadEdit
		}
		for whole = whole[:0]; len(steps.rest) > 0; whole = append(whole, steps.take(steps.uvarint())...) {
			whole = append(whole, old.take(steps.uvarint())...)
			old.take(steps.uvarint())
		}
		if steps.bad || old.bad {
			return ErrBadEdit
		}
		whole = append(whole, old.rest...)
		puts = puts.Append(table, whole)
	}
	p.Puts, p.PutCount, p.Edits, p.EditCount = puts, p.PutCount+p.EditCount, nil, 0
	return nil
}
