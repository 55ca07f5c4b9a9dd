//go:build amd64 || arm64

package mapped

import "unsafe"

//go:noescape
func prefetch(at unsafe.Pointer, lines int)
