// Package invariants switches costly internal checks on and off at compile time.
//
// Build or test with -tags invariants to turn them on. Without the tag, Enabled is a false constant, so the compiler
// removes each check and the shipped binary pays nothing:
//
//	if invariants.Enabled {
//		table.recountReferences() // panics if a count is wrong
//	}
//
// The checks find a damaged structure when it is damaged, and not at a later wrong answer. They are off because they
// recount at every tick and end the process when they fail; their cost alone was not measured. Turn them on in tests,
// and to trace a suspected bug. See journal/0525-invariants-behind-a-build-tag.md.
//
// A check must not change what the program does, and panics when it fails. The package has no state, so any goroutine
// may use it.
package invariants

// PoisonByte fills memory that has been freed. It is a varint that never ends, so a row that is read after it was
// freed fails to decode, instead of passing for another row.
const PoisonByte = 0xDB

// Poison overwrites memory that nobody may read again. It does nothing unless Enabled.
func Poison(freed []byte) {
	if Enabled {
		for i := range freed {
			freed[i] = PoisonByte
		}
	}
}
