package protocol

// A write that has a Doubt travels with both operations and a mutator, of which one is a filler. Every node rejects that
// as a bad write unless it reads the Doubt, so none can apply the write without heeding that.

const fillerMutator = "?"

// AddFiller is a client's last step before it sends a write.
func (w *Write) AddFiller() {
	switch {
	case w.Doubt == "":
	case w.Mutator != "":
		w.Ops = []Op{{}}
	case len(w.Ops) > 0:
		w.Mutator = fillerMutator
	}
}

// RemoveFiller is the first step of a node that heeds the write's Doubt.
func (w *Write) RemoveFiller() {
	if w.Doubt == "" {
		return
	}
	w.Ops, w.Mutator = withoutFiller(w.Ops, w.Mutator)
	if u := w.Unresolved; u != nil {
		u.Ops, u.Mutator = withoutFiller(u.Ops, u.Mutator)
	}
}

func withoutFiller(ops []Op, mutator string) ([]Op, string) {
	switch {
	case mutator != "" && len(ops) == 1 && ops[0].Insert+ops[0].Update+ops[0].Upsert+ops[0].Delete == "":
		return nil, mutator
	case mutator == fillerMutator && len(ops) > 0:
		return ops, ""
	}
	return ops, mutator
}
