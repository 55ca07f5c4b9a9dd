//go:build invariants

package invariants

// Enabled is true when the build has the tag "invariants".
const Enabled = true
