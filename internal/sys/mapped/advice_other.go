//go:build !linux

package mapped

// AdviseHuge does nothing: only Linux takes this advice.
func AdviseHuge([]byte, bool) {}

// MostlyCached assumes so: only Linux is asked.
func MostlyCached([]byte) bool { return true }

// Populate does nothing here.
func Populate([]byte) {}

// Recall does nothing here.
func Recall([]byte) {}

// FetchFromDisk does nothing here.
func FetchFromDisk(...Span) {}
