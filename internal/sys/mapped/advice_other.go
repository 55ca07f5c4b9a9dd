//go:build !linux

package mapped

import "os"

// AdviseHuge does nothing: only Linux takes this advice.
func AdviseHuge([]byte, bool) {}

// MostlyCached assumes so: only Linux is asked.
func MostlyCached([]byte) bool { return true }

// Populate does nothing here.
func Populate([]byte) {}

// Await does nothing here, so the pages come when they are first touched.
func Await(...[]byte) {}

// PageOut leaves it to the kernel here.
func PageOut([]byte) {}

// Uncache leaves it to the kernel here.
func Uncache(*os.File, int64, int64) {}

// WriteBack leaves it to the kernel here.
func WriteBack(*os.File, int64, int64, bool) error { return nil }
