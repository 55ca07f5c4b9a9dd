package rows

// Retainer has references for one owner, such as a step of a task, and ends them together. The zero Retainer has none.
// One goroutine at a time may use it.
type Retainer struct {
	sets   []Set
	others []Releaser
}

// Releaser is a reference to something other than a set, such as a snapshot of the copy.
type Releaser interface{ Release() }

// Retain keeps some sets until Release. The caller must know of another reference to each.
func (r *Retainer) Retain(sets ...Set) {
	for _, s := range sets {
		r.TakeOver(s.Retain())
	}
}

// TakeOver is Retain for sets whose references the caller gives up.
func (r *Retainer) TakeOver(sets ...Set) {
	for _, s := range sets {
		if s.block != 0 {
			r.sets = append(r.sets, s)
		}
	}
}

// TakeOverOther is TakeOver for any other reference.
func (r *Retainer) TakeOverOther(other Releaser) { r.others = append(r.others, other) }

// Release ends all the references. The Retainer may then be used again.
func (r *Retainer) Release() {
	const mostKept = 256
	sets, others := r.sets, r.others
	if r.sets, r.others = sets[:0], others[:0]; cap(sets) > mostKept {
		r.sets = nil
	}
	for _, s := range sets {
		s.Release()
	}
	for _, other := range others {
		other.Release()
	}
	clear(others)
}
