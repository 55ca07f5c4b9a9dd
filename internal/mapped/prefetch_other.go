//go:build !amd64 && !arm64

package mapped

import "unsafe"

func prefetch(unsafe.Pointer, int) {}
