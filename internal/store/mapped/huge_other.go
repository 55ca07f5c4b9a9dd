//go:build !linux

package mapped

// AdviseHuge does nothing: only Linux takes this advice.
func AdviseHuge([]byte, bool) {}
